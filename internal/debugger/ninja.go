package debugger

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"strings"

	"allstop/internal/client"
	"allstop/internal/ninjabuild"
	"allstop/internal/pb"
	"allstop/internal/poolexecutor"
)

// announcementWriter passes status lines and the output of commands to the user.
type announcementWriter struct{ announce func(text string) }

func (w *announcementWriter) Write(content []byte) (int, error) {
	w.announce(strings.TrimSuffix(string(content), "\n"))
	return len(content), nil
}

// submitNinjaBuild is submitProgram for a Ninja manifest. This process is the build's client until the build has ended. The returned
// replacement for handle holds back that end until Ninja's logs are written and the build directory is unlocked.
func (s *Session) submitNinjaBuild(ctx context.Context, submission client.Submission, handle func(Event), announce func(text string)) (func(Event), error) {
	pool, err := s.pool.Clone()
	if err != nil {
		return nil, err
	}
	pool.AnnounceWaits(announce)
	output := &announcementWriter{announce}
	options := ninjabuild.Options{
		Directory: filepath.Dir(submission.File), File: filepath.Base(submission.File), Targets: submission.Targets, FailureLimit: 1,
		Stdout: output, Stderr: output,
	}
	buildOptions := cmp.Or(submission.Options.CloneVT(), &pb.BuildOptions{})
	buildOptions.DebugSession = s.id
	// ctx bounds only the launch.
	buildCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	submitted, finished := make(chan struct{}), make(chan struct{})
	executor := poolexecutor.NewExecutor(options, poolexecutor.Config{
		OpenPool: func(context.Context) (*client.Client, error) { return pool, nil },
		Options:  buildOptions, IsLocalOnly: submission.IsPoolTemporary, CapturesConsole: true,
		OnSubmit: func(status *pb.BuildStatus, program *pb.Program) error {
			s.pool.SetCleanup(client.Cleanup{Build: status.Build})
			s.status, s.program, s.workspace = status, program.CloneVT(), program.TargetMap.Directory
			if err := loadTargets(ctx, s.pool, status.Build, s.program); err != nil {
				return err
			}
			close(submitted)
			return nil
		},
	})
	var buildErr error
	go func() {
		defer close(finished)
		defer pool.Close()
		defer cancel()
		_, buildErr = ninjabuild.RunBuild(buildCtx, options, executor)
	}()
	select {
	case <-submitted:
	case <-finished:
		return nil, cmp.Or(ctx.Err(), classifyLaunchError(buildErr))
	}
	s.clientFinished = finished
	return func(event Event) {
		if event.Kind == EventEnded {
			<-finished
			if _, isFailure := errors.AsType[*ninjabuild.FailureError](buildErr); buildErr != nil && !isFailure && !errors.Is(buildErr, poolexecutor.ErrBuildEnded) {
				handle(Event{Kind: EventNotice, Text: "ninja: build stopped: " + buildErr.Error()})
			}
		}
		handle(event)
	}, nil
}

// classifyLaunchError takes the outcome of an invocation that has submitted no build.
func classifyLaunchError(err error) error {
	_, isInputError := errors.AsType[*ninjabuild.InputError](err)
	_, isRegeneration := errors.AsType[*ninjabuild.RegenerationError](err)
	if err == nil || isInputError || isRegeneration {
		return &client.ProgramError{Err: cmp.Or(err, errors.New("no work to do, so there is no build to debug; remove an output to make its edge run"))}
	}
	return err
}
