package coordinator

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// modelShard is busy from the acceptance of an envelope until it chooses to become passive.
type modelShard struct {
	isBusy, isReportDue bool
	sent                []uint64
	accepted            uint64
	inFlightCount       int
	// events are on their way to the coordinator, in order.
	events []*pb.ShardEvents
}

func (s *modelShard) hasWork() bool { return s.isBusy || s.inFlightCount > 0 }

func (s *modelShard) hasUnreportedState() bool {
	return s.hasWork() || s.isReportDue || len(s.events) > 0
}

// TestQuiescenceIsExact delays envelopes and events at random. The detector must never report
// quiescence while anything can happen, and must report it in the end.
func TestQuiescenceIsExact(t *testing.T) {
	allReportedCount := 0
	for seed := range uint64(20_000) {
		random, detector := rand.New(rand.NewPCG(seed, 0)), newTerminationDetector()
		shards := make([]*modelShard, 1+random.IntN(4))
		for id := range shards {
			shards[id] = &modelShard{isBusy: id == 0, isReportDue: true, sent: make([]uint64, len(shards))}
			detector.updateShard(&pb.Shard{Id: uint32(id), Active: &pb.LogConfiguration{}})
		}
		for envelopeCount := 0; slices.ContainsFunc(shards, (*modelShard).hasUnreportedState); {
			id := uint32(random.IntN(len(shards)))
			switch s, choice := shards[id], random.IntN(41); {
			case choice < 15 && s.isBusy && envelopeCount < 12:
				receiver := random.IntN(len(shards))
				s.sent[receiver]++
				shards[receiver].inFlightCount++
				envelopeCount++
			case choice >= 15 && choice < 20 && s.inFlightCount > 0:
				s.inFlightCount, s.accepted, s.isBusy, s.isReportDue = s.inFlightCount-1, s.accepted+1, true, true
			case choice >= 20 && choice < 26:
				s.isBusy = false
			case choice >= 26 && choice < 33 && !s.isBusy && s.isReportDue:
				s.isReportDue = false
				s.events = append(s.events, &pb.ShardEvents{Shard: id, Passive: &pb.PassiveState{Sent: slices.Clone(s.sent), Accepted: s.accepted}})
			case choice >= 33 && choice < 40 && len(s.events) > 0:
				detector.applyEvents(s.events[0])
				s.events = s.events[1:]
			case choice == 40 && envelopeCount < 6 && s.isBusy:
				// A new generation loses the events of the previous one, and sends the whole state.
				detector.updateShard(&pb.Shard{Id: id, Active: &pb.LogConfiguration{}})
				s.events = []*pb.ShardEvents{{Shard: id, Full: true}}
			}
			if detector.areAllShardsPassive() && slices.ContainsFunc(shards, (*modelShard).hasWork) {
				allReportedCount++
				require.False(t, detector.isQuiescent(), "seed %d", seed)
			}
		}
		require.True(t, detector.isQuiescent(), "seed %d", seed)
	}
	require.Positive(t, allReportedCount, "no schedule depended on the counters")
}

func TestShardWithoutOwnerIsPassiveUntilAnEnvelopeWaitsForIt(t *testing.T) {
	detector := newTerminationDetector()
	detector.updateShard(&pb.Shard{Id: 0})
	detector.updateShard(&pb.Shard{Id: 1})
	require.False(t, detector.isQuiescent(), "main has yet to start")

	detector.applyEvents(&pb.ShardEvents{Shard: 0, Passive: &pb.PassiveState{}})
	require.True(t, detector.isQuiescent())

	detector.applyEvents(&pb.ShardEvents{Shard: 0, Passive: &pb.PassiveState{Sent: []uint64{0, 1}}})
	require.False(t, detector.isQuiescent())
}

func TestWholeStateWithdrawsThePassiveState(t *testing.T) {
	detector := newTerminationDetector()
	detector.applyEvents(&pb.ShardEvents{Passive: &pb.PassiveState{ThreadCount: 2}})
	require.Equal(t, 2, detector.countBlockedThreads())
	detector.applyEvents(&pb.ShardEvents{Full: true})
	require.False(t, detector.isQuiescent())
}

func TestCollectionMayPrecedeARepeatedFailure(t *testing.T) {
	detector, failures := newTerminationDetector(), []*pb.ThreadResult{{Thread: 2, Error: "first"}, {Thread: 3, Error: "second"}}
	detector.applyEvents(&pb.ShardEvents{Collected: []uint32{2}})
	for range 2 {
		detector.applyEvents(&pb.ShardEvents{Shard: 1, Results: failures})
	}
	require.Equal(t, failures[1:], detector.failures.listUncollectedFailures())
}
