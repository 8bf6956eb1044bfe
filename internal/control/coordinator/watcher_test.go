package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestSpansThatArriveDuringASaveAreSentOnce(t *testing.T) {
	batches := []*pb.SpanBatch{{Node: "a"}, {Node: "b"}, {Node: "c"}}
	var sent []*pb.SpanBatch
	reader := watcher{send: func(progress *pb.BuildProgress) error {
		sent = append(sent, progress.Spans...)
		return nil
	}}
	require.NoError(t, reader.sendNewSpans(t.Context(), segmentedList[*pb.SpanBatch]{tail: batches[:2]}))
	require.NoError(t, reader.sendNewSpans(t.Context(), segmentedList[*pb.SpanBatch]{segments: []*pb.ArtifactRef{{}}, lastSegment: batches[:1], tail: batches[1:]}))
	require.Equal(t, batches, sent)
}
