package presence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	testTimeouts = Timeouts{Exit: 30 * time.Second, Silence: 2 * time.Hour}
	startTime    = time.Unix(1000, 0)
)

func TestTimeoutDependsOnHowTheConnectionHasEnded(t *testing.T) {
	const exitReason, silenceReason = "has closed its connection, and opened no other for 30s", "has been silent for 2h0m0s"
	for name, test := range map[string]struct {
		applyEvents     func(*Tracker)
		expectedTimeout time.Duration
		expectedReason  string
	}{
		"no connection":     {func(*Tracker) {}, 2 * time.Hour, silenceReason},
		"closed in contact": {func(tracker *Tracker) { tracker.AddConnection()(time.Second, startTime) }, 30 * time.Second, exitReason},
		"silent first":      {func(tracker *Tracker) { tracker.AddConnection()(time.Minute, startTime) }, 119 * time.Minute, silenceReason},
		"closed while suspended": {func(tracker *Tracker) {
			tracker.AddConnection()(0, startTime)
			tracker.RecordSuspension(startTime)
			tracker.RecordSuspension(startTime.Add(time.Hour))
		}, 2 * time.Hour, silenceReason},
		"abandoned connection ends last": {func(tracker *Tracker) {
			recordAbandonedEnd := tracker.AddConnection()
			tracker.AddConnection()(0, startTime)
			recordAbandonedEnd(time.Minute, startTime)
		}, 30 * time.Second, exitReason},
	} {
		t.Run(name, func(t *testing.T) {
			tracker, deadline := NewTracker(testTimeouts, startTime), startTime.Add(test.expectedTimeout)
			test.applyEvents(tracker)
			require.Empty(t, tracker.Expire(deadline.Add(-time.Second)))
			require.Equal(t, test.expectedReason, tracker.Expire(deadline))
			require.Zero(t, tracker.GetDeadline())
		})
	}
}

func TestConnectedClientNeverExpires(t *testing.T) {
	tracker := NewTracker(testTimeouts, startTime)
	recordAbandonedEnd := tracker.AddConnection()
	tracker.AddConnection()
	recordAbandonedEnd(0, startTime)
	tracker.RecordSuspension(startTime)
	require.Empty(t, tracker.Expire(startTime.Add(1000*time.Hour)))
}
