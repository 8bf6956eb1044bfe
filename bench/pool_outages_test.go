package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOutageSpansTheCompleteStopsAroundMisses(t *testing.T) {
	var meter outageMeter
	meter.recordMiss()
	_, hasEndedOutage := meter.recordCompleteStop(time.Unix(10, 0))
	require.False(t, hasEndedOutage, "no complete stop precedes the miss")

	meter.recordMiss()
	meter.recordMiss()
	duration, hasEndedOutage := meter.recordCompleteStop(time.Unix(15, 0))
	require.True(t, hasEndedOutage)
	require.Equal(t, 5*time.Second, duration)

	_, hasEndedOutage = meter.recordCompleteStop(time.Unix(16, 0))
	require.False(t, hasEndedOutage)
}
