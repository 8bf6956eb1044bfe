package debugger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/build/poolsession"
	"allstop/internal/build/remotecompile"
	"allstop/internal/build/remotesuite"
	"allstop/internal/build/testsuite"
	"allstop/internal/client"
)

// IsClientBuild reports whether the launch of file starts a client for its build: file is a Ninja manifest, or a build
// directory whose tests are to run.
func IsClientBuild(file string) bool {
	info, err := os.Stat(file)
	return ninjabuild.IsManifest(file) || err == nil && info.IsDir()
}

// ValidateSubmission fails if submission has a field that does not apply to its kind of File.
func ValidateSubmission(submission client.Submission) error {
	isClientBuild := IsClientBuild(submission.File)
	switch {
	case !submission.Tests.IsZero() && (!isClientBuild || ninjabuild.IsManifest(submission.File)):
		return &client.ProgramError{Err: fmt.Errorf("repeat and the filters for tests need a build directory, which %s is not", submission.File)}
	case len(submission.Env) > 0 && !isClientBuild:
		return &client.ProgramError{Err: fmt.Errorf("env needs a Ninja manifest or a build directory, which %s is not", submission.File)}
	}
	return nil
}

// submitClientBuild is submitProgram if IsClientBuild holds. The returned replacement for handle holds back the end of the build until
// the client has written its logs and unlocked the build directory.
func (s *Session) submitClientBuild(ctx context.Context, submission client.Submission, handle func(Event), announce func(text string)) (func(Event), error) {
	submission.Options = cmp.Or(proto.CloneOf(submission.Options), &pb.BuildOptions{})
	submission.Options.DebugSession = s.id
	process, err := startClientProcess(clientRequest{s.pool.GetConfig(), submission})
	if err != nil {
		return nil, err
	}
	// ctx bounds only the launch.
	defer context.AfterFunc(ctx, process.interruptClient)()
	submitted := make(chan struct{})
	go process.readEvents(announce, func(status *pb.BuildStatus, program *pb.Program) error {
		s.pool.SetCleanup(client.Cleanup{Build: status.Build})
		s.status, s.program, s.workspace = status, program, program.TargetMap.Directory
		if err := loadTargets(ctx, s.pool, status.Build, s.program); err != nil {
			return err
		}
		close(submitted)
		return nil
	})
	select {
	case <-submitted:
	case <-process.finished:
		errNoWork := errors.New("no work to do, so there is no build to debug; remove an output to make its edge run")
		return nil, cmp.Or[error](ctx.Err(), process.err, &client.ProgramError{Err: errNoWork})
	}
	s.clientProcess = process
	return func(event Event) {
		if event.Kind == EventEnded {
			if <-process.finished; process.err != nil && !errors.Is(process.err, poolsession.ErrBuildEnded) {
				handle(Event{Kind: EventNotice, Text: "The client has stopped the build: " + process.err.Error()})
			}
		}
		handle(event)
	}, nil
}

// runClientBuild is the work of the client process. notices and onSubmit are as in poolsession.Config.
func runClientBuild(ctx context.Context, pool *client.Client, submission client.Submission, notices io.Writer, onSubmit func(*pb.BuildStatus, *pb.Program) error) error {
	config := poolsession.Config{
		OpenPool: func(context.Context) (*client.Client, error) { return pool, nil }, Options: submission.Options, Notices: notices, OnSubmit: onSubmit,
		Variables: submission.Env,
	}
	if submission.Workspace != "" {
		config.Workspaces = []string{submission.Workspace}
	}
	if ninjabuild.IsManifest(submission.File) {
		return runNinja(ctx, submission, config)
	}
	return runTests(ctx, submission, config)
}

// runNinja returns nil if edges have failed, which the build reports itself.
func runNinja(ctx context.Context, submission client.Submission, config poolsession.Config) error {
	options := ninjabuild.Options{
		Directory: filepath.Dir(submission.File), File: filepath.Base(submission.File), Targets: submission.Targets, FailureLimit: 1,
		Stdout: config.Notices, Stderr: config.Notices, Env: submission.Env,
	}
	exclusions := remotecompile.TrackExclusions(&options, config.Workspaces)
	defer exclusions.Close()
	_, err := ninjabuild.RunBuild(ctx, options, remotecompile.NewExecutor(options, remotecompile.Config{
		Config: config, IsLocalOnly: submission.IsPoolTemporary, CapturesConsole: true, Exclusions: exclusions,
	}))
	_, isInputError := errors.AsType[*ninjabuild.InputError](err)
	if _, isRegeneration := errors.AsType[*ninjabuild.RegenerationError](err); isInputError || isRegeneration {
		return &client.ProgramError{Err: err}
	} else if _, isFailure := errors.AsType[*ninjabuild.FailureError](err); isFailure {
		return nil
	}
	return err
}

// runTests is runNinja for the tests whose names match one of submission.Targets, or for all.
func runTests(ctx context.Context, submission client.Submission, config poolsession.Config) error {
	for name, value := range submission.Env {
		if err := os.Setenv(name, value); err != nil {
			return &client.ProgramError{Err: fmt.Errorf("env %q: %w", name, err)}
		}
	}
	submission.Tests.Pattern = cmp.Or(submission.Tests.Pattern, strings.Join(submission.Targets, "|"))
	suite, err := remotesuite.LoadSuite(ctx, testsuite.Selection{Directory: submission.File, TestSelection: submission.Tests}, config.Workspaces)
	if err != nil {
		return &client.ProgramError{Err: err}
	}
	defer suite.Close()
	startTime, resultCount := time.Now(), 0
	results, err := testsuite.RunSuite(ctx, suite, remotesuite.NewExecutor(config), testsuite.Options{HandleResult: func(result *testsuite.Result) {
		resultCount++
		_, _ = io.WriteString(config.Notices, testsuite.FormatResult(result, resultCount, len(suite.Tests)))
	}})
	if _, isFailure := errors.AsType[*testsuite.FailureError](err); err != nil && !isFailure {
		return err
	}
	_, err = io.WriteString(config.Notices, suite.SummarizeResults(results).FormatText(time.Since(startTime)))
	return err
}
