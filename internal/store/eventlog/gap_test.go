package eventlog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The first frames of a new log pass through the routers, and later ones can overtake them on the direct link.
func TestOvertakenChunksAreRepairedOnceAndWithoutATimeout(t *testing.T) {
	f := newWriterFixture()
	for range windowFrameCount {
		f.appendAndFlush(100)
	}
	slices.Reverse(f.sent["a"])
	require.Equal(t, windowFrameCount+1, f.deliverFrames("a"))
	require.EqualValues(t, windowFrameCount, f.commitIndex)

	f.appendAndFlush(100)
	require.Equal(t, 1, f.deliverFrames("a"), "the duplicates cause no further retransmission")
}
