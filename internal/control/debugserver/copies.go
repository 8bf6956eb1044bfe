package debugserver

import (
	"cmp"
	"context"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/control/eventloop"
)

// Raft commits nothing during an election, which takes about a second. If Raft has not saved a change
// within copyDelay, the state is therefore also copied to the memory of a majority of the controllers.
// That needs no leader, and the change then counts as saved. The next coordinator takes the newer of the
// two states. journal/debug-state-copies.md has the alternatives.

// copyDelay exceeds the usual duration of a commit, so that a healthy pool confirms only changes that are on disk.
const copyDelay = 25 * time.Millisecond

// CopyStore keeps the debug state of one build in the memory of the controllers, on behalf of one
// term. Both methods return once a majority has answered, or ctx has ended.
type CopyStore interface {
	// StoreCopy succeeds only while no successor has called ClaimCopy.
	StoreCopy(ctx context.Context, state *pb.DebugState) error
	// ClaimCopy returns the newest state of earlier terms, or nil.
	ClaimCopy(ctx context.Context) (*pb.DebugState, error)
}

// IsNewerState reports whether state was exported after other. Either may be nil.
func IsNewerState(state, other *pb.DebugState) bool {
	return cmp.Or(cmp.Compare(state.GetTerm(), other.GetTerm()), cmp.Compare(state.GetVersion(), other.GetVersion())) > 0
}

// RecoverState restores the copy of an earlier term if it is newer than the
// state in Raft. It must return before the event loop starts.
func (s *Server) RecoverState(ctx context.Context, store CopyStore) error {
	if s.config.Record.Term == 1 || s.loadError != nil {
		return nil
	}
	state, err := store.ClaimCopy(ctx)
	if err != nil {
		return err
	}
	isCopy := IsNewerState(state, s.initialState)
	if !isCopy {
		state = s.initialState
	}
	// restoreState also restarts the timeouts of the takeover, which must not include the wait for ClaimCopy.
	if s.restoreState(state); isCopy {
		// Only a minority of the controllers may have the copy, so it must be saved again before a client sees the stop.
		s.saver.stopVersion = s.requestSave()
	}
	return nil
}

// RunStateCopier stores the changes that Raft is slow to save, outside the event loop, until ctx ends.
func (s *Server) RunStateCopier(ctx context.Context, store CopyStore) {
	for s.saver.copySignal.WaitForNotification(ctx, nil) {
		var requestedVersion uint64
		s.loop.RunEvent(func() { requestedVersion = s.saver.version })
		if !wakeup.SleepFor(ctx, copyDelay) {
			return
		}
		var computeState func() *pb.DebugState
		s.loop.RunEvent(func() {
			if !s.isSaved(requestedVersion) {
				// A new version orders this state after the one that Raft is writing.
				s.scheduleSave()
				computeState = s.exportState()
			}
		})
		if computeState == nil {
			continue
		}
		if state := computeState(); store.StoreCopy(ctx, state) == nil {
			s.loop.PostEvent(eventloop.Control, func() {
				s.saver.savedVersion = max(s.saver.savedVersion, state.Version)
				s.HandleReservation(state.EpochLimit, time.Now())
				s.applySavedEdits()
			})
		}
	}
}
