package debugserver

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
)

// Pause returns once a stop is published. Without a session it holds the build until a resume.
func (s *Server) Pause(ctx context.Context, user string, request *pb.SessionRequest) (shown *pb.Snapshot, err error) {
	s.log.Info("pause requested", "user", user)
	pauseBuild := func() error {
		if s.hasEnded() {
			return errBuildEnded
		}
		if _, err := s.findSession(user, request.Session); err != nil && request.Session != "" {
			return err
		}
		s.PauseBuild(user, time.Now())
		if request.Session == "" && s.GetHolder() == "" {
			s.HoldStop(user)
			s.saver.stopVersion = s.requestSave()
		}
		return nil
	}
	for err = s.runAfterTakeover(ctx, pauseBuild); err == nil && shown == nil; {
		err = s.runAfterStopping(ctx, func() error {
			if !s.IsStopped() || request.Session == "" && s.GetHolder() == "" {
				return pauseBuild() // Another user has resumed the stop.
			}
			shown = s.GetRevision().Snapshot
			return nil
		})
	}
	return shown, err
}

// Resume ends the open epoch for the whole build, or for one thread that steps. Without a session, a
// request that names its epoch may be repeated: it succeeds, with no effect, once that epoch has been resumed.
func (s *Server) Resume(ctx context.Context, user string, request *pb.ResumeRequest) error {
	if kind := request.StepKind; request.StepThread != 0 && (kind < pb.StepKind_STEP_KIND_OVER || kind > pb.StepKind_STEP_KIND_OUT) {
		return status.Errorf(codes.InvalidArgument, "step kind %d is invalid: expected over, in or out", kind)
	}
	var version uint64
	runWhenReady := s.runAfterStopping
	if request.StepThread != 0 {
		runWhenReady = s.runAfterHandovers
	}
	err := runWhenReady(ctx, func() error {
		isRepeatable := request.Session == "" && request.StepThread == 0 && request.Epoch != 0
		switch {
		case isRepeatable && s.IsRenumbered(request.Epoch):
		case isRepeatable && s.HasResumed(request.Epoch):
			return nil
		default:
			if err := s.requireStop(request.Epoch); err != nil {
				return err
			}
		}
		endedEpoch, action := s.GetRevision().Snapshot.Epoch, "stepped a thread"
		if request.StepThread == 0 {
			s.ResumeBuild(time.Now())
			action, version = "resumed the build", s.requestSave()
		} else if err := s.StepThread(ids.Thread(request.StepThread), request.StepKind, request.NativeStep, time.Now()); err != nil {
			return status.Error(codes.FailedPrecondition, err.Error())
		}
		s.log.Info("epoch ended", "user", user, "epoch", endedEpoch, "step_thread", request.StepThread)
		for id, session := range s.sessions {
			if id != request.Session {
				session.resumeNotice = newNotice("%s %s, which ended epoch %d.", user, action, endedEpoch)
			}
		}
		return nil
	})
	if err != nil || version == 0 {
		// A step needs no save: a successor turns it into a stop in any case.
		return err
	}
	// A successor would keep the build stopped unless the resume is saved, or overtaken by the next stop.
	return s.runWhen(ctx, "a majority of the controllers to save the resume", func() bool { return s.isSaved(version) || s.IsStopped() }, doNothing)
}

// GetSnapshot returns the published revision.
func (s *Server) GetSnapshot(ctx context.Context) (shown *pb.Snapshot, err error) {
	err = s.runInStop(ctx, 0, func(revision *snapshot.Revision) error {
		shown = revision.Snapshot
		return nil
	})
	return shown, err
}

// Refresh admits the nodes that confirmed late, and returns the resulting revision.
func (s *Server) Refresh(ctx context.Context) (*pb.Snapshot, error) {
	if err := s.runInStop(ctx, 0, func(*snapshot.Revision) error { s.RefreshStop(); return nil }); err != nil {
		return nil, err
	}
	return s.GetSnapshot(ctx)
}
