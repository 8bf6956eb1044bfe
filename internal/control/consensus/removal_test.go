package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFollowerLearnsOfTheLeadersRemovalFromItsStatus(t *testing.T) {
	t.Parallel()
	group := startTestGroup(t, 2)
	leader, followers := group.splitByRole()
	follower := followers[0]
	leader.proposeCommands("before removal")
	// Without the leader's disk, the removal is not committed until the follower has acknowledged it and stopped.
	resumeDisk := leader.stallDisk()
	results := make(chan error, 1)
	go func() { results <- leader.node.RemoveMember(t.Context(), leader.name, nil) }()
	require.Eventually(t, func() bool {
		hasAcknowledged, err := leader.node.callAction(t.Context(), func(done chan<- outcome) {
			status := leader.node.raft.Status()
			done <- outcome{result: status.Progress[computeMemberID(follower.name)].Match > status.GetCommit()}
		})
		return err == nil && hasAcknowledged.(bool)
	}, testTimeout, time.Millisecond)
	follower.stop()
	resumeDisk()
	leader.waitForReason("is not one of the pool's controllers")
	require.Never(t, func() bool { return len(results) > 0 }, 4*tickInterval, tickInterval, "the follower still needs the leader")

	follower.startNode()
	follower.waitUntilReady()
	require.NoError(t, <-results)
	leader.stop()
	follower.proposeCommands("after removal")
	require.Equal(t, []string{"before removal", "after removal"}, follower.readCommands())
}
