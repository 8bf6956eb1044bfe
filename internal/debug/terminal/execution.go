package terminal

import (
	"context"
	"errors"
	"fmt"

	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
)

func (s *shell) getBuildID() string { return client.FormatBuildID(s.session.GetBuild()) }

func (s *shell) requireLiveBuild() error {
	if s.endStatus != nil {
		return fmt.Errorf("build %s has ended", s.getBuildID())
	}
	return nil
}

// requireStop fails unless the build is stopped. It first runs a build that has not started to its entry.
func (s *shell) requireStop(ctx context.Context) error {
	if !s.isStarted && s.endStatus == nil {
		if err := s.startBuild(ctx, true); err != nil {
			return err
		}
	}
	if err := s.requireLiveBuild(); err != nil || s.stop != nil {
		return err
	}
	return errors.New("the build is running; `interrupt` pauses it")
}

func (s *shell) runBuild(ctx context.Context, _ string) error   { return s.startBuild(ctx, false) }
func (s *shell) runToEntry(ctx context.Context, _ string) error { return s.startBuild(ctx, true) }

func (s *shell) startBuild(ctx context.Context, stopOnEntry bool) error {
	if s.endStatus != nil && s.session.IsLaunched() {
		if err := s.openSession(ctx); err != nil {
			return err
		}
	}
	if err := s.requireLiveBuild(); err != nil {
		return err
	}
	if s.isStarted {
		return errors.New("the build has started already; `continue` resumes it, and `kill` followed by `run` starts it again from the present files")
	}
	if stopOnEntry {
		breakpoints := s.selectBreakpoints(s.breakpoints)
		breakpoints.StopOnEntry = true
		if err := s.session.SetBreakpoints(ctx, breakpoints); err != nil {
			return err
		}
	}
	s.printf("Starting build %s.\n", s.getBuildID())
	if err := s.session.StartBuild(ctx); err != nil {
		return err
	}
	s.isStarted = true
	return s.waitForStop(ctx)
}

func (s *shell) continueBuild(ctx context.Context, _ string) error {
	if err := s.requireLiveBuild(); err != nil {
		return err
	}
	if !s.isStarted {
		return s.startBuild(ctx, false)
	}
	if s.stop != nil {
		if err := s.session.ContinueThread(client.WithBriefOutageTimeout(ctx), s.stop, s.thread); err != nil {
			return err
		}
	}
	s.stop = nil
	s.printf("Continuing.\n")
	return s.waitForStop(ctx)
}

func newStepCommand(kind pb.StepKind) func(*shell, context.Context, string) error {
	return func(s *shell, ctx context.Context, countText string) error {
		return s.repeatMove(ctx, countText, func(ctx context.Context, thread uint32) error {
			step := func(ctx context.Context) error {
				return s.session.StepFrame(ctx, s.stop, thread, s.newSelector(debugger.ScopeLocals).Native, kind)
			}
			if s.stop.IsInPast(thread) {
				return s.runInterruptibly(ctx, step)
			}
			return step(client.WithBriefOutageTimeout(ctx))
		})
	}
}

// threadMove asks the session to step thread, or to move through the past. A stop follows as an event.
type threadMove func(ctx context.Context, thread uint32) error

// repeatMove ends early at any stop that needs the user's attention.
func (s *shell) repeatMove(ctx context.Context, countText string, move threadMove) error {
	count, err := parseCount(countText)
	if err != nil {
		return err
	}
	if !s.isStarted {
		return s.requireStop(ctx)
	}
	for range count {
		if err := s.moveThread(ctx, move); err != nil || s.stop == nil {
			return err
		}
		if hit := s.stop.GetPrimaryHit(); hit.GetReason() != pb.HitReason_HIT_REASON_STEP || hit.Text != "" {
			break
		}
	}
	return nil
}

func (s *shell) moveThread(ctx context.Context, move threadMove) error {
	if err := s.requireStop(ctx); err != nil {
		return err
	}
	thread, err := s.getSelectedThread()
	if err != nil {
		return err
	}
	if err := move(ctx, thread.ID); err != nil {
		return err
	}
	s.stop = nil
	return s.waitForStop(ctx)
}

func (s *shell) pauseBuild(ctx context.Context, _ string) error {
	if !s.isStarted || s.endStatus != nil {
		return s.requireStop(ctx)
	}
	if err := s.session.PauseBuild(client.WithBriefOutageTimeout(ctx)); err != nil {
		return err
	}
	return s.applyEventsUntilStop(ctx, false)
}

// waitForStop applies events until the build has stopped or ended. Ctrl-C pauses the build.
func (s *shell) waitForStop(ctx context.Context) error {
	return s.applyEventsUntilStop(ctx, s.skipsPropagatedFailures)
}

func (s *shell) applyEventsUntilStop(ctx context.Context, skipsPropagatedFailures bool) error {
	for s.stop == nil && s.endStatus == nil && s.connectionErr == nil {
		select {
		case event := <-s.events:
			// A stop from which the resume is refused is shown like any other.
			isSkipped := skipsPropagatedFailures && event.Kind == debugger.EventStopped && !event.IsReplayed &&
				event.Stop.HasOnlyPropagatedFailures() && s.session.ResumeBuild(ctx, event.Stop) == nil
			if !isSkipped {
				s.handleEvent(ctx, event)
			}
		case <-s.options.Interrupts:
			// The pause may coincide with a stop that would be skipped.
			skipsPropagatedFailures = false
			s.printf("\n")
			if err := s.session.PauseBuild(client.WithBriefOutageTimeout(ctx)); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (s *shell) restartThread(ctx context.Context, threadText string) (err error) {
	thread := s.thread
	if threadText != "" {
		if thread, err = debugger.ParseThreadID(threadText); err != nil {
			return err
		}
	}
	if err := s.session.RestartThread(ctx, thread); err != nil {
		return err
	}
	s.printf("Thread %s restarts from its checkpoint at the next continue.\n", s.stop.FormatThread(thread))
	return nil
}

func (s *shell) refreshStop(ctx context.Context, _ string) error {
	// The answer, unlike the session's event, is certain to precede the next command.
	stop, err := s.session.RefreshStop(ctx)
	if err == nil && !s.adoptRevision(stop) {
		s.printf("No thread has confirmed the stop late.\n")
	}
	return err
}

func (s *shell) killBuild(ctx context.Context, _ string) error {
	if err := s.requireLiveBuild(); err != nil {
		return err
	}
	if _, err := s.session.RequestKill(ctx); err != nil {
		return err
	}
	for s.endStatus == nil && s.connectionErr == nil {
		s.stop = nil
		if err := s.waitForStop(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *shell) detachSession(ctx context.Context, mode string) error {
	if mode != "" && mode != "stopped" {
		return fmt.Errorf("invalid argument %q, expected `detach` or `detach stopped`", mode)
	}
	if err := s.requireLiveBuild(); err != nil {
		return err
	}
	if s.options.IsClusterTemporary {
		return errors.New("cannot detach: the temporary cluster ends with this debugger; use --config for a lasting one")
	}
	// Detach closes the session even if it fails.
	s.isDetached, s.isQuitting = true, true
	if err := s.session.DetachFromBuild(ctx, mode == "stopped"); err != nil {
		return err
	}
	s.printf("Detached from build %s.\n", s.getBuildID())
	return nil
}
