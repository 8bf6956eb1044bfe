package debugger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"allstop/internal/client"
	"allstop/internal/ninjabuild"
	"allstop/internal/pb"
)

// announcementWriter passes the output of local commands to the user.
type announcementWriter struct{ announce func(text string) }

func (w *announcementWriter) Write(content []byte) (int, error) {
	w.announce(strings.TrimSuffix(string(content), "\n"))
	return len(content), nil
}

// submitNinjaBuild is submitProgram for a Ninja manifest. It returns a replacement for handle that holds back the end of the
// build until the outputs are written.
func (s *Session) submitNinjaBuild(ctx context.Context, submission client.Submission, handle func(Event), announce func(text string)) (func(Event), error) {
	output := &announcementWriter{announce}
	driver, err := ninjabuild.NewDriver(ninjabuild.Options{
		Directory: filepath.Dir(submission.File), File: filepath.Base(submission.File), Targets: submission.Targets, FailureLimit: 1,
		Announce: announce, Stdout: output, Stderr: output,
	})
	if err != nil {
		return nil, err
	}
	round, err := s.submitRound(ctx, driver, submission.Options)
	if err != nil {
		return nil, errors.Join(err, driver.Close())
	}
	notices := make(chan string, 1)
	go func() {
		defer close(notices)
		// ctx bounds only the launch. Closing the pool ends the downloads.
		isComplete, err := round.WriteOutputs(context.WithoutCancel(ctx), s.pool)
		if err := cmp.Or(err, driver.Close()); err != nil {
			notices <- "The outputs are incomplete: " + err.Error()
		} else if !isComplete || round.NextLocalEdge != "" {
			notices <- "Some edges were not part of this build. `allstop ninja` runs them."
		}
	}()
	return func(event Event) {
		if event.Kind == EventEnded {
			for text := range notices {
				handle(Event{Kind: EventNotice, Text: text})
			}
		}
		handle(event)
	}, nil
}

func (s *Session) submitRound(ctx context.Context, driver *ninjabuild.Driver, options *pb.BuildOptions) (*ninjabuild.Round, error) {
	if err := driver.CheckHostFiles(ctx, s.pool); err != nil {
		return nil, err
	}
	round, err := driver.PrepareRound(ctx)
	if failures := driver.ListFailures(); len(failures) > 0 {
		return nil, &client.ProgramError{Err: fmt.Errorf("cannot build %s", strings.Join(failures, ", "))}
	} else if round == nil {
		return nil, cmp.Or[error](err, &client.ProgramError{Err: errors.New("no work to do, so there is no build to debug; remove an output to make its edge run")})
	}
	round.Build.Options = cmp.Or(options.CloneVT(), round.Build.Options)
	round.Build.Options.DebugSession = s.id
	if s.status, err = round.SubmitBuild(ctx, s.pool); err != nil {
		return nil, err
	}
	s.program, s.workspace = round.Build.Program, round.Build.Workspace
	return round, loadTargets(ctx, s.pool, s.GetBuild(), s.program)
}
