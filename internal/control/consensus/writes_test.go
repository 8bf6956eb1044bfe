package consensus

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// stallDisk blocks the member's transactions until the returned function is called.
func (m *testMember) stallDisk() (release func()) {
	transaction, err := m.node.storage.database.Begin(true)
	require.NoError(m.group.t, err)
	release = sync.OnceFunc(func() { assert.NoError(m.group.t, transaction.Rollback()) })
	m.group.t.Cleanup(release)
	return release
}

// disableSync makes the duration of the member's transactions independent of the other users of the host's disk.
func (m *testMember) disableSync() {
	release := m.stallDisk()
	defer release()
	m.node.storage.database.NoSync, m.node.storage.database.NoGrowSync = true, true
}

func TestStalledDisksOfAllMembersDelayOnlyCommands(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 3} {
		group := startTestGroup(t, memberCount)
		group.members[0].proposeCommands("before stall")
		var releases []func()
		for _, member := range group.members {
			releases = append(releases, member.stallDisk())
		}
		ctx, cancel := context.WithTimeout(t.Context(), quorumTimeout+time.Second)
		_, err := group.members[0].node.ProposeCommand(ctx, []byte("during stall"))
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
		for _, member := range group.members {
			status, _ := member.node.GetStatus()
			require.True(t, status.Ready, "%s: %+v", member.name, status)
			require.Equal(t, []string{"before stall"}, member.readCommands())
		}
		for _, release := range releases {
			release()
		}
		group.members[0].proposeCommands("after stall")
		group.requireCommands("before stall", "during stall", "after stall")
	}
}

func TestMemberWithStalledDiskServesButCountsInNoQuorum(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			group := startTestGroup(t, 3)
			leader, followers := group.splitByRole()
			stalled := map[string]*testMember{"leader": leader, "follower": followers[0]}[role]
			release := stalled.stallDisk()
			commands := generateCommands("command", 40)
			stalled.proposeCommands(commands...)
			require.Equal(t, commands, stalled.readCommands())

			followers[1].stop()
			ctx, cancel := context.WithTimeout(t.Context(), observationTime)
			defer cancel()
			_, err := stalled.node.ProposeCommand(ctx, []byte("on one disk"))
			require.ErrorIs(t, err, context.DeadlineExceeded)

			release()
			stalled.proposeCommands("after stall")
			for _, member := range group.members {
				member.stop()
			}
			for _, member := range group.members {
				member.startNode()
			}
			group.requireCommands(append(commands, "on one disk", "after stall")...)
		})
	}
}

func TestLeaderWithFullWriteQueueIsReplaced(t *testing.T) {
	t.Parallel()
	group := startTestGroup(t, 3)
	leader, followers := group.splitByRole()
	for _, follower := range followers {
		follower.disableSync()
	}
	release := leader.stallDisk()
	commands := generateCommands("command", maxQueuedWriteCount+1)
	followers[0].proposeCommands(commands...)
	followers[0].waitForStatus(func(status *Status) bool {
		member, _ := status.FindMember(leader.name)
		return member.Failed
	})
	release()
	group.requireCommands(commands...)
}
