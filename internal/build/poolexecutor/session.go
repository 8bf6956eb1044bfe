// Package poolexecutor runs the edges of a Ninja build, or the tests of a suite, as the threads of one build on the pool.
//
// The client stays in charge: ninjabuild or testsuite decides what runs, and threads.star only spawns what this package hands it.
// A command runs on its thread's node if it can. The client accepts its result if all that it used is the same on the user's machine,
// and installs what it wrote. Any other command runs on the client. journal/ninja-pool.md has the reasons.
package poolexecutor

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.starlark.net/starlark"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/client"
	"allstop/internal/client/clientagent"
	"allstop/internal/client/userfiles"
	"allstop/internal/exec/command"
	"allstop/internal/language/interpreter"
	"allstop/internal/language/ninja"
	"allstop/internal/store/artifact"
)

//go:embed threads.star
var programSource []byte

const (
	programFile = "threads.star"
	// stateDirectory is in the build directory.
	stateDirectory = ".allstop"
	// killTimeout bounds the wait for the pool to end an interrupted build. It ends a build whose client has gone in any case.
	killTimeout = 10 * time.Second
)

// ErrBuildEnded means that the build has ended on the pool before its work, as after `allstop kill`. Its status has the reason.
var ErrBuildEnded = errors.New("the build has ended on the pool")

// Config describes one invocation.
type Config struct {
	// OpenPool is called at most once, when there is work. The caller closes the client.
	OpenPool func(ctx context.Context) (*client.Client, error)
	// Options may be nil. A build with a debug session does not go on without its pool.
	Options *pb.BuildOptions
	// Labels selects the nodes.
	Labels map[string]string
	// Workspaces lists further directories of the project.
	Workspaces []string
	// Variables are set for all commands, and so reach the nodes.
	Variables map[string]string
	// Notices receives whole lines for the user. With Explains, those say where each command runs, and why.
	Notices  io.Writer
	Explains bool
	// OnSubmit may be nil. It gets the build before any thread starts, and its error ends the build.
	OnSubmit func(status *pb.BuildStatus, program *pb.Program) error
}

// session is one build on the pool, with this process as its client. It is safe for concurrent use between startBuild and endBuild.
type session struct {
	config Config
	// directory is the build directory.
	directory  string
	dispatcher *dispatcher
	capacity   *capacity
	clock      *buildClock

	pool, downloadPool *client.Client
	runner             *command.Runner
	agent              *clientagent.Agent
	files              *userfiles.Server
	writes             *writeTable
	downloader         *client.Downloader
	// While commands run, only abortBuild uses status.
	status *pb.BuildStatus
	id     ids.Build
	// background ends, and its goroutines are awaited, in endBuild.
	background       context.Context
	cancelBackground context.CancelFunc
	goroutines       sync.WaitGroup

	stagingCount atomic.Uint64
	abortion     sync.Once
}

// buildDescription is what a session submits.
type buildDescription struct {
	// roots are as in userfiles.Config, and outputs as for userfiles.Server.ExpectOutputs.
	roots, outputs []string
	// variables is the environment of a remote step that has none of its own.
	variables map[string]string
	// entryFunction is that of threads.star with which the threads start.
	entryFunction string
	// describeTargets adds the files of its table to workspace.
	describeTargets func(workspace *upload) (*pb.TargetTable, error)
}

func newSession(config Config, directory string) *session {
	return &session{
		config: config, directory: directory, dispatcher: newDispatcher(), clock: newBuildClock(),
		capacity: &capacity{labels: config.Labels, maxNodeCount: int(config.Options.GetMaxNodes())},
	}
}

func (s *session) getStatePath(name string) string {
	return path.Join(s.directory, stateDirectory, name)
}

func (s *session) resolvePath(name string) string { return ninja.ResolvePath(s.directory, name) }

// printNotice must not be called inside an effect.
func (s *session) printNotice(ctx context.Context, format string, arguments ...any) {
	// Only the end of ctx suppresses the line.
	_ = s.RunEffect(ctx, func() { fmt.Fprintln(s.config.Notices, safetext.EscapeLine(fmt.Sprintf(format, arguments...))) })
}

// RunEffect calls effect, and waits first while the build is stopped.
func (s *session) RunEffect(ctx context.Context, effect func()) error {
	return s.agent.RunEffect(ctx, effect)
}

// startBuild returns an error that wraps ninjabuild.ErrUnavailable if the work should go on without the pool.
func (s *session) startBuild(ctx context.Context, description buildDescription) error {
	runner, err := command.NewInPlaceRunner(command.FreezerAuto)
	if err != nil {
		return fmt.Errorf("%w: %w", ninjabuild.ErrUnavailable, err)
	}
	if s.pool, err = s.config.OpenPool(ctx); err != nil {
		runner.Close()
		return err
	}
	var submission *client.PreparedBuild
	var preparation errgroup.Group
	preparation.Go(func() (err error) {
		submission, err = s.prepareSubmission(description)
		return err
	})
	preparation.Go(func() error {
		s.openFiles(description)
		return s.createStagingDirectory()
	})
	err = s.capacity.measurePool(ctx, s.pool)
	if preparationErr := preparation.Wait(); preparationErr != nil {
		err = &client.ProgramError{Err: preparationErr}
	}
	if err == nil {
		err = s.submitBuild(ctx, submission, runner)
	}
	if s.runner = runner; err == nil {
		return nil
	}
	runner.Close()
	if status.Code(err) == codes.Unavailable && s.config.Options.GetDebugSession() == "" {
		err = fmt.Errorf("%w: %w", ninjabuild.ErrUnavailable, err)
	}
	return errors.Join(err, s.closeFiles())
}

func (s *session) prepareSubmission(description buildDescription) (*client.PreparedBuild, error) {
	program, err := interpreter.CompileProgram(programFile, func(string) ([]byte, error) { return programSource, nil })
	if err != nil {
		return nil, err
	}
	labels := map[string]string{}
	maps.Copy(labels, s.config.Labels)
	settings, err := json.Marshal(map[string]any{
		"directory": s.directory, "env": description.variables, "labels": labels, "entry_function": description.entryFunction,
	})
	if err != nil {
		return nil, err
	}
	workspace := &upload{}
	table, err := description.describeTargets(workspace)
	if err != nil {
		return nil, err
	}
	table.FormatVersion = targetTableVersion
	encodedTable, err := table.MarshalVT()
	if err != nil {
		return nil, err
	}
	program.Params = map[string]string{"settings": string(settings)}
	program.TargetMap = &pb.TargetMap{
		Directory: formatName(s.directory), EntryFunction: description.entryFunction, Table: workspace.addContent("targets", encodedTable),
	}
	submission := client.NewPreparedBuild(program, s.directory, workspace)
	submission.Options = cmp.Or(proto.CloneOf(s.config.Options), submission.Options)
	return submission, nil
}

func (s *session) openFiles(description buildDescription) {
	config := userfiles.Config{
		User: s.pool.GetIdentity().Name, Roots: description.roots, StatePath: s.getStatePath("files"),
		Upload: func(ctx context.Context, sources []artifact.Source) ([]*pb.ArtifactRef, error) {
			return s.pool.UploadInputs(ctx, s.id, sources)
		},
	}
	if directory, err := os.UserCacheDir(); err == nil {
		config.SharedStatePath = path.Join(directory, "allstop", "files")
	}
	s.files = userfiles.NewServer(config)
	s.files.ExpectOutputs(description.outputs)
	s.writes = &writeTable{files: s.files, paths: map[string]*pathWrites{}}
}

func (s *session) closeFiles() error { return errors.Join(s.files.Close(), s.removeStagingDirectory()) }

func (s *session) submitBuild(ctx context.Context, submission *client.PreparedBuild, runner *command.Runner) (err error) {
	// Uploads are urgent, and must not wait behind downloads in the buffers of a connection.
	if s.downloadPool, err = s.pool.Clone(); err != nil {
		return err
	}
	s.agent, err = clientagent.New(clientagent.Config{
		Pool: s.pool, Commands: runner.NewGroup(s.directory),
		HandleCall: s.dispatcher.handleCall, HandleThreadEnd: s.dispatcher.handleThreadEnd, HandleQuery: s.files.AnswerQuery,
	})
	if err != nil {
		return err
	}
	submission.Options.ClientKeyDigest = s.agent.GetKeyDigest()
	submission.Options.MaxNodes = cmp.Or(submission.Options.MaxNodes, uint32(s.capacity.getSize().nodeCount))
	if s.status, err = s.pool.SubmitBuild(ctx, submission); err != nil {
		s.agent.Close()
		return err
	}
	s.id = s.status.Build
	s.agent.JoinBuild(s.id)
	if s.config.OnSubmit != nil {
		if err := s.config.OnSubmit(s.status, submission.Program); err != nil {
			s.abortBuild(ctx)
			return err
		}
	}
	s.background, s.cancelBackground = context.WithCancel(context.WithoutCancel(ctx))
	s.downloader = s.downloadPool.NewDownloader(s.background, s.id)
	s.goroutines.Go(func() { s.capacity.monitorPool(s.background, s.pool) })
	s.goroutines.Go(func() { s.clock.monitorGate(s.background, s.agent) })
	return nil
}

// buildOutcome is how main ends: with failure unless that is empty, and otherwise with result. The threads that have failed make the
// build fail in any case, so that it keeps their cut.
type buildOutcome struct {
	result  map[string]int
	failure string
}

// endBuild follows a successful startBuild, once no task is in progress. It kills the build if outcome is nil.
func (s *session) endBuild(ctx context.Context, outcome *buildOutcome) error {
	s.cancelBackground()
	s.goroutines.Wait()
	s.downloadPool.Close()
	var cleanup errgroup.Group
	cleanup.Go(s.closeFiles)
	if outcome != nil && s.agent.Err() == nil {
		result := starlark.NewDict(len(outcome.result))
		for _, name := range slices.Backward(slices.Sorted(maps.Keys(outcome.result))) {
			_ = result.SetKey(starlark.String(name), starlark.MakeInt(outcome.result[name])) // A string is hashable.
		}
		s.dispatcher.endMain(result, outcome.failure)
		// All files are on the disk, so the loss of the pool changes nothing now.
		if status, err := s.pool.WatchBuild(ctx, &pb.WatchBuildRequest{Build: s.id, Follow: true}, nil); err == nil {
			s.status = status
		}
	}
	s.abortBuild(ctx)
	s.runner.Close()
	return cleanup.Wait()
}

// abortBuild kills the build unless it has ended or its pool is lost, and closes the agent. The threads and commands stay as they are until
// the pool has their cut. The local commands then get the signal that has ended ctx, as under Ninja.
func (s *session) abortBuild(ctx context.Context) {
	s.abortion.Do(func() {
		defer s.agent.Close()
		if s.status.End != nil || s.agent.Err() != nil {
			return
		}
		s.agent.SetEndSignal(ninjabuild.GetInterruptSignal(ctx))
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), killTimeout)
		defer cancel()
		if status, err := s.pool.KillBuild(ctx, s.id); err == nil {
			s.status = status
		}
	})
}

// getAgentError returns what the end of the agent means for a task. Its channel Done must have closed.
func (s *session) getAgentError() error {
	err := s.agent.Err()
	if err != nil && s.agent.WasIdle() {
		return &poolLossError{err}
	}
	return cmp.Or(err, ErrBuildEnded)
}

// poolLossError means that the client has been cut off from its build, and may finish the work alone.
type poolLossError struct{ error }

func (e *poolLossError) Unwrap() error { return e.error }
