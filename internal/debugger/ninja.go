package debugger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"allstop/internal/artifact"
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
	return round, addTargetFiles(ctx, s.pool, s.GetBuild(), s.program)
}

// addTargetFiles downloads the Ninja files of program, if it has any, and adds them to its modules.
func addTargetFiles(ctx context.Context, caller Caller, build uint64, program *pb.Program) error {
	const concurrentDownloadCount = 16
	files := program.GetTargetMap().GetFiles()
	if len(files) == 0 || program.Modules[len(program.Modules)-1].IsTargetFile {
		return nil
	}
	directory, err := os.MkdirTemp("", "allstop-targets-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentDownloadCount)
	for index, file := range files {
		module, copyPath := &pb.Module{Path: file.Path, IsTargetFile: true}, filepath.Join(directory, strconv.Itoa(index))
		program.Modules = append(program.Modules, module)
		group.Go(func() error {
			err := caller.CallBuild(ctx, build, func(ctx context.Context, connection grpc.ClientConnInterface) error {
				return artifact.DownloadFile(ctx, connection, file.Artifact, copyPath)
			})
			if err == nil {
				module.Source, err = os.ReadFile(copyPath)
			}
			return err
		})
	}
	return group.Wait()
}

// GetMainFile returns the file that the user submitted.
func GetMainFile(program *pb.Program) string {
	return cmp.Or(getElement(program.GetTargetMap().GetFiles(), 0).GetPath(), program.MainFile)
}

// FindTarget returns the statement of the output or rule called name, if program runs a Ninja manifest.
func FindTarget(program *pb.Program, name string) (location Frame, found bool) {
	targets := program.GetTargetMap().GetTargets()
	for index, function := range program.Functions[max(len(program.Functions)-len(targets), 0):] {
		if function.Name == name || slices.Contains(targets[index].OtherOutputs, name) {
			return Frame{Function: name, File: function.File, Line: function.Line}, true
		}
	}
	for _, rule := range program.GetTargetMap().GetRules() {
		if rule.Name == name {
			return Frame{Function: name, File: rule.File, Line: rule.Line}, true
		}
	}
	return Frame{}, false
}
