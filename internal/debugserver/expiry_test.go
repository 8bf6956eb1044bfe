package debugserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/debugserver"
	"allstop/internal/epoch"
)

func TestAutomaticResumeWaitsForItsRecord(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		const maxStopDuration = time.Minute
		saved := make(chan error)
		h.config = debugserver.Config{MaxStopDuration: maxStopDuration, RecordStopExpiry: func() error { return <-saved }}
		h.startNextTerm()
		h.pauseBuild()
		time.Sleep(2 * maxStopDuration)
		require.True(t, h.getState().Stopped)
		saved <- nil
		h.requireGates(epoch.GateOpen)

		h.pauseBuild()
		time.Sleep(2 * maxStopDuration)
		h.resumeBuild()
		h.pauseBuild()
		time.Sleep(2 * maxStopDuration)
		saved <- nil
		time.Sleep(time.Second)
		require.True(t, h.getState().Stopped, "the record of an earlier stop does not end this one")
		saved <- nil
		h.requireGates(epoch.GateOpen)
	})
}
