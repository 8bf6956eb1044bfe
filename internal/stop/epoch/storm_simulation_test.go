package epoch_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

// messageStorm models threads that each wait for one message, pass it on to their children and hit. Thread k+1 is on node k%nodeCount.
type messageStorm struct {
	*fixture
	random  *rand.Rand
	parents []int
	// linkSequences has the sequence of the envelope to each thread, or 0 until its parent has sent that.
	linkSequences  []uint64
	sent, accepted [][]uint64
	hasHit         []bool
}

func (s *messageStorm) getNode(thread int) int { return thread % len(s.nodes) }

func (s *messageStorm) runThread(thread int) {
	s.hasHit[thread] = true
	for child, parent := range s.parents {
		if parent == thread {
			s.sent[s.getNode(thread)][s.getNode(child)]++
			s.linkSequences[child] = s.sent[s.getNode(thread)][s.getNode(child)]
		}
	}
}

// acceptEnvelopes delivers those of one link up to sequence.
func (s *messageStorm) acceptEnvelopes(from, to int, sequence uint64) {
	s.accepted[to][from] = max(s.accepted[to][from], sequence)
	for thread, parent := range s.parents {
		if !s.hasHit[thread] && s.getNode(thread) == to && s.getNode(parent) == from && s.linkSequences[thread] > 0 && s.linkSequences[thread] <= sequence {
			s.runThread(thread)
		}
	}
}

// answerDirective lets the node accept what a round awaits, and any part of its other envelopes, as after a marker that overtakes them.
func (s *messageStorm) answerDirective(node int) {
	for _, position := range s.getDirective(node).DeliveryRound.GetAwaited() {
		s.acceptEnvelopes(int(position.FromShard), node, position.LinkSequence)
	}
	for from := range s.nodes {
		if count := s.sent[from][node]; count > 0 {
			s.acceptEnvelopes(from, node, s.random.Uint64N(count+1))
		}
	}
	report := s.newReport(node)
	shard := report.Shards[0]
	shard.Threads, shard.Sent, shard.Accepted = nil, slices.Clone(s.sent[node]), slices.Clone(s.accepted[node])
	for thread, parent := range s.parents {
		id := uint32(thread + 1)
		if s.linkSequences[thread] > 0 && s.getNode(parent) == node {
			header := &pb.EnvelopeHeader{ToShard: uint32(s.getNode(thread)), LinkSequence: s.linkSequences[thread], FromThread: uint32(parent + 1), ToThread: id, MessageSequence: 1}
			shard.Unacknowledged = append(shard.Unacknowledged, header)
		}
		if s.getNode(thread) != node {
			continue
		}
		state := &pb.ThreadReport{Info: &pb.ThreadInfo{Id: id}, State: stateStopped, Frames: []uint32{0, 1}}
		if shard.Threads = append(shard.Threads, state); s.hasHit[thread] {
			report.Hits = append(report.Hits, newHit(uint64(id), id))
		} else {
			state.Activity, state.Blocked = pb.Activity_ACTIVITY_RECEIVE, true
		}
	}
	s.sendReport(node, report)
}

// runMessageStorm returns the first stop of a storm in which each round of reports takes roundDuration.
func runMessageStorm(t *testing.T, seed uint64, roundDuration time.Duration) *pb.Snapshot {
	const threadCount, nodeCount = 200, 150
	s := &messageStorm{
		fixture: newFixture(t, nodeCount), random: rand.New(rand.NewPCG(seed, 0)),
		parents: []int{-1}, linkSequences: make([]uint64, threadCount), hasHit: make([]bool, threadCount),
	}
	for range nodeCount {
		s.sent, s.accepted = append(s.sent, make([]uint64, nodeCount)), append(s.accepted, make([]uint64, nodeCount))
	}
	// The tree has at most 6 levels, and with the highest fan-out it is a broadcast.
	fanOut := []int{3, 15, threadCount}[seed%3]
	for thread := 1; thread < threadCount; thread++ {
		s.parents = append(s.parents, (thread-1)/fanOut)
	}
	s.runThread(0)
	s.requestStop(0)
	for !s.IsStopped() {
		directed := map[ids.Node]bool{}
		for _, name := range s.directedNodes {
			directed[name] = true
		}
		require.NotEmpty(t, slices.Collect(maps.Keys(directed)), "seed %d", seed)
		s.advanceTime(roundDuration)
		for _, node := range s.random.Perm(nodeCount) {
			if directed[getNodeName(node)] {
				s.answerDirective(node)
			}
		}
	}
	return s.GetRevision().Snapshot
}

func TestMessageStormIsExactlyOneEpochInEveryOrder(t *testing.T) {
	for seed := range uint64(30) {
		shown := runMessageStorm(t, seed, epoch.CoalescingTimeout/7)
		require.Len(t, shown.Hits, 200, "seed %d", seed)
		require.True(t, shown.Complete, "seed %d", seed)
		require.Empty(t, shown.CutViolations, "seed %d", seed)
		require.Zero(t, shown.Timing.CoalescingLimit, "seed %d", seed)
	}
}

func TestStormThatOutlastsTheBudgetNamesThatLimit(t *testing.T) {
	shown := runMessageStorm(t, 0, epoch.StopTimeout/2)
	require.Less(t, len(shown.Hits), 200)
	require.True(t, shown.Complete)
	require.Equal(t, pb.CoalescingLimit_COALESCING_LIMIT_TIME, shown.Timing.CoalescingLimit)
}
