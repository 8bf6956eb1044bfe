package debugserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

func TestExpiredLauncherCancelsItsBuildUnlessAnotherSessionHasIt(t *testing.T) {
	for _, hasSuccessor := range []bool{false, true} {
		runTest(t, &pb.BuildOptions{DebugSession: "a", CancelOnSessionExpiry: true}, func(t *testing.T, h *harness) {
			launcher := h.attachSession("ada", "a")
			require.NoError(t, h.server.Start(t.Context(), "ada", &pb.SessionRequest{Session: "a"}))
			h.requireGates(epoch.GateOpen)
			h.hitBuiltin(0)
			launcher.disconnect()
			if hasSuccessor {
				h.attachSession("ada", "b")
			}
			time.Sleep(6 * time.Minute)
			h.requireGates(epoch.GateClosed)
			h.modifyState(func() { require.Equal(t, hasSuccessor, h.record.End == nil) })
		})
	}
}

func TestSuccessorKeepsTheStopOfASilentLauncherForTwoHours(t *testing.T) {
	runTest(t, &pb.BuildOptions{DebugSession: "a", CancelOnSessionExpiry: true}, func(t *testing.T, h *harness) {
		h.attachSession("ada", "a")
		require.NoError(t, h.server.Start(t.Context(), "ada", &pb.SessionRequest{Session: "a"}))
		h.requireGates(epoch.GateOpen)
		h.hitBuiltin(0)
		h.startNextTerm()
		time.Sleep(119 * time.Minute)
		h.requireGates(epoch.GateClosed)
		h.modifyState(func() { require.Nil(t, h.record.End) })
		time.Sleep(2 * time.Minute)
		h.modifyState(func() { require.NotNil(t, h.record.End) })
	})
}

func TestSuccessorContinuesTheTimeoutOfAnAbsentSession(t *testing.T) {
	for _, hasReconnected := range []bool{false, true} {
		runTest(t, nil, func(t *testing.T, h *harness) {
			saveAbsences := func() {
				h.loop.RunEvent(func() { h.server.SaveAbsences(time.Now()) })
				time.Sleep(time.Second)
			}
			debugger := h.attachSession("ada", "a")
			h.hitBuiltin(0)
			debugger.disconnect()
			time.Sleep(2 * time.Minute)
			saveAbsences()
			if hasReconnected {
				h.attachSession("ada", "a")
				saveAbsences()
			}
			// The second term saves its state without a change of the absence.
			h.startNextTerm()
			time.Sleep(time.Second)
			h.startNextTerm()
			time.Sleep(2 * time.Minute)
			h.requireGates(epoch.GateClosed)
			time.Sleep(2 * time.Minute)
			require.Equal(t, hasReconnected, h.getState().State == pb.BuildState_BUILD_STATE_STOPPED)
		})
	}
}
