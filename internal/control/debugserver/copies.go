package debugserver

import (
	"cmp"
	"context"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/control/eventloop"
)

// Raft commits nothing during an election, which takes about a second. A change that it has not saved within copyDelay
// therefore also goes to the memory of a majority of the controllers, which needs no leader, and then counts as saved.
// A successor takes the newer of the two states. journal/debug-state-copies.md has the alternatives.

// copyDelay is above the time of a commit, so that a healthy pool confirms only what is on its disks.
const copyDelay = 25 * time.Millisecond

// CopyStore is the memory of the controllers, for one term of one build. Both methods return once a majority has answered, or ctx has ended.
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

// RecoverState continues from a predecessor's copy, if Raft lacks that. It must return before the event loop starts.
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
	// This also starts the timeouts of the takeover again.
	if s.restoreState(state); isCopy {
		// A minority may be alone in having the copy, so the next successor might not find it.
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
			s.loop.PostEvent(eventloop.Control, func() { s.saver.savedVersion = max(s.saver.savedVersion, state.Version) })
		}
	}
}
