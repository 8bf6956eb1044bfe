package eventlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestPartOfALargeEntryCountsAsProgress(t *testing.T) {
	f := newWriterFixture()
	f.appendAndFlush(500_000)
	require.False(t, f.hasAdvancedAfter(-time.Second))
	for _, now := range []time.Duration{time.Second, 2 * time.Second} {
		f.handleAcknowledgement(now, "a", &pb.EventLogWriteAcknowledgement{EndOffset: 1000})
	}
	require.Zero(t, f.commitIndex)
	require.True(t, f.hasAdvancedAfter(time.Second-1))
	require.False(t, f.hasAdvancedAfter(time.Second), "a repeated acknowledgement is no progress")
}
