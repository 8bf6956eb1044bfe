package coordinator

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestCollectedFailuresLeaveRoomForAnUncollectedOne(t *testing.T) {
	const collectedCount = 2000
	list, text := newFailureList(), "first line\n"+strings.Repeat("a", 60_000)
	for thread := range ids.Thread(collectedCount) {
		if thread%2 == 0 {
			list.markCollected(thread)
		}
		list.addFailure(&pb.ThreadResult{Thread: uint32(thread), Error: text})
		list.markCollected(thread)
	}
	list.addFailure(&pb.ThreadResult{Thread: collectedCount, Error: text})

	totalSize := 0
	for _, result := range list.results {
		require.True(t, strings.HasPrefix(result.Error, "first line\n"))
		totalSize += len(result.Error)
	}
	require.Less(t, totalSize, 2*earlyFailureSize)
	require.Len(t, list.results[0].Error, len(text))
	require.Len(t, list.listUncollectedFailures()[0].Error, len(text))
}
