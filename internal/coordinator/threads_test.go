package coordinator

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/pb"
	"allstop/internal/shard"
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

// TestQuiescenceIsExact delays envelopes and events at random. The table must never report
// quiescence while anything can happen, and must report it in the end.
func TestQuiescenceIsExact(t *testing.T) {
	allReportedCount := 0
	for seed := range uint64(20_000) {
		random, table := rand.New(rand.NewPCG(seed, 0)), newThreadTable()
		shards := make([]*modelShard, 1+random.IntN(4))
		for id := range shards {
			shards[id] = &modelShard{isBusy: id == 0, isReportDue: true, sent: make([]uint64, len(shards))}
			table.updateShard(&pb.Shard{Id: uint32(id), Active: &pb.LogConfiguration{}})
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
				table.applyEvents(s.events[0])
				s.events = s.events[1:]
			case choice == 40 && envelopeCount < 6 && s.isBusy:
				// A new generation loses the events of the previous one, and sends the whole state.
				table.updateShard(&pb.Shard{Id: id, Active: &pb.LogConfiguration{}})
				s.events = []*pb.ShardEvents{{Shard: id, Full: true}}
			}
			if table.unreportedCount == 0 && slices.ContainsFunc(shards, (*modelShard).hasWork) {
				allReportedCount++
				require.False(t, table.isQuiescent(), "seed %d", seed)
			}
		}
		require.True(t, table.isQuiescent(), "seed %d", seed)
	}
	require.Positive(t, allReportedCount, "no schedule depended on the counters")
}

func TestShardWithoutOwnerIsPassiveUntilAnEnvelopeWaitsForIt(t *testing.T) {
	table := newThreadTable()
	table.updateShard(&pb.Shard{Id: 0})
	table.updateShard(&pb.Shard{Id: 1})
	require.False(t, table.isQuiescent(), "main has yet to start")

	table.applyEvents(&pb.ShardEvents{Shard: 0, Passive: &pb.PassiveState{}})
	require.True(t, table.isQuiescent())

	table.applyEvents(&pb.ShardEvents{Shard: 0, Passive: &pb.PassiveState{Sent: []uint64{0, 1}}})
	require.False(t, table.isQuiescent())
}

func TestWholeStateWithdrawsThePassiveState(t *testing.T) {
	table := newThreadTable()
	table.applyEvents(&pb.ShardEvents{Passive: &pb.PassiveState{ThreadCount: 2}})
	require.Equal(t, 2, table.countBlockedThreads())
	table.applyEvents(&pb.ShardEvents{Full: true})
	require.False(t, table.isQuiescent())
}

// TestThreadTableIgnoresOrderAndRepetition follows threads that shard 0 spawns on shard 1.
func TestThreadTableIgnoresOrderAndRepetition(t *testing.T) {
	newInfo := func(id uint32) *pb.ThreadInfo { return &pb.ThreadInfo{Id: id, Shard: 1} }
	resident, moved, collected, uncollected := newInfo(2), newInfo(3), newInfo(4), newInfo(5)
	all := []*pb.ThreadInfo{resident, moved, collected, uncollected}
	failures := []*pb.ThreadResult{{Thread: collected.Id, Error: "first"}, {Thread: uncollected.Id, Error: "second"}}
	events := slices.Repeat([]*pb.ShardEvents{
		{Shard: 0, Spawned: all},
		{Shard: 1, Started: all},
		{Shard: 2, Started: []*pb.ThreadInfo{moved}},
		{Shard: 1, Ended: []uint32{collected.Id, uncollected.Id}, Results: failures},
		{Shard: 0, Collected: []uint32{collected.Id}},
		{Shard: 0, Ended: []uint32{shard.MainThreadID}, Results: []*pb.ThreadResult{{Thread: shard.MainThreadID}}},
	}, 2)
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		random.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
		table := newThreadTable()
		for _, shardEvents := range events {
			table.applyEvents(shardEvents)
		}
		require.Equal(t, map[uint32]uint32{resident.Id: 1, moved.Id: 2}, table.locations)
		require.Equal(t, []*pb.ThreadInfo{resident}, table.listShard(1))
		require.Equal(t, failures[1:], table.listUncollectedFailures())
		require.NotNil(t, table.mainResult)
	}
}

func TestMovedThreadIsListedBeforeItsNewShardReportsIt(t *testing.T) {
	table, info := newThreadTable(), &pb.ThreadInfo{Id: 2, Shard: 1}
	table.applyEvents(&pb.ShardEvents{Shard: 1, Started: []*pb.ThreadInfo{info}, Moved: []*pb.MovedThread{{Info: info, ToShard: 2}}})
	table.applyEvents(&pb.ShardEvents{Shard: 0, Spawned: []*pb.ThreadInfo{info}})
	require.Empty(t, table.listShard(1))
	require.Equal(t, []*pb.ThreadInfo{info}, table.listShard(2))
}

// A stop reads the table only for shards without a report, and a stopped receiver accepts no thread.
func TestThreadInTransitIsListedWithItsSender(t *testing.T) {
	spawned, moved := &pb.ThreadInfo{Id: 2, Shard: 2}, &pb.ThreadInfo{Id: 2, Shard: 1}
	for info, departure := range map[*pb.ThreadInfo]*pb.ShardEvents{
		spawned: {Shard: 1, Spawned: []*pb.ThreadInfo{spawned}},
		moved:   {Shard: 1, Started: []*pb.ThreadInfo{moved}, Moved: []*pb.MovedThread{{Info: moved, ToShard: 2}}},
	} {
		for _, arrival := range []*pb.ShardEvents{{Shard: 2, Started: []*pb.ThreadInfo{info}}, {Shard: 2, Ended: []uint32{info.Id}}} {
			host := debugHost{&Coordinator{threads: newThreadTable()}}
			for range 2 {
				host.c.threads.applyEvents(departure)
				require.Equal(t, []*pb.ThreadInfo{info}, host.ListThreads(1))
				require.Equal(t, []*pb.ThreadInfo{info}, host.ListThreads(2))
			}
			host.c.threads.applyEvents(arrival)
			require.Empty(t, host.ListThreads(1))
			host.c.threads.applyEvents(departure)
			require.Empty(t, host.ListThreads(1), "a repeated or late event does not restore the transit")
		}
	}
}

// A directive can overtake the assignment, and the node then confirms a stop without shard 0.
func TestMainIsListedBeforeItsShardOpensInEveryTerm(t *testing.T) {
	for _, term := range []uint64{1, 2} {
		host := debugHost{New(Config{Record: &pb.BuildRecord{Term: term}})}
		t.Cleanup(host.c.stop)
		require.Equal(t, []*pb.ThreadInfo{shard.NewMainInfo()}, host.ListThreads(0), "term %d", term)
		host.c.threads.applyEvents(&pb.ShardEvents{Full: true, Ended: []uint32{shard.MainThreadID}})
		require.Empty(t, host.ListThreads(0))
	}
}
