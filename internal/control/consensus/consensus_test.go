package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
)

func TestGroupReplicatesAndSurvivesRestartOfAllMembers(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			t.Parallel()
			group := startTestGroup(t, memberCount)
			commands := generateCommands("command", 40)
			for index, command := range commands {
				position, err := group.members[index%memberCount].node.ProposeCommand(t.Context(), []byte(command))
				if !errors.Is(err, ErrResultLost) {
					require.NoError(t, err)
					require.Equal(t, index, position)
				}
				require.Contains(t, group.members[(index+1)%memberCount].readCommands(), command)
			}
			for _, member := range group.members {
				member.stop()
			}
			for _, member := range group.members {
				member.startNode()
			}
			group.requireCommands(commands...)
		})
	}
}

func TestIsolatedLeaderIsReplacedAndRefusesReads(t *testing.T) {
	t.Parallel()
	group := startTestGroup(t, 3)
	leader, followers := group.splitByRole()
	leader.refusePeers(followers...)
	followers[0].proposeCommands("after partition")
	require.ErrorIs(t, leader.node.SynchronizeState(t.Context()), ErrNotReady)
	leader.waitForReason("waiting for a majority")
	followers[0].waitForStatus(func(status *Status) bool {
		member, _ := status.FindMember(leader.name)
		return member.Failed
	})
	leader.refusePeers()
	group.requireCommands("after partition")
}

func TestMemberThatReceivesNothingLosesItsQuorum(t *testing.T) {
	t.Parallel()
	group := startTestGroup(t, 3)
	leader, followers := group.splitByRole()
	leader.proxy.DropTraffic(true, false)
	followers[0].proposeCommands("during partition")
	leader.waitForReason("waiting for a majority")
	leader.proxy.DropTraffic(false, false)
	group.requireCommands("during partition")
}

// Streams break at random while every member proposes, so batches are lost, repeated and delayed.
func TestCommandsApplyOnceAndInOrderUnderPartitions(t *testing.T) {
	t.Parallel()
	group := startTestGroup(t, 3)
	ctx, cancel := context.WithCancel(t.Context())
	proposed := make([][]string, len(group.members))
	var proposers sync.WaitGroup
	for index, member := range group.members {
		proposers.Go(func() {
			for ctx.Err() == nil {
				command := fmt.Sprintf("%d/%d", index, len(proposed[index]))
				if _, err := member.node.ProposeCommand(t.Context(), []byte(command)); err != nil {
					assert.ErrorIs(t, err, ErrResultLost)
				}
				proposed[index] = append(proposed[index], command)
			}
		})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 8 {
		member := group.members[random.IntN(len(group.members))]
		member.refusePeers(group.members...)
		time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
		member.refusePeers()
		time.Sleep(100 * time.Millisecond)
	}
	cancel()
	proposers.Wait()

	applied := group.members[0].readCommands()
	group.requireCommands(applied...)
	for index, expected := range proposed {
		require.NotEmpty(t, expected)
		require.Equal(t, expected, slices.DeleteFunc(slices.Clone(applied), func(command string) bool { return command[0] != byte('0'+index) }))
	}
}

func TestMembersAreAddedAndRemoved(t *testing.T) {
	t.Parallel()
	group := startTestGroup(t, 1)
	first := group.members[0]
	commands := generateCommands("command", 40)
	first.proposeCommands(commands...)
	require.ErrorIs(t, first.node.RemoveMember(t.Context(), first.name, nil), ErrUnsafeChange)

	// A member that never starts stays a learner, and costs no availability.
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	absent := group.addMember()
	require.ErrorIs(t, first.node.AddMember(ctx, absent.name, absent.proxy.GetAddress(), nil), context.DeadlineExceeded)
	require.Equal(t, commands, first.readCommands())
	require.NoError(t, first.node.RemoveMember(t.Context(), absent.name, nil))

	second, third := group.addMember(), group.addMember()
	for _, member := range []*testMember{second, third} {
		member.startNode()
		member.waitForReason("an administrator must add it")
		require.NoError(t, first.node.AddMember(t.Context(), member.name, member.proxy.GetAddress(), nil))
	}
	first.waitForStatus(func(status *Status) bool {
		return !slices.ContainsFunc(status.Members, func(member Member) bool { return !member.Ready })
	})
	require.NoError(t, first.node.RemoveMember(t.Context(), first.name, nil))
	first.waitForReason("is not one of the pool's controllers")
	first.stop()
	second.proposeCommands("after removal")
	require.Equal(t, append(commands, "after removal"), third.readCommands())
}

func TestOpenRefusesAnotherFormatVersion(t *testing.T) {
	t.Parallel()
	member := startTestGroup(t, 1).members[0]
	member.stop()
	database, err := bbolt.Open(filepath.Join(member.directory, storageFileName), 0o600, nil)
	require.NoError(t, err)
	require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
		return transaction.Bucket(stateBucket).Put(versionKey, []byte("2"))
	}))
	require.NoError(t, database.Close())
	_, err = OpenNode(Config{Directory: member.directory})
	require.ErrorContains(t, err, `format version is "2", but this program reads version 1`)
}

func TestOpenRefusesDirectoryInUse(t *testing.T) {
	t.Parallel()
	_, err := OpenNode(Config{Directory: startTestGroup(t, 1).members[0].directory})
	require.ErrorContains(t, err, "another controller uses the data directory")
}

func BenchmarkStart(b *testing.B) {
	for _, memberCount := range []int{1, 3, 5} {
		b.Run(fmt.Sprint(memberCount), func(b *testing.B) {
			measureLatencies(b, func() time.Duration {
				group := newTestGroup(b, memberCount)
				startTime := time.Now()
				for _, member := range group.members {
					member.startNode(enableBootstrap)
					defer member.stop()
				}
				group.waitUntilReady()
				return time.Since(startTime)
			})
		})
	}
}

// BenchmarkLeaderCrash measures the time until a follower's next command is applied.
func BenchmarkLeaderCrash(b *testing.B) {
	group := startTestGroup(b, 3)
	measureLatencies(b, func() time.Duration {
		leader, followers := group.splitByRole()
		startTime := time.Now()
		leader.stop()
		followers[0].proposeCommands("command")
		latency := time.Since(startTime)
		leader.startNode()
		leader.proposeCommands("command")
		group.waitUntilReady()
		return latency
	})
}

// BenchmarkFollowerRestart measures the longest write while a restarted follower fences the group.
func BenchmarkFollowerRestart(b *testing.B) {
	group := startTestGroup(b, 3)
	measureLatencies(b, func() (longest time.Duration) {
		leader, followers := group.splitByRole()
		followers[0].stop()
		followers[0].startNode()
		for status := (&Status{}); !status.Ready; status, _ = followers[0].node.GetStatus() {
			startTime := time.Now()
			leader.proposeCommands("command")
			longest = max(longest, time.Since(startTime))
		}
		return longest
	})
}

func BenchmarkFollowerRequest(b *testing.B) {
	_, followers := startTestGroup(b, 3).splitByRole()
	for name, request := range map[string]func(){
		"write": func() { followers[0].proposeCommands("command") },
		"read":  func() { require.NoError(b, followers[0].node.SynchronizeState(b.Context())) },
	} {
		b.Run(name, func(b *testing.B) {
			measureLatencies(b, func() time.Duration {
				startTime := time.Now()
				request()
				return time.Since(startTime)
			})
		})
	}
}

func measureLatencies(b *testing.B, measure func() time.Duration) {
	var latencies []time.Duration
	for b.Loop() {
		latencies = append(latencies, measure())
	}
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)-1].Seconds()*1000, "max-ms")
}
