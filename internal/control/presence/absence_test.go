package presence

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestSilenceContinuesAcrossTrackers(t *testing.T) {
	timeouts, now := Timeouts{Exit: 30 * time.Second, Silence: time.Minute}, time.Unix(1, 0)
	var saved *pb.ClientAbsence
	runTerm := func(seconds int, isConnected bool) (reason string) {
		// The time without a coordinator does not count.
		now = now.Add(time.Hour)
		tracker := NewTracker(timeouts, now)
		if tracker.ContinueAbsence(saved, now); isConnected {
			tracker.AddConnection()
		}
		for ; seconds > 0 && reason == ""; seconds-- {
			now = now.Add(time.Second)
			reason, saved = tracker.CheckExpiry(now), cmp.Or(tracker.TakeAbsenceChange(now), saved)
		}
		return reason
	}
	require.Empty(t, runTerm(50, false))
	require.Empty(t, runTerm(1, true))
	require.Empty(t, runTerm(25, false)+runTerm(25, false))
	require.Equal(t, "has been silent for 1m0s", runTerm(25, false))
}
