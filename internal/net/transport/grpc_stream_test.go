package transport

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestSplitBatchesBoundsBatchesAndKeepsEveryElement(t *testing.T) {
	const batchSize = 1000
	var spans []*pb.Span
	require.Empty(t, SplitBatches(spans, batchSize))
	for range 5 {
		spans = append(spans, &pb.Span{Detail: strings.Repeat("a", batchSize/2)})
	}
	batches := SplitBatches(spans, batchSize)
	require.Len(t, batches, 3)
	require.True(t, slices.Equal(spans, slices.Concat(batches...)))
}
