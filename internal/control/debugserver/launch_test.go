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
