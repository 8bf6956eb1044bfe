package monotonic

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayExcludesLatencyAndClockOffset(t *testing.T) {
	const latency = 80 * time.Millisecond
	var estimator DelayEstimator
	now, peerLead := time.Now().Add(time.Second), time.Hour
	exchangeMessages := func(requestDelay, answerDelay time.Duration) time.Duration {
		requestTimeNs := GetTimestampNs(now)
		now = now.Add(latency + requestDelay)
		peerTimeNs := GetTimestampNs(now.Add(peerLead))
		now = now.Add(latency + answerDelay)
		estimator.AddSample(requestTimeNs, peerTimeNs, now)
		return estimator.EstimateDelay(peerTimeNs, now)
	}
	exchangeMessages(0, time.Second)
	for _, peerLead = range []time.Duration{time.Hour, -time.Hour, 2 * time.Hour} {
		require.Zero(t, exchangeMessages(0, 0))
		require.Equal(t, time.Second, exchangeMessages(0, time.Second))
		require.Zero(t, exchangeMessages(time.Second, 0))
	}
}
