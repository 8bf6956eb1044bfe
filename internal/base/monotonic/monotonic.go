// Package monotonic gives messages a time on the sender's monotonic clock, from which the receiver estimates their delay.
package monotonic

import (
	"math"
	"sync"
	"time"
)

var processStartTime = time.Now()

// GetOrigin returns the time whose timestamp is 0.
func GetOrigin() time.Time { return processStartTime }

// GetTimestampNs returns now as a reading of this process's monotonic clock.
func GetTimestampNs(now time.Time) int64 { return int64(now.Sub(processStartTime)) }

// DelayEstimator relates the timestamps of one peer process to this process's clock. It is safe for concurrent use.
type DelayEstimator struct {
	mu sync.Mutex
	// offsetNs is the local timestamp at which an undelayed message arrives, less the peer's timestamp in it.
	offsetNs                int64
	minRoundTripNs          int64
	hasOffset, hasRoundTrip bool
}

// AddSample takes a message that the peer sent at its peerTimeNs. requestTimeNs is the local timestamp of the request
// that the message answers, or 0. Only an answer raises the offset, because only a round trip tells drift from delay.
func (e *DelayEstimator) AddSample(requestTimeNs, peerTimeNs int64, now time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	nowNs := GetTimestampNs(now)
	if !e.hasOffset || nowNs-peerTimeNs < e.offsetNs {
		e.offsetNs, e.hasOffset = nowNs-peerTimeNs, true
	}
	if requestTimeNs == 0 {
		return
	}
	if !e.hasRoundTrip || nowNs-requestTimeNs < e.minRoundTripNs {
		e.minRoundTripNs, e.hasRoundTrip = nowNs-requestTimeNs, true
	}
	e.offsetNs = max(e.offsetNs, requestTimeNs+e.minRoundTripNs-peerTimeNs)
}

// EstimateDelay returns how long before now a message with peerTimeNs would have arrived at the link's lowest latency.
// It requires an earlier call of AddSample.
func (e *DelayEstimator) EstimateDelay(peerTimeNs int64, now time.Time) time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	return time.Duration(max(GetTimestampNs(now)-peerTimeNs-e.offsetNs, 0))
}

// GetErrorBound returns how much longer than its estimate a message can have been on its way. That is the lowest round trip.
func (e *DelayEstimator) GetErrorBound() time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.hasRoundTrip {
		return math.MaxInt64
	}
	return time.Duration(e.minRoundTripNs)
}
