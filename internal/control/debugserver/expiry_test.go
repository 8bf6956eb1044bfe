package debugserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/control/debugserver"
	"allstop/internal/stop/epoch"
)

func TestAutomaticResumeWaitsForItsRecord(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		const maxStopDuration = time.Minute
		recordExpiry := func() { h.loop.RunEvent(func() { h.server.ExpireStop(<-h.expiredEpochs, time.Now()) }) }
		h.config = debugserver.Config{MaxStopDuration: maxStopDuration}
		h.startNextTerm()
		h.pauseBuild()
		time.Sleep(2 * maxStopDuration)
		require.Equal(t, pb.BuildState_BUILD_STATE_STOPPED, h.getState().State)
		recordExpiry()
		h.requireGates(epoch.GateOpen)

		h.pauseBuild()
		time.Sleep(2 * maxStopDuration)
		h.resumeBuild()
		h.pauseBuild()
		time.Sleep(2 * maxStopDuration)
		recordExpiry()
		time.Sleep(time.Second)
		require.Equal(t, pb.BuildState_BUILD_STATE_STOPPED, h.getState().State, "the record of an earlier stop does not end this one")
		recordExpiry()
		h.requireGates(epoch.GateOpen)
	})
}
