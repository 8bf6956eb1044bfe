// Package poolsession runs the edges of a Ninja build, or the tests of a suite, as the threads of one build on the pool.
//
// The client stays in charge: ninjabuild or testsuite decides what runs, and threads.star only spawns what this package hands it.
// A command runs on its thread's node if it can. The client accepts its result if all that it used is the same on the user's machine,
// and outputdownload installs what it wrote. Any other command runs on the client. journal/ninja-pool.md has the reasons.
package poolsession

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
	"allstop/internal/build/outputdownload"
	"allstop/internal/build/sourcecheck"
	"allstop/internal/client"
	"allstop/internal/client/clientagent"
	"allstop/internal/client/exclusion"
	"allstop/internal/client/userfiles"
	"allstop/internal/exec/command"
	"allstop/internal/exec/userfilecache"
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
	// killTimeout bounds the wait for the pool to end an interrupted build. The watchdog repeats a kill that has failed.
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

// Session is one build on the pool, with this process as its client. It is safe for concurrent use between StartBuild and EndBuild.
type Session struct {
	Config Config
	// Directory is the build directory.
	Directory  string
	dispatcher *dispatcher
	Capacity   *Capacity
	Clock      *BuildClock

	pool, downloadPool *client.Client
	runner             *command.Runner
	agent              *clientagent.Agent
	exclusions         *exclusion.Tracker
	Files              *userfiles.Server
	Writes             *outputdownload.WriteTable
	Staging            *outputdownload.StagingArea
	downloader         *client.Downloader
	// While commands run, only abortBuild uses Status.
	Status *pb.BuildStatus
	id     ids.Build
	// Background ends, and its goroutines are awaited, in EndBuild.
	Background       context.Context
	cancelBackground context.CancelFunc
	Goroutines       sync.WaitGroup

	// canLeave is clientagent.Config.CanLeave.
	canLeave    atomic.Bool
	abortion    sync.Once
	withheldLog withheldLog
}

// BuildDescription is what a session submits.
type BuildDescription struct {
	// Roots are as in userfiles.Config, and Outputs as for userfiles.Server.ExpectOutputs.
	Roots, Outputs []string
	// Exclusions is as in userfiles.Config.
	Exclusions *exclusion.Tracker
	// Manifest and Workspace are as in sourcecheck.Config.
	Manifest, Workspace string
	// Variables is the environment of a remote step that has none of its own.
	Variables map[string]string
	// EntryFunction is that of threads.star with which the threads start.
	EntryFunction string
	// CanFinishAlone is set if the tasks handle a *PoolLossError.
	CanFinishAlone bool
	// AnswerTestQuery is nil unless the build runs tests.
	AnswerTestQuery func(*pb.TestQuery) *pb.TestAnswer
	// DescribeTargets adds the files of its table to workspace.
	DescribeTargets func(workspace *Upload) (*pb.TargetTable, error)
}

// New returns a session for the build directory at directory. StartBuild connects it.
func New(config Config, directory string) *Session {
	return &Session{
		Config: config, Directory: directory, dispatcher: newDispatcher(), Clock: newBuildClock(),
		Capacity: &Capacity{labels: config.Labels, maxNodeCount: int(config.Options.GetMaxNodes())},
	}
}

func (s *Session) getStatePath(name string) string {
	return path.Join(s.Directory, stateDirectory, name)
}

// ResolvePath returns the absolute path of name, which may be relative to the build directory.
func (s *Session) ResolvePath(name string) string { return ninja.ResolvePath(s.Directory, name) }

// PrintNotice writes a line to Config.Notices, and waits first while the build is stopped. It must not be called inside an effect.
func (s *Session) PrintNotice(ctx context.Context, format string, arguments ...any) {
	// Only the end of ctx suppresses the line.
	_ = s.RunEffect(ctx, func() { fmt.Fprintln(s.Config.Notices, safetext.EscapeLine(fmt.Sprintf(format, arguments...))) })
}

// RunEffect calls effect, and waits first while the build is stopped.
func (s *Session) RunEffect(ctx context.Context, effect func()) error {
	return s.agent.RunEffect(ctx, effect)
}

// StartBuild submits the build and joins it. Its error wraps ninjabuild.ErrUnavailable if the work should go on without the pool.
func (s *Session) StartBuild(ctx context.Context, description BuildDescription) error {
	runner, err := command.NewInPlaceRunner(command.FreezerAuto)
	if err != nil {
		return fmt.Errorf("%w: %w", ninjabuild.ErrUnavailable, err)
	}
	if s.pool, err = s.Config.OpenPool(ctx); err != nil {
		runner.Close()
		return err
	}
	var submission *client.PreparedBuild
	var preparation errgroup.Group
	var agentErr, stagingErr error
	preparation.Go(func() (err error) {
		s.openFiles(description)
		agentErr = s.createAgent(description, runner)
		if submission, err = s.prepareSubmission(description); err != nil {
			return err
		}
		if stagingErr = s.Staging.CreateDirectory(); stagingErr == nil {
			exclusion.HideStateDirectory(s.Directory)
		}
		return stagingErr
	})
	err = s.Capacity.measurePool(ctx, s.pool)
	if preparationErr := preparation.Wait(); preparationErr != nil {
		err = &client.ProgramError{Err: preparationErr}
	}
	if err = cmp.Or(err, agentErr); err == nil {
		err = s.submitBuild(ctx, description, submission)
	}
	if s.runner = runner; err == nil {
		return nil
	}
	if agentErr == nil {
		s.agent.Close()
		s.downloadPool.Close()
	}
	runner.Close()
	// DATA_LOSS means that the nodes refuse the controllers.
	isPoolUnusable := status.Code(err) == codes.Unavailable || status.Code(err) == codes.DataLoss
	// The state directory may belong to another user, as after `sudo allstop ninja install`, or be on a read-only mount.
	if (isPoolUnusable || stagingErr != nil) && s.Config.Options.GetDebugSession() == "" {
		err = fmt.Errorf("%w: %w", ninjabuild.ErrUnavailable, err)
	}
	return errors.Join(err, s.closeFiles())
}

func (s *Session) prepareSubmission(description BuildDescription) (*client.PreparedBuild, error) {
	program, err := interpreter.CompileProgram(programFile, func(string) ([]byte, error) { return programSource, nil })
	if err != nil {
		return nil, err
	}
	labels := map[string]string{}
	maps.Copy(labels, s.Config.Labels)
	settings, err := json.Marshal(map[string]any{
		"directory": s.Directory, "env": description.Variables, "labels": labels, "entry_function": description.EntryFunction,
	})
	if err != nil {
		return nil, err
	}
	workspace := &Upload{isWithheld: func(name string) bool {
		// A name that no file has belongs to generated text.
		_, err := os.Lstat(s.ResolvePath(name))
		return !errors.Is(err, os.ErrNotExist) && !s.Files.CanSendFile(s.ResolvePath(name))
	}}
	table, err := description.DescribeTargets(workspace)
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
		Directory: FormatName(s.Directory), EntryFunction: description.EntryFunction, Table: workspace.addContent("targets", encodedTable),
	}
	submission := client.NewPreparedBuild(program, s.Directory, workspace)
	submission.Options = cmp.Or(proto.CloneOf(s.Config.Options), submission.Options)
	return submission, nil
}

func (s *Session) openFiles(description BuildDescription) {
	s.Staging = outputdownload.NewStagingArea(s.getStatePath("staging"))
	config := userfiles.Config{
		ReserveInodes: s.Staging.ReserveInodes,
		User:          s.pool.GetIdentity().Name, Roots: description.Roots, Exclusions: description.Exclusions, StatePath: s.getStatePath("files"),
		Upload: func(ctx context.Context, sources []artifact.Source) ([]*pb.ArtifactRef, error) {
			return s.pool.UploadInputs(s.extendOutageTimeout(ctx), s.id, sources)
		},
	}
	if directory, err := os.UserCacheDir(); err == nil {
		config.SharedStatePath = path.Join(directory, "allstop", "files")
	}
	s.Files, s.exclusions = userfiles.NewServer(config), description.Exclusions
	s.Files.ExpectOutputs(description.Outputs)
	s.Writes = outputdownload.NewWriteTable(s.Files)
}

func (s *Session) closeFiles() error {
	return errors.Join(s.Files.Close(), s.Staging.RemoveDirectory())
}

// createAgent also opens the further connections of the session, whose handshakes then overlap those of the first.
func (s *Session) createAgent(description BuildDescription, runner *command.Runner) (err error) {
	// Uploads are urgent, and must not wait behind downloads in the buffers of a connection.
	if s.downloadPool, err = s.pool.Clone(); err != nil {
		return err
	}
	sources := sourcecheck.NewChecker(sourcecheck.Config{Directory: s.Directory, Manifest: description.Manifest, Workspace: description.Workspace, CanSendFile: s.Files.CanSendFile})
	s.agent, err = clientagent.New(clientagent.Config{
		Pool: s.pool, Commands: runner.NewGroup(s.Directory),
		HandleCall: s.dispatcher.handleCall, HandleThreadEnd: s.dispatcher.handleThreadEnd,
		HandleQuery: userfilecache.HandleSourceQueries(sources, userfilecache.HandleTestQueries(description.AnswerTestQuery, s.Files.AnswerQuery)),
		CanSendFile: s.Files.CanSendFile, CanSendOutput: outputPolicy{s.Directory, s.exclusions}.canSendOutput,
		ReadSource: sources.ReadSource, MatchesModule: sources.MatchesModule, CanLeave: s.canLeave.Load,
	})
	if err != nil {
		s.downloadPool.Close()
	}
	return err
}

func (s *Session) submitBuild(ctx context.Context, description BuildDescription, submission *client.PreparedBuild) (err error) {
	submission.Options.ClientKeyDigest, submission.Options.RestartsLostThreads = s.agent.GetKeyDigest(), true
	submission.Options.MaxNodes = cmp.Or(submission.Options.MaxNodes, uint32(s.Capacity.GetSize().nodeCount))
	if s.Status, err = s.pool.SubmitBuild(ctx, submission); err != nil {
		return err
	}
	s.id = s.Status.Build
	s.canLeave.Store(description.CanFinishAlone && s.Config.Options.GetDebugSession() == "")
	s.dispatcher.handleLoss = func(ctx context.Context) { s.handleThreadLoss(ctx, submission) }
	s.agent.JoinBuild(s.id)
	if s.Config.OnSubmit != nil {
		if err := s.Config.OnSubmit(s.Status, submission.Program); err != nil {
			s.abortBuild(ctx)
			return err
		}
	}
	s.Background, s.cancelBackground = context.WithCancel(s.extendOutageTimeout(context.WithoutCancel(ctx)))
	s.downloader = s.downloadPool.NewDownloader(s.Background, s.id)
	// A stopped build restarts no lost thread before its resume, but a further debugger needs its files.
	restoreFiles := func(ctx context.Context) bool {
		current, err := s.pool.GetBuild(ctx, s.id)
		return err == nil && current.State == pb.BuildState_BUILD_STATE_STOPPED && s.pool.RepeatUpload(ctx, submission) == nil
	}
	s.Goroutines.Go(func() { s.Capacity.monitorPool(s.Background, s.pool, s.agent.LeaveBuild, restoreFiles) })
	s.Goroutines.Go(func() { s.Clock.monitorGate(s.Background, s.agent) })
	return nil
}

// extendOutageTimeout makes the requests with the returned context wait for the pool as long as the agent does.
func (s *Session) extendOutageTimeout(ctx context.Context) context.Context {
	return client.WithConditionalOutageTimeout(ctx, s.agent.NeedsPool)
}

// BuildOutcome is how main ends: with Failure unless that is empty, and otherwise with Result. The threads that have failed make the
// build fail in any case, so that it keeps their cut.
type BuildOutcome struct {
	Result  map[string]int
	Failure string
}

// EndBuild follows a successful StartBuild, once no task is in progress. It kills the build if outcome is nil.
func (s *Session) EndBuild(ctx context.Context, outcome *BuildOutcome) error {
	s.cancelBackground()
	s.Goroutines.Wait()
	s.downloadPool.Close()
	var cleanup errgroup.Group
	cleanup.Go(s.closeFiles)
	if outcome != nil && s.agent.Err() == nil {
		result := starlark.NewDict(len(outcome.Result))
		for _, name := range slices.Backward(slices.Sorted(maps.Keys(outcome.Result))) {
			_ = result.SetKey(starlark.String(name), starlark.MakeInt(outcome.Result[name])) // A string is hashable.
		}
		s.dispatcher.endMain(result, outcome.Failure)
		// All files are on the disk, so the loss of the pool changes nothing now.
		s.canLeave.Store(true)
		if status, err := s.pool.WatchBuild(s.extendOutageTimeout(ctx), &pb.WatchBuildRequest{Build: s.id, Follow: true}, nil); err == nil {
			s.Status = status
		}
	}
	s.abortBuild(ctx)
	s.runner.Close()
	return cleanup.Wait()
}

// abortBuild kills the build unless it has ended, and closes the agent. The threads and commands stay as they are until
// the pool has their cut. The local commands then get the signal that has ended ctx, as under Ninja.
func (s *Session) abortBuild(ctx context.Context) {
	s.abortion.Do(func() {
		defer s.agent.Close()
		if s.Status.End != nil {
			return
		}
		if s.agent.Err() == nil {
			s.agent.SetEndCause(ninjabuild.GetEndCause(ctx))
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), killTimeout)
		defer cancel()
		if ended, err := client.KillOwnBuild(ctx, s.pool, s.id); err == nil {
			s.Status = ended
		} else if status.Code(s.agent.Err()) == codes.FailedPrecondition {
			// The pool has told the agent that it has cancelled the build. After a sleep, the other connections can still be dead.
			s.Status = proto.CloneOf(s.Status)
			s.Status.State = pb.BuildState_BUILD_STATE_CANCELLED
		}
	})
}

// getAgentError returns what the end of the agent means for a task. Its channel Done must have closed.
func (s *Session) getAgentError() error {
	err := s.agent.Err()
	if err != nil && s.agent.WasIdle() {
		return &PoolLossError{err}
	}
	return cmp.Or(err, ErrBuildEnded)
}

// PoolLossError means that the client has been cut off from its build, and may finish the work alone.
type PoolLossError struct{ error }

func (e *PoolLossError) Unwrap() error { return e.error }
