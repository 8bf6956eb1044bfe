package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// unknownIndex stands for the result of a command that was acknowledged with ErrResultLost.
const unknownIndex = -1

// prepareCrash stalls the member's disk. The returned function stops the member and discards the writes
// that it has queued since, without sending the responses that wait for them.
func (m *testMember) prepareCrash() (crash func()) {
	release := m.stallDisk()
	restoreDisk := m.backUpDisk()
	return func() {
		go m.stop()
		<-m.node.stopped
		release()
		m.stop()
		restoreDisk()
	}
}

// startProposers proposes commands at every member. The returned function ends that, and maps each
// acknowledged command to the index that the state machine returned for it.
func (g *testGroup) startProposers(prefix string) (stop func() map[string]int) {
	// The count keeps a stalled member below maxQueuedWriteCount, where it could not be stopped.
	const commandCount, interval = 50, 5 * time.Millisecond
	ctx, cancel := context.WithCancel(g.t.Context())
	var proposers sync.WaitGroup
	var mutex sync.Mutex
	indexes := map[string]int{}
	for _, member := range g.members {
		node := member.node
		proposers.Go(func() {
			for _, command := range generateCommands(prefix+"-"+member.name, commandCount) {
				result, err := node.ProposeCommand(ctx, []byte(command))
				if errors.Is(err, ErrResultLost) {
					result = unknownIndex
				} else if err != nil {
					return
				}
				mutex.Lock()
				indexes[command] = result.(int)
				mutex.Unlock()
				time.Sleep(interval)
			}
		})
	}
	return func() map[string]int {
		cancel()
		proposers.Wait()
		return indexes
	}
}

// Every subset of the members crashes once. Recovery repairs the loss on a minority of the disks,
// so only the larger subsets reveal an acknowledgement that precedes its write.
func TestCrashesWithStalledDisksLoseNoAcknowledgedCommand(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			sleepUpTo := func(limit time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(limit)))) }
			group := startTestGroup(t, 3)
			previous := []string{}
			for _, subset := range random.Perm(1<<len(group.members) - 1) {
				crashMask := subset + 1
				round := fmt.Sprintf("mask-%03b", crashMask)
				stopProposers := group.startProposers(round)
				var crashed []*testMember
				var crashes []func()
				for _, index := range random.Perm(len(group.members)) {
					if member := group.members[index]; crashMask&(1<<index) != 0 {
						sleepUpTo(20 * time.Millisecond)
						crashed, crashes = append(crashed, member), append(crashes, member.prepareCrash())
					}
				}
				time.Sleep(100 * time.Millisecond)
				for _, crash := range crashes {
					sleepUpTo(20 * time.Millisecond)
					crash()
				}
				for _, member := range crashed {
					sleepUpTo(20 * time.Millisecond)
					member.startNode()
				}
				group.waitUntilReady()
				acknowledged := stopProposers()
				// A cancelled command is applied before its member's next one, or never.
				for _, member := range group.members {
					member.proposeCommands(round + "-last-" + member.name)
				}

				commands := group.members[0].readCommands()
				group.requireCommands(commands...)
				require.Equal(t, previous, commands[:min(len(previous), len(commands))], round)
				for command, index := range acknowledged {
					actualIndex := slices.Index(commands, command)
					require.NotEqual(t, -1, actualIndex, "the acknowledged command %s is lost", command)
					require.Contains(t, []int{actualIndex, unknownIndex}, index, "the acknowledged command %s has moved", command)
				}
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(commands))), len(commands), "a command was applied twice")
				previous = commands
			}
		})
	}
}
