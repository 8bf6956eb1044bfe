package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// startLoggedShard returns an active shard with main, and its event log.
func startLoggedShard() (*Shard, *modelLog) {
	owner := &instance{log: newModelLog(nil)}
	s := New(ids.MainShard, owner.appendRecord)
	s.StartMain()
	s.ActivateLog()
	s.CommitRecords(1)
	return s, owner.log
}

func recordWarnings(s *Shard, count int) Effects {
	s.AttachSpans(&pb.SpanBatch{Spans: slices.Repeat([]*pb.Span{{Kind: pb.SpanKind_SPAN_KIND_WARNING}}, count)})
	return s.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_RUN_COMMAND})
}

func TestSpansCauseNoCommitAndLeaveAfterOne(t *testing.T) {
	s, _ := startLoggedShard()
	require.False(t, recordWarnings(s, 1).NeedsFlush)
	require.Empty(t, s.CommitRecords(2).Events)

	effects := s.FlushSpans(&pb.SpanBatch{Spans: []*pb.Span{{}}})
	require.True(t, effects.NeedsFlush)
	require.Empty(t, effects.Events)
	require.True(t, s.IsCommitted(s.GetLastIndex()), "a debugger must not wait for spans")
	require.Len(t, s.CommitRecords(3).Events[0].Spans, 2)
}

func TestRecoveryResendsTheUnsavedSpansOfTheRestoredCalls(t *testing.T) {
	s, log := startLoggedShard()
	recordWarnings(s, 2)
	recordWarnings(s, 3)
	s.DiscardSpans(2)
	recordWarnings(s, 1)
	listResentSequences := func(image []byte, records [][]byte) (sequences []uint64) {
		restored, err := RestoreShard(ids.MainShard, nil, image, records)
		require.NoError(t, err)
		restored.SwitchLog()
		events := restored.ActivateLog().Events[0]
		for _, batch := range events.Spans {
			sequences = append(sequences, batch.FirstSequence)
		}
		require.Equal(t, sequences[0], events.SavedSpanCount)
		return sequences
	}
	require.Equal(t, []uint64{0}, listResentSequences(nil, log.records[:2]))
	require.Equal(t, []uint64{0, 2}, listResentSequences(nil, log.records[:3]))
	require.Equal(t, []uint64{2, 5}, listResentSequences(nil, log.records))
	require.Equal(t, []uint64{2, 5}, listResentSequences(s.EncodeImage(), nil))
}

func TestUnsavedSpansAreBounded(t *testing.T) {
	s, _ := startLoggedShard()
	recordWarnings(s, maxUnsavedSpanCount)
	recordWarnings(s, 10)
	recordWarnings(s, 10)
	require.EqualValues(t, maxUnsavedSpanCount+1, s.state.spanCount)
	require.Equal(t, pb.SpanKind_SPAN_KIND_TRUNCATION, s.state.spans[1].Spans[0].Kind)

	s.DiscardSpans(s.state.spanCount)
	recordWarnings(s, 10)
	require.Len(t, s.state.spans, 1)
	require.Len(t, s.state.spans[0].Spans, 10)
}
