package transport

import (
	"testing"

	"allstop/internal/base/limits"
	"allstop/test/harness/knownbug"
)

// A snapshot is one response, with the name and labels of each thread.
func TestLargestSnapshotFitsInAResponse(t *testing.T) {
	knownbug.ExpectFailure(t, "review-7", true, int64(limits.LiveThreadCount)*limits.ThreadDescriptionSize <= maxResponseSize)
}
