package debugserver

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/control/eventloop"
)

const (
	stateFormatVersion = 1
	// saveDelay keeps a write that no request waits for away from the stop that caused it, and merges such writes.
	saveDelay = 20 * time.Millisecond
)

// saver tracks which changes of the debug state a successor would find. One write at a time covers all earlier changes.
type saver struct {
	// Raft holds committedVersion, and either Raft or a CopyStore holds savedVersion.
	version, savedVersion, committedVersion uint64
	// stopVersion is the version that must be saved before a client may see the stop: the one that records its holder,
	// or its latest revision after the first. A successor could otherwise resume the stop, or return to an earlier revision.
	stopVersion uint64
	// epochLimit is the highest epoch that has been reserved, or that the next save reserves.
	epochLimit ids.Epoch
	// wake starts a write. HandleTimeout signals it at dueTime, unless that is zero.
	wake    wakeup.Signal
	dueTime time.Time
	// copySignal wakes RunStateCopier.
	copySignal wakeup.Signal
}

// loadState returns the saved state, or that of a new build.
func loadState(record *pb.BuildRecord) (*pb.DebugState, error) {
	state := &pb.DebugState{}
	if len(record.DebugState) > 0 {
		if err := proto.Unmarshal(record.DebugState, state); err != nil {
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

// scheduleSave has the state saved within saveDelay.
func (s *Server) scheduleSave() {
	s.saver.version++
	s.saver.dueTime = chooseEarlier(s.saver.dueTime, time.Now().Add(saveDelay))
}

// requestSave has the state saved now, and returns the version to wait for.
func (s *Server) requestSave() uint64 {
	s.saver.version++
	s.saver.wake.NotifyReceiver()
	s.saver.copySignal.NotifyReceiver()
	return s.saver.version
}

// isSaved is also true once the build is ending, when no successor will need the state.
func (s *Server) isSaved(version uint64) bool {
	return s.saver.savedVersion >= version || s.hasEnded()
}

// RunStateSaver saves the debug state with updateBuild, outside the event loop, until ctx ends or a write fails.
func (s *Server) RunStateSaver(ctx context.Context, updateBuild func(context.Context, *pb.BuildUpdate) error) error {
	for s.saver.wake.WaitForNotification(ctx, nil) {
		var version uint64
		var epochLimit ids.Epoch
		var computeState func() *pb.DebugState
		s.loop.RunEvent(func() {
			version, epochLimit, s.saver.dueTime = s.saver.version, s.saver.epochLimit, time.Time{}
			if !s.hasEnded() && version > s.saver.committedVersion {
				computeState = s.exportState()
			}
		})
		if computeState == nil || ctx.Err() != nil {
			continue
		}
		encoded, _ := proto.Marshal(computeState()) // It fails only for required fields and validated strings, and no schema has either.
		if err := updateBuild(ctx, &pb.BuildUpdate{EpochLimit: epochLimit, DebugState: encoded}); err != nil {
			return err
		}
		s.loop.PostEvent(eventloop.Control, func() {
			s.saver.committedVersion, s.saver.savedVersion = version, max(s.saver.savedVersion, version)
			s.HandleReservation(epochLimit, time.Now())
			s.applySavedEdits()
		})
	}
	return nil
}

// exportState returns a function that computes the present state outside the event loop.
func (s *Server) exportState() func() *pb.DebugState {
	state, computeEpochState := s.exportSessions(), s.ExportState()
	state.Term, state.Version, state.LogpointSize = s.config.Record.Term, s.saver.version, s.output.logpointSize
	state.EpochLimit = s.saver.epochLimit
	state.PublishedLineCounts = s.output.exportLineCounts()
	return func() *pb.DebugState {
		state.FormatVersion, state.Epoch = stateFormatVersion, computeEpochState()
		return state
	}
}
