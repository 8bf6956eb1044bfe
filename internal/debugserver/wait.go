package debugserver

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/epoch"
)

// waitTimeout bounds each wait of a request. It is well above the time in which a silent node is declared dead
// and its logs are replicated again, and above an election of the controllers.
const waitTimeout = 15 * time.Second

// limitWait returns a context that ends after timeout with an error that gives reason.
func limitWait(ctx context.Context, timeout time.Duration, reason string) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, timeout, status.Errorf(codes.DeadlineExceeded, "timed out after %v waiting for %s", timeout, reason))
}

// getWaitError returns why the context of limitWait has ended.
func getWaitError(ctx context.Context) error {
	if cause := context.Cause(ctx); status.Code(cause) == codes.DeadlineExceeded {
		return cause
	}
	return status.FromContextError(ctx.Err()).Err()
}

func (s *Server) signalChangeLocked() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// waitUntilLocked releases the mutex while it waits for isDone. It fails if the server has closed, and with reason after waitTimeout.
func (s *Server) waitUntilLocked(ctx context.Context, reason string, isDone func() bool) error {
	if s.closeError != nil || isDone() {
		return s.closeError
	}
	ctx, cancel := limitWait(ctx, waitTimeout, reason)
	defer cancel()
	for s.closeError == nil && !isDone() {
		if ctx.Err() != nil {
			return getWaitError(ctx)
		}
		changed := s.changed
		s.mutex.Unlock()
		select {
		case <-changed:
		case <-s.closed:
		case <-ctx.Done():
		}
		s.mutex.Lock()
	}
	return s.closeError
}

// waitForSaveLocked returns once Raft holds version of the debug state.
func (s *Server) waitForSaveLocked(ctx context.Context, version uint64) error {
	return s.waitUntilLocked(ctx, "a majority of the controllers to save the debug state", func() bool { return s.isSavedLocked(version) })
}

// WaitForTakeoverLocked waits until the state that an earlier coordinator left is established.
func (s *Server) WaitForTakeoverLocked(ctx context.Context) error {
	return s.waitUntilLocked(ctx, "the new coordinator to learn whether the build is stopped", func() bool { return !s.machine.IsTakingOver() })
}

// waitForStopLocked waits while a stop is on its way to publication, or its hold to Raft: a
// successor would not keep a stop that no user is known to hold.
func (s *Server) waitForStopLocked(ctx context.Context) error {
	// The state machine bounds the wait for nodes, so only the controllers can cause a timeout.
	return s.waitUntilLocked(ctx, "a majority of the controllers to record the stop", func() bool {
		phase := s.machine.GetPhase()
		return phase != epoch.PhaseProbing && phase != epoch.PhaseStopping && s.isSavedLocked(s.saver.holdVersion)
	})
}
