package poolexecutor

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"go.starlark.net/starlark"
	"golang.org/x/sync/errgroup"

	"allstop/internal/artifact"
	"allstop/internal/client"
	"allstop/internal/clientagent"
	"allstop/internal/command"
	"allstop/internal/interpreter"
	"allstop/internal/ninjabuild"
	"allstop/internal/pb"
	"allstop/internal/remotecommand"
	"allstop/internal/safetext"
	"allstop/internal/userfiles"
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

// ErrBuildEnded means that the build has ended on the pool before its plan, as after `allstop kill`. Its status has the reason.
var ErrBuildEnded = errors.New("the build has ended on the pool")

// build is one plan as a build on the pool. It implements ninjabuild.Executor.
type build struct {
	config     Config
	options    ninjabuild.Options
	local      *ninjabuild.LocalExecutor
	plan       *ninjabuild.Plan
	targets    *targetTable
	classifier *remotecommand.Classifier
	// environment is that of remote commands, as NAME=value.
	environment []string
	dispatcher  *dispatcher
	capacity    *capacity
	stragglers  *stragglers
	statistics  *statistics
	failures    *failureCounter
	ruleHistory ruleHistory
	// prefersClient is set for a small rebuild.
	prefersClient bool

	pool, downloadPool *client.Client
	agent              *clientagent.Agent
	files              *userfiles.Server
	writes             *writeTable
	downloader         *client.Downloader
	// While jobs run, only abortBuild uses status.
	status *pb.BuildStatus
	id     uint64
	// cancel ends the goroutines in tasks, and the downloads.
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	stagingCount         atomic.Uint64
	logSize              atomic.Int64
	lossNotice, abortion sync.Once

	mutex sync.Mutex
	// runs holds the jobs from ChooseQueue until the end of RunJob.
	runs map[*ninjabuild.Job]*jobRun
}

func newBuild(e *Executor, plan *ninjabuild.Plan) *build {
	config := e.config
	return &build{
		config: config, options: e.options, local: e.local, plan: plan, targets: newTargetTable(plan), dispatcher: newDispatcher(), stragglers: newStragglers(), statistics: newStatistics(),
		capacity:    &capacity{labels: config.Labels, maxNodeCount: int(config.Options.GetMaxNodes())},
		failures:    newFailureCounter(e.options.FailureLimit),
		ruleHistory: ruleHistory{}, prefersClient: len(config.Labels) == 0 && isSmallRebuild(plan), runs: map[*ninjabuild.Job]*jobRun{},
	}
}

func (b *build) getStatePath(name string) string {
	return path.Join(b.plan.Directory, stateDirectory, name)
}

// printNotice must not be called inside an effect.
func (b *build) printNotice(ctx context.Context, format string, arguments ...any) {
	// Only the end of ctx suppresses the line.
	_ = b.RunEffect(ctx, func() { fmt.Fprintln(b.options.Stderr, safetext.EscapeLine(fmt.Sprintf(format, arguments...))) })
}

func (b *build) BeginPlan(ctx context.Context, plan *ninjabuild.Plan) error {
	roots, err := findRoots(plan, b.config.Workspaces)
	if err == nil {
		err = b.createClassifier(roots)
	}
	if err != nil {
		return &client.ProgramError{Err: err}
	}
	runner, err := command.NewInPlaceRunner(command.FreezerAuto)
	if err != nil {
		return fmt.Errorf("%w: %w", ninjabuild.ErrUnavailable, err)
	}
	if b.pool, err = b.config.OpenPool(ctx); err != nil {
		return err
	}
	var submission *client.PreparedBuild
	var preparation errgroup.Group
	preparation.Go(func() (err error) {
		submission, err = b.prepareSubmission()
		b.openFiles(roots)
		return err
	})
	err = b.capacity.measurePool(ctx, b.pool)
	if err = cmp.Or(preparation.Wait(), err); err == nil {
		err = b.submitBuild(ctx, submission, runner)
	}
	if err != nil {
		return errors.Join(b.classifyPoolError(err), b.files.Close())
	}
	return nil
}

func (b *build) createClassifier(roots []string) error {
	patterns, err := readPatterns(roots)
	if err != nil {
		return err
	}
	b.classifier, err = remotecommand.NewClassifier(remotecommand.Config{
		Directory: b.plan.Directory, Environment: b.plan.Environment, AddedVariables: b.options.Env, Patterns: append(patterns, b.config.RemotePatterns...),
	})
	if err != nil {
		return err
	}
	variables := b.classifier.GetVariables()
	for _, name := range slices.Sorted(maps.Keys(variables)) {
		b.environment = append(b.environment, name+"="+variables[name])
	}
	// Starlark's JSON would change other bytes.
	b.config.IsLocalOnly = b.config.IsLocalOnly || !utf8.ValidString(b.plan.Directory+strings.Join(b.environment, " "))
	return nil
}

func (b *build) prepareSubmission() (*client.PreparedBuild, error) {
	program, err := interpreter.CompileProgram(programFile, func(string) ([]byte, error) { return programSource, nil })
	if err != nil {
		return nil, err
	}
	labels := map[string]string{}
	maps.Copy(labels, b.config.Labels)
	settings, err := json.Marshal(map[string]any{"directory": b.plan.Directory, "env": b.classifier.GetVariables(), "labels": labels})
	if err != nil {
		return nil, err
	}
	files := &upload{}
	program.Params = map[string]string{"settings": string(settings)}
	program.TargetMap = &pb.TargetMap{Directory: formatName(b.plan.Directory), EntryFunction: "run_edge"}
	if program.TargetMap.Table, err = b.targets.uploadTable(b.plan, files); err != nil {
		return nil, &client.ProgramError{Err: err}
	}
	submission := client.NewPreparedBuild(program, b.plan.Directory, files)
	submission.Options = cmp.Or(b.config.Options.CloneVT(), submission.Options)
	return submission, nil
}

func (b *build) openFiles(roots []string) {
	config := userfiles.Config{
		User: b.pool.GetIdentity().Name, Roots: roots, StatePath: b.getStatePath("files"),
		Upload: func(ctx context.Context, sources []artifact.Source) ([]*pb.ArtifactRef, error) {
			return b.pool.UploadInputs(ctx, b.id, sources)
		},
	}
	if directory, err := os.UserCacheDir(); err == nil {
		config.SharedStatePath = path.Join(directory, "allstop", "files")
	}
	b.files = userfiles.NewServer(config)
	b.writes = &writeTable{files: b.files, paths: map[string]*pathWrites{}}
	var outputs []string
	for _, edge := range b.plan.Edges {
		for _, output := range edge.Outputs {
			if edge.HasCommand {
				outputs = append(outputs, b.resolvePath(output.Path))
			}
		}
	}
	b.files.ExpectOutputs(outputs)
}

func (b *build) submitBuild(ctx context.Context, submission *client.PreparedBuild, runner *command.Runner) (err error) {
	if err := b.createStagingDirectory(); err != nil {
		return &client.ProgramError{Err: err}
	}
	// Uploads are urgent, and must not wait behind downloads in the buffers of a connection.
	if b.downloadPool, err = b.pool.Clone(); err != nil {
		return err
	}
	b.agent, err = clientagent.New(clientagent.Config{
		Pool: b.pool, Commands: runner.NewGroup("ninja"),
		HandleCall: b.dispatcher.handleCall, HandleThreadEnd: b.dispatcher.handleThreadEnd, HandleQuery: b.files.AnswerQuery,
	})
	if err != nil {
		return err
	}
	submission.Options.ClientKeyDigest = b.agent.GetKeyDigest()
	submission.Options.MaxNodes = cmp.Or(submission.Options.MaxNodes, uint32(b.capacity.getSize().nodeCount))
	if b.status, err = b.pool.SubmitBuild(ctx, submission); err != nil {
		b.agent.Close()
		return err
	}
	b.id = b.status.Build
	b.agent.JoinBuild(b.id)
	if b.config.OnSubmit != nil {
		if err := b.config.OnSubmit(b.status, submission.Program); err != nil {
			b.abortBuild(ctx)
			return err
		}
	}
	ctx, b.cancel = context.WithCancel(context.WithoutCancel(ctx))
	b.downloader = b.downloadPool.NewDownloader(ctx, b.id)
	b.tasks.Go(func() { b.capacity.followPool(ctx, b.pool) })
	b.tasks.Go(func() { b.repeatStragglers(ctx) })
	return nil
}

func (b *build) RunEffect(ctx context.Context, effect func()) error {
	return b.agent.RunEffect(ctx, effect)
}

func (b *build) GetRemoteCapacity() int { return b.capacity.getJobCount() }

func (b *build) EndPlan(ctx context.Context, outcome error) (err error) {
	b.cancel()
	b.tasks.Wait()
	b.downloadPool.Close()
	var cleanup errgroup.Group
	cleanup.Go(b.files.Close)
	cleanup.Go(func() error { return os.RemoveAll(b.getStatePath(stagingDirectory)) })
	cleanup.Go(func() error { return b.local.EndPlan(ctx, outcome) })
	if _, isFailure := errors.AsType[*ninjabuild.FailureError](outcome); b.agent.Err() == nil && (outcome == nil || isFailure) {
		err = b.endBuild(ctx, outcome)
	}
	b.abortBuild(ctx)
	return cmp.Or(err, cleanup.Wait())
}

// endBuild lets main return. The threads of failed edges make the build fail, so that it keeps their cut.
func (b *build) endBuild(ctx context.Context, outcome error) error {
	failure := ""
	if outcome != nil && !b.failures.hasFailure() {
		failure = outcome.Error()
	}
	counts, result := b.statistics.getCounts(), starlark.NewDict(2)
	if err := errors.Join(
		result.SetKey(starlark.String("edges"), starlark.MakeInt(counts.Remote+counts.Cached+counts.Local)),
		result.SetKey(starlark.String("cached"), starlark.MakeInt(counts.Cached)),
	); err != nil {
		return err
	}
	b.dispatcher.endMain(result, failure)
	// All outputs are on the disk, so the loss of the pool changes nothing now.
	if status, err := b.pool.WatchBuild(ctx, &pb.WatchBuildRequest{Build: b.id, Follow: true}, nil); err == nil {
		b.status = status
	}
	return nil
}

// abortBuild kills the build unless it has ended or its pool is lost, and closes the agent. The threads and commands stay as they are until
// the pool has their cut. The local commands then get the signal that has ended ctx, as under Ninja.
func (b *build) abortBuild(ctx context.Context) {
	b.abortion.Do(func() {
		defer b.agent.Close()
		if b.status.End != nil || b.agent.Err() != nil {
			return
		}
		b.agent.SetEndSignal(ninjabuild.GetInterruptSignal(ctx))
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), killTimeout)
		defer cancel()
		if status, err := b.pool.KillBuild(ctx, b.id); err == nil {
			b.status = status
		}
	})
}
