package debugserver

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/control/eventloop"
	"allstop/internal/stop/epoch"
	"allstop/internal/stop/snapshot"
)

// waitTimeout bounds each wait of a request. It is well above the time in which a silent node is declared dead
// and its logs are replicated again, and above an election of the controllers.
const waitTimeout = 15 * time.Second

var errBuildEnded = status.Error(codes.FailedPrecondition, "the build has ended")

// runWhen runs handle in the event loop as soon as isMet. After waitTimeout it fails with reason.
func (s *Server) runWhen(ctx context.Context, reason string, isMet func() bool, handle func() error) error {
	if s.loadError != nil {
		return s.loadError
	}
	return s.loop.RunEventWhen(ctx, eventloop.Condition{IsMet: isMet, Timeout: waitTimeout, Reason: reason}, handle)
}

func doNothing() error { return nil }

// runAfterTakeover waits until it is known whether an earlier coordinator left the build stopped.
func (s *Server) runAfterTakeover(ctx context.Context, handle func() error) error {
	return s.runWhen(ctx, "the new coordinator to learn whether the build is stopped", func() bool { return !s.IsTakingOver() }, handle)
}

// WaitForTakeover returns once it is known whether an earlier coordinator left the build stopped.
func (s *Server) WaitForTakeover(ctx context.Context) error {
	return s.runAfterTakeover(ctx, doNothing)
}

// runAfterSave waits until version of the debug state is saved.
func (s *Server) runAfterSave(ctx context.Context, version uint64, handle func() error) error {
	return s.runWhen(ctx, "a majority of the controllers to save the debug state", func() bool { return s.isSaved(version) }, handle)
}

// saveChange runs change after the takeover, and returns once its result is saved.
func (s *Server) saveChange(ctx context.Context, change func() error) error {
	var version uint64
	if err := s.runAfterTakeover(ctx, func() (err error) {
		if err = change(); err == nil {
			version = s.requestSave()
		}
		return err
	}); err != nil {
		return err
	}
	return s.runAfterSave(ctx, version, doNothing)
}

// runAfterStopping waits until an open epoch, if there is one, is published, and its stopVersion is saved.
func (s *Server) runAfterStopping(ctx context.Context, handle func() error) error {
	// The state machine bounds the wait for nodes, so only the controllers can cause a timeout.
	return s.runWhen(ctx, "a majority of the controllers to record the stop", s.isStopRecorded, handle)
}

func (s *Server) isStopRecorded() bool {
	return s.GetPhase() != epoch.PhaseProbing && s.GetPhase() != epoch.PhaseStopping && s.isSaved(s.saver.stopVersion)
}

// runAfterHandovers is runAfterStopping, which also waits until the published revision names the nodes that can answer for its threads.
func (s *Server) runAfterHandovers(ctx context.Context, handle func() error) error {
	reason := "a majority of the controllers to record the stop, or for the new node of threads that were handed over"
	return s.runWhen(ctx, reason, func() bool { return s.isStopRecorded() && !s.IsHandingOver() }, handle)
}

// runInStop passes handle the published revision, which must be of expectedEpoch unless that is 0.
func (s *Server) runInStop(ctx context.Context, expectedEpoch ids.Epoch, handle func(*snapshot.Revision) error) error {
	return s.runAfterHandovers(ctx, func() error {
		if err := s.requireStop(expectedEpoch); err != nil {
			return err
		}
		return handle(s.GetRevision())
	})
}

func (s *Server) requireStop(expectedEpoch ids.Epoch) error {
	if s.hasEnded() {
		return errBuildEnded
	}
	if err := s.CheckEpoch(expectedEpoch); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return nil
}
