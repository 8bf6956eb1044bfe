package debugserver

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/epoch"
	"allstop/internal/pb"
	"allstop/internal/snapshot"
)

var errBuildEnded = status.Error(codes.FailedPrecondition, "the build has ended")

// Pause returns once a stop is published. Without a session it holds the build until a resume.
func (s *Server) Pause(ctx context.Context, user string, request *pb.SessionRequest) (*pb.Snapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.WaitForTakeoverLocked(ctx); err != nil {
		return nil, err
	}
	s.log.Info("pause requested", "user", user)
	// Another user may resume the stop before this goroutine sees it, so the request is repeated.
	for !s.hasEndedLocked() {
		if request.Session != "" {
			if _, err := s.findSessionLocked(user, request.Session); err != nil {
				return nil, err
			}
		}
		s.machine.PauseBuild(user, time.Now())
		if request.Session == "" && s.machine.GetHolder() == "" {
			s.machine.HoldStop(user)
			s.saver.holdVersion = s.requestSaveLocked()
		}
		s.flushLocked()
		if err := s.waitForStopLocked(ctx); err != nil {
			return nil, err
		}
		if revision := s.machine.GetRevision(); revision != nil && (request.Session != "" || s.machine.GetHolder() != "") {
			return revision.Snapshot, nil
		}
	}
	return nil, errBuildEnded
}

// Resume ends the open epoch for the whole build, or for one thread that steps. Without a session, a
// request that names its epoch may be repeated: it succeeds, with no effect, once that epoch has been resumed.
func (s *Server) Resume(ctx context.Context, user string, request *pb.ResumeRequest) error {
	if kind := request.StepKind; request.StepThread != 0 && (kind < pb.StepKind_STEP_KIND_OVER || kind > pb.StepKind_STEP_KIND_OUT) {
		return status.Errorf(codes.InvalidArgument, "step kind %d is invalid: expected over, in or out", kind)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	endedEpoch := request.Epoch
	if request.Session == "" && request.StepThread == 0 && endedEpoch != 0 {
		if err := s.waitForStopLocked(ctx); err != nil {
			return err
		}
		if s.machine.IsRenumbered(endedEpoch) {
			endedEpoch = 0
		} else if s.machine.HasResumed(endedEpoch) {
			return nil
		}
	}
	revision, err := s.waitForRevisionLocked(ctx, endedEpoch)
	if err != nil {
		return err
	}
	action := "resumed the build"
	if request.StepThread != 0 {
		action, err = "stepped a thread", s.machine.StepThread(endedEpoch, request.StepThread, request.StepKind, time.Now())
	} else {
		err = s.machine.ResumeBuild(endedEpoch, time.Now())
	}
	if err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	s.flushLocked()
	s.log.Info("epoch ended", "user", user, "epoch", revision.Snapshot.Epoch, "step_thread", request.StepThread)
	notice := newNotice("%s %s, which ended epoch %d.", user, action, revision.Snapshot.Epoch)
	for id, session := range s.sessions {
		if id != request.Session {
			s.enqueueLocked(session, notice)
		}
	}
	if request.StepThread != 0 {
		// A successor turns a step into a stop, whether or not it was saved.
		return nil
	}
	// A successor would keep the build stopped unless the resume is saved, or overtaken by the next stop.
	version := s.requestSaveLocked()
	return s.waitUntilLocked(ctx, "a majority of the controllers to save the resume", func() bool { return s.isSavedLocked(version) || s.IsStoppedLocked() })
}

// GetSnapshot returns the published revision.
func (s *Server) GetSnapshot(ctx context.Context, _ string, _ *pb.BuildRequest) (*pb.Snapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	revision, err := s.waitForRevisionLocked(ctx, 0)
	if err != nil {
		return nil, err
	}
	return revision.Snapshot, nil
}

// Refresh admits the nodes that confirmed late, and returns the resulting revision.
func (s *Server) Refresh(ctx context.Context, _ string, _ *pb.BuildRequest) (*pb.Snapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, err := s.waitForRevisionLocked(ctx, 0); err != nil {
		return nil, err
	}
	s.machine.RefreshStop()
	s.flushLocked()
	return s.machine.GetRevision().Snapshot, nil
}

// waitForRevisionLocked returns the published revision, which must be of expectedEpoch unless that is 0.
func (s *Server) waitForRevisionLocked(ctx context.Context, expectedEpoch uint64) (*snapshot.Revision, error) {
	if err := s.waitForStopLocked(ctx); err != nil {
		return nil, err
	}
	if s.hasEndedLocked() {
		return nil, errBuildEnded
	}
	if err := s.machine.CheckEpoch(expectedEpoch); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	return s.machine.GetRevision(), nil
}

func (s *Server) hasEndedLocked() bool { return s.machine.GetPhase() == epoch.PhaseEnded }
