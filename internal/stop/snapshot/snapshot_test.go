package snapshot

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func newThread(id, mailboxCount uint32, frames ...uint32) *pb.ThreadReport {
	return &pb.ThreadReport{Info: &pb.ThreadInfo{Id: id}, State: stateStopped, Activity: pb.Activity_ACTIVITY_CODE, MailboxCount: mailboxCount, Frames: frames}
}

// newStoppedShard puts each shard on the node with the same index.
func newStoppedShard(report *pb.ShardReport) Shard {
	prepared := PrepareReport(&pb.Report{Shards: []*pb.ShardReport{report}})
	return Shard{Node: report.Shard, State: stateStopped, Report: prepared.FindShard(ids.Shard(report.Shard))}
}

// newTestShards returns a sender, a receiver that has accepted 2 of its 6 envelopes, and a silent shard.
func newTestShards() []Shard {
	return []Shard{
		newStoppedShard(&pb.ShardReport{
			Shard: 0, Threads: []*pb.ThreadReport{newThread(5, 0, 1, 10), newThread(1, 0, 2, 20)}, Sent: []uint64{0, 6, 2},
			Unacknowledged: []*pb.EnvelopeHeader{
				{ToShard: 1, LinkSequence: 1, Spawn: &pb.ThreadInfo{Id: 90}}, // accepted, and has ended
				{ToShard: 1, LinkSequence: 2, ToThread: 2, MessageSequence: 1},
				{ToShard: 1, LinkSequence: 3, ToThread: 2, MessageSequence: 2},
				{ToShard: 1, LinkSequence: 4, ToThread: 90, MessageSequence: 1},
				{ToShard: 1, LinkSequence: 5, Spawn: &pb.ThreadInfo{Id: 6}, MailboxCount: 1},
				{ToShard: 1, LinkSequence: 6},
				{ToShard: 2, LinkSequence: 1, Spawn: &pb.ThreadInfo{Id: 7}},
				{ToShard: 2, LinkSequence: 2, ToThread: 3, MessageSequence: 1},
			},
		}),
		newStoppedShard(&pb.ShardReport{Shard: 1, Threads: []*pb.ThreadReport{newThread(2, 1, 1, 10)}, Accepted: []uint64{2, 0, 40}}),
		{Node: 2, State: pb.ThreadState_THREAD_STATE_UNREACHABLE, KnownThreads: []*pb.ThreadInfo{{Id: 7}, {Id: 3}, {Id: 2}}},
	}
}

func TestMergeListsEachThreadOnce(t *testing.T) {
	merged := mergeReports(newTestShards(), nil).Snapshot
	type row struct {
		id, node, pendingCount uint32
		state                  pb.ThreadState
		activity               pb.Activity
		frames                 []uint32
	}
	var rows []row
	for _, thread := range merged.Threads {
		rows = append(rows, row{thread.Info.Id, thread.Node, thread.PendingCount, thread.State, thread.Activity, merged.Stacks[thread.Stack].Frames})
	}
	const unreachable, code = pb.ThreadState_THREAD_STATE_UNREACHABLE, pb.Activity_ACTIVITY_CODE
	require.Equal(t, []row{
		{1, 0, 0, stateStopped, code, []uint32{2, 20}},
		{2, 1, 2, stateStopped, code, []uint32{1, 10}},
		{3, 2, 1, unreachable, 0, nil},
		{5, 0, 0, stateStopped, code, []uint32{1, 10}},
		{6, 1, 1, stateStopped, pb.Activity_ACTIVITY_QUEUED, nil},
		{7, 2, 0, unreachable, 0, nil},
	}, rows)
	require.Len(t, merged.Stacks, 3)
	require.EqualValues(t, 6, merged.InFlightCount)
	require.False(t, merged.Complete)
	require.Empty(t, merged.CutViolations)
}

func TestMergeCopiesEveryFieldOfThreadInfo(t *testing.T) {
	info := &pb.ThreadInfo{Id: 1, Shard: 2, Name: "src/a.c", Parent: 3, SpawnFunction: 4, SpawnLine: 5}
	fields := info.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		require.True(t, info.ProtoReflect().Has(fields.Get(index)), "set %s here and in threadInfo", fields.Get(index).Name())
	}
	shard := newStoppedShard(&pb.ShardReport{Threads: []*pb.ThreadReport{{Info: info}}})
	require.True(t, info.EqualVT(mergeReports([]Shard{shard}, nil).Snapshot.Threads[0].Info))
}

func TestMergeIgnoresOrderOfThreadsInReport(t *testing.T) {
	first, second := newThread(1, 0, 2, 20), newThread(2, 0, 1, 10)
	forward := mergeReports([]Shard{newStoppedShard(&pb.ShardReport{Threads: []*pb.ThreadReport{first, second}})}, nil)
	backward := mergeReports([]Shard{newStoppedShard(&pb.ShardReport{Threads: []*pb.ThreadReport{second, first}})}, nil)
	require.True(t, proto.Equal(forward.Snapshot, backward.Snapshot))
}

func TestShardThatFallsSilentKeepsItsThreadsAndCounters(t *testing.T) {
	shards := newTestShards()
	shards[1].State = pb.ThreadState_THREAD_STATE_LOST
	revision := mergeReports(shards, nil)
	thread := revision.FindThread(2)
	require.Equal(t, pb.ThreadState_THREAD_STATE_LOST, thread.State)
	require.Zero(t, thread.Stack)
	require.EqualValues(t, 1, thread.PendingCount, "only the message that a stopped node holds")
	require.Nil(t, revision.FindThread(90), "an accepted spawn is not in flight again")
	require.Equal(t, []uint32{0}, revision.ListMessageHolders())
}

func TestMergeMessagesMatchesPendingCounts(t *testing.T) {
	revision := mergeReports(newTestShards(), nil)
	newInFlight := func(from, to uint32, sequence uint64, toShard uint32, linkSequence uint64) *pb.PendingMessage {
		return &pb.PendingMessage{From: from, To: to, Sequence: sequence, InFlight: true, ToShard: toShard, LinkSequence: linkSequence}
	}
	sent := []*pb.PendingMessage{newInFlight(1, 2, 1, 1, 2), newInFlight(1, 2, 2, 1, 3), newInFlight(1, 90, 1, 1, 4), newInFlight(1, 6, 1, 1, 5), newInFlight(5, 3, 1, 2, 2)}
	received := &pb.PendingMessage{From: 1, To: 2, Sequence: 1}

	mergeMessages := func(messagesByNode ...[]*pb.PendingMessage) (merged []*pb.PendingMessage, err error) {
		readers := map[uint32]PageReader{}
		for node, messages := range messagesByNode {
			unread := slices.SortedFunc(slices.Values(messages), CompareMessages)
			readers[uint32(node)] = func() (page []*pb.PendingMessage, _ error) {
				page, unread = unread[:min(2, len(unread))], unread[min(2, len(unread)):]
				return page, nil
			}
		}
		err = revision.MergeMessages(readers, 0, func(message *pb.PendingMessage) error {
			merged = append(merged, message)
			return nil
		})
		return merged, err
	}

	messages, err := mergeMessages(sent, []*pb.PendingMessage{received})
	require.NoError(t, err)
	require.Equal(t, []*pb.PendingMessage{received, sent[1], sent[4], sent[3]}, messages)

	_, err = mergeMessages(sent)
	require.ErrorContains(t, err, "1 messages to thread 2, but reported 2")
}

func TestFocusPrefersStepThenHitThenLowestID(t *testing.T) {
	require.EqualValues(t, 1, mergeReports(newTestShards(), nil).Snapshot.FocusThread)
	require.EqualValues(t, 2, mergeReports(newTestShards(), []*pb.Hit{{Thread: 5}, {Thread: 2}}).Snapshot.FocusThread)
	require.EqualValues(t, 5, mergeReports(newTestShards(), []*pb.Hit{{Thread: 5, StepId: 1}, {Thread: 2}}).Snapshot.FocusThread)

	ended := mergeReports(newTestShards(), []*pb.Hit{{Thread: 90, StepId: 1, Reason: pb.HitReason_HIT_REASON_STEP_ENDED}, {Thread: 91}}).Snapshot
	require.Len(t, ended.Hits, 1)
	require.EqualValues(t, 1, ended.FocusThread)
}

// The checksum must never hide what the definition finds, also where errors on several links cancel in a plain sum.
func TestCutCheckFindsEveryViolation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shardCount := rapid.IntRange(1, 4).Draw(t, "shardCount")
		reports := make([]*pb.ShardReport, shardCount)
		for id := range reports {
			reports[id] = &pb.ShardReport{Shard: uint32(id), Accepted: make([]uint64, shardCount), Sent: make([]uint64, shardCount)}
		}
		var expected []Violation
		for to := range uint32(shardCount) {
			for from := range uint32(shardCount) {
				sent := rapid.Uint64Range(1, 3).Draw(t, "sent")
				accepted := sent + rapid.SampledFrom([]uint64{0, 0, 0, 1, ^uint64(0)}).Draw(t, "excess")
				reports[from].Sent[to], reports[to].Accepted[from] = sent, accepted
				if accepted > sent {
					expected = append(expected, Violation{ids.Shard(from), ids.Shard(to), sent, accepted})
				} else if accepted < sent && rapid.Bool().Draw(t, "hasHeader") {
					reports[from].Unacknowledged = append(reports[from].Unacknowledged, &pb.EnvelopeHeader{ToShard: to, LinkSequence: sent})
				}
			}
		}
		var shards []Shard
		for _, report := range reports {
			shards = append(shards, newStoppedShard(report))
		}
		require.Equal(t, expected, mergeReports(shards, nil).Violations)
	})
}

func TestSortByIDIsStable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sources []threadSource
		for index, id := range rapid.SliceOf(rapid.Uint32()).Draw(t, "ids") {
			sources = append(sources, threadSource{id: ids.Thread(id), index: uint32(index)})
		}
		expected := slices.Clone(sources)
		slices.SortStableFunc(expected, func(a, b threadSource) int { return cmp.Compare(a.id, b.id) })
		require.Equal(t, expected, sortByID(sources))
	})
}

func TestSummaryRequiresCompleteConsistentStopWithHit(t *testing.T) {
	summarize := func(change func(report *pb.ShardReport, other *Shard, hit *pb.Hit)) *pb.Snapshot {
		report := &pb.ShardReport{Threads: []*pb.ThreadReport{{Info: &pb.ThreadInfo{Id: 1}, State: stateStopped}, {Info: &pb.ThreadInfo{Id: 2}, State: stateStopped}}}
		other, hit := newStoppedShard(&pb.ShardReport{Shard: 1}), &pb.Hit{Thread: 2}
		change(report, &other, hit)
		return NewRevision([]Shard{newStoppedShard(report), other}, []*pb.Hit{hit}).NewSummary()
	}
	summary := summarize(func(*pb.ShardReport, *Shard, *pb.Hit) {})
	require.True(t, proto.Equal(summary, &pb.Snapshot{IsSummary: true, Complete: true, FocusThread: 2, Hits: []*pb.Hit{{Thread: 2}}}), "summary: %v", summary)
	for name, change := range map[string]func(*pb.ShardReport, *Shard, *pb.Hit){
		"slow thread": func(report *pb.ShardReport, _ *Shard, _ *pb.Hit) {
			report.Threads[0].State = pb.ThreadState_THREAD_STATE_UNCONFIRMED
		},
		"replaying thread": func(report *pb.ShardReport, _ *Shard, _ *pb.Hit) {
			report.Threads[0].State = pb.ThreadState_THREAD_STATE_LOST
		},
		"broken cut": func(report *pb.ShardReport, _ *Shard, _ *pb.Hit) { report.Accepted = []uint64{0, 1} },
		"silent node": func(_ *pb.ShardReport, other *Shard, _ *pb.Hit) {
			other.State = pb.ThreadState_THREAD_STATE_UNREACHABLE
		},
		"unopened shard": func(_ *pb.ShardReport, other *Shard, _ *pb.Hit) { other.Report = nil },
		"ended thread":   func(_ *pb.ShardReport, _ *Shard, hit *pb.Hit) { hit.Reason = pb.HitReason_HIT_REASON_STEP_ENDED },
	} {
		require.Nil(t, summarize(change), name)
	}
}

func mergeReports(shards []Shard, hits []*pb.Hit) *Revision {
	return NewRevision(shards, hits).ListThreads()
}
