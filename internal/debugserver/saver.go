package debugserver

import (
	"context"
	"fmt"
	"maps"
	"time"

	"allstop/internal/pb"
	"allstop/internal/wakeup"
)

const (
	stateFormatVersion = 1
	// saveDelay keeps a write that no request waits for away from the stop that caused it, and merges such writes.
	saveDelay = 20 * time.Millisecond
)

// saver tracks which changes of the debug state Raft holds. One write at a time covers all earlier changes.
type saver struct {
	version      uint64
	savedVersion uint64
	// holdVersion is the version that records the present hold.
	holdVersion uint64
	epochLimit  uint64
	// wake starts a write. delay is the pending timer that signals it.
	wake  wakeup.Signal
	delay *time.Timer
}

func (s *saver) requestUrgentSave() { s.wake.NotifyReceiver() }

// loadState returns the saved state, or that of a new build.
func loadState(record *pb.BuildRecord) (*pb.DebugState, error) {
	state := &pb.DebugState{}
	if len(record.DebugState) > 0 {
		if err := state.UnmarshalVT(record.DebugState); err != nil {
			return nil, fmt.Errorf("the build's debug state is corrupt: %w", err)
		}
		if state.FormatVersion != stateFormatVersion || state.Epoch == nil {
			return nil, fmt.Errorf("the build's debug state has format version %d, but this controller reads version %d", state.FormatVersion, stateFormatVersion)
		}
		return state, nil
	}
	if id := record.Options.GetDebugSession(); id != "" {
		state.Sessions = []*pb.DebugSession{{Id: id, User: record.Owner}}
		state.Epoch = &pb.EpochState{}
	} else {
		state.Epoch = &pb.EpochState{Started: true, ClockUnixNs: record.SubmitTimeUnixMs * int64(time.Millisecond)}
	}
	return state, nil
}

// markChangedLocked has the state saved soon.
func (s *Server) markChangedLocked() {
	s.saver.version++
	if s.saver.delay == nil {
		s.saver.delay = time.AfterFunc(saveDelay, s.saver.requestUrgentSave)
	}
}

// requestSaveLocked has the state saved now, and returns the version to wait for.
func (s *Server) requestSaveLocked() uint64 {
	s.saver.version++
	s.saver.requestUrgentSave()
	return s.saver.version
}

// isSavedLocked is also true once the build is ending, when no successor will need the state.
func (s *Server) isSavedLocked(version uint64) bool {
	return s.saver.savedVersion >= version || s.hasEndedLocked()
}

// runSaver returns when ctx ends or Raft refuses a write.
func (s *Server) runSaver(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.saver.wake:
		}
		if err := s.writeState(ctx); err != nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if !s.hasEndedLocked() {
				s.closeLocked()
			}
			return
		}
	}
}

func (s *Server) writeState(ctx context.Context) error {
	s.mutex.Lock()
	if s.saver.delay != nil {
		s.saver.delay.Stop()
		s.saver.delay = nil
	}
	version, epochLimit := s.saver.version, s.machine.GetRequiredEpochLimit()
	if s.closeError != nil || s.hasEndedLocked() || version == s.saver.savedVersion && epochLimit <= s.saver.epochLimit {
		s.mutex.Unlock()
		return nil
	}
	s.saver.epochLimit = max(s.saver.epochLimit, epochLimit)
	state, computeEpochState := s.exportSessionsLocked(), s.machine.ExportState()
	if s.output.closed {
		state.PublishedLineCounts = maps.Clone(s.output.publishedLineCounts)
	}
	s.mutex.Unlock()

	state.FormatVersion, state.Epoch = stateFormatVersion, computeEpochState()
	encoded, err := state.MarshalVT()
	if err != nil {
		return err
	}
	if _, err := s.host.UpdateBuild(ctx, &pb.BuildUpdate{EpochLimit: epochLimit, DebugState: encoded}); err != nil {
		return err
	}
	s.applyEvent(func(now time.Time) {
		s.saver.savedVersion = version
		s.machine.HandleReservation(epochLimit, now)
		s.signalChangeLocked()
	})
	return nil
}
