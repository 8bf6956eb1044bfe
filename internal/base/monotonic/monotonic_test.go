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

func TestSustainedDelayRequiresTwoConsecutiveRoundTrips(t *testing.T) {
	var estimator DelayEstimator
	for index, sample := range []struct{ requestMs, delayMs, expectedMs int64 }{
		{400, 0, 0},
		{800, 1400, 0}, {1200, 1000, 0}, {1600, 600, 0}, {2400, 0, 0},
		{2800, 300, 0}, {3200, 310, 300}, {3600, 2000, 310},
		{6000, 0, 0},
	} {
		requestTimeNs := sample.requestMs * int64(time.Millisecond)
		estimator.AddSample(requestTimeNs, requestTimeNs, GetOrigin().Add(time.Duration(sample.requestMs+sample.delayMs)*time.Millisecond))
		require.Equal(t, sample.expectedMs, estimator.GetSustainedDelay().Milliseconds(), "sample %d", index)
	}
}
