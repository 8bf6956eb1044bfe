package debugserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

func TestRepeatedResumeDoesNotEndALaterEpoch(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		request := &pb.ResumeRequest{Epoch: h.pauseBuild().Epoch}
		require.NoError(t, h.server.Resume(t.Context(), "ada", request))
		h.startNextTerm()
		require.NoError(t, h.server.Resume(t.Context(), "ada", request))
		h.requireGates(epoch.GateOpen)

		h.pauseBuild()
		require.NoError(t, h.server.Resume(t.Context(), "ada", request))
		h.requireGates(epoch.GateClosed)
	})
}

func TestResumeEndsAStopThatASuccessorHasRenumbered(t *testing.T) {
	for name, change := range map[string]func(h *harness, request *pb.ResumeRequest){
		"a node is silent": func(h *harness, _ *pb.ResumeRequest) {
			h.modifyState(func() { h.statuses[1].Health = pb.NodeHealth_NODE_HEALTH_UNREACHABLE })
		},
		"the first resume was not saved": func(h *harness, request *pb.ResumeRequest) {
			h.modifyState(func() { h.raftStalled = make(chan struct{}) })
			server := h.server
			startCall(func() error { return server.Resume(h.t.Context(), "ada", request) })
			h.modifyState(func() { h.raftStalled = nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, nil, func(t *testing.T, h *harness) {
				request := &pb.ResumeRequest{Epoch: h.pauseBuild().Epoch}
				time.Sleep(time.Second)
				change(h, request)
				h.startNextTerm()
				renumbered, err := h.server.GetSnapshot(t.Context())
				require.NoError(t, err)
				require.Greater(t, renumbered.Epoch, request.Epoch)
				require.NoError(t, h.server.Resume(t.Context(), "ada", request))
				h.requireGates(epoch.GateOpen)
			})
		})
	}
}
