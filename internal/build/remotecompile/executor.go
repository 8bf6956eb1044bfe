// Package remotecompile runs the edges of a Ninja build, such as compilations and links, on the pool.
//
// It implements ninjabuild.Executor with a poolsession.Session. It decides where each command runs, releases the dependents of an
// accepted result before its outputs have arrived, and repeats slow runs. journal/ninja-pool.md has the reasons.
package remotecompile

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"allstop/internal/base/keyvalue"
	"allstop/internal/base/pb"
	"allstop/internal/build/commandclassifier"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/build/poolsession"
	"allstop/internal/build/projectroots"
	"allstop/internal/client"
)

// Config adds to Config what only a Ninja build has.
type Config struct {
	poolsession.Config
	// Exclusions is the result of TrackExclusions for the options of the build.
	Exclusions *Exclusions
	// RemotePatterns adds to the patterns in the project's files.
	RemotePatterns []string
	// IsLocalOnly keeps all commands on the client.
	IsLocalOnly bool
	// CanSkipPool lets a small rebuild of known tools run without a build on the pool.
	CanSkipPool  bool
	IgnoresCache bool
	// DownloadsTargetsOnly leaves on the pool the outputs that neither the user nor a command on the client needs. It saves their
	// download, but they stay out of date, and status lines come only at the end. It suits a build directory that is used once, as
	// in CI. See journal/ninja-pool.md.
	DownloadsTargetsOnly bool
	// CapturesConsole keeps console edges from the terminal, which belongs to something else.
	CapturesConsole bool
	// LogsOutput copies the output of commands to the build's log.
	LogsOutput bool
}

// Executor implements ninjabuild.Executor for one invocation.
type Executor struct {
	// Executor is that of the present plan.
	ninjabuild.Executor
	config       Config
	failureLimit int
	// local runs the regeneration of the manifest, a plan that skips the pool, and whatever is left after the loss of the pool.
	local *ninjabuild.LocalExecutor
	// build is nil until the plan of the targets has begun on the pool.
	build *ninjaBuild
}

// NewExecutor returns an executor for ninjabuild.RunBuild with options, from which it takes the fields Variables, Notices and
// Explains of config. It has not connected to anything.
func NewExecutor(options ninjabuild.Options, config Config) *Executor {
	config.Variables, config.Notices, config.Explains = options.Env, options.Stderr, options.Explains
	local := &ninjabuild.LocalExecutor{Stdin: options.Stdin, Stdout: options.Stdout, Stderr: options.Stderr, Tracker: options.Tracker}
	return &Executor{config: config, failureLimit: options.FailureLimit, local: local}
}

// BeginPlan submits a build, unless plan only regenerates the manifest, or has no use for the pool.
func (e *Executor) BeginPlan(ctx context.Context, plan *ninjabuild.Plan) error {
	if err := e.local.BeginPlan(ctx, plan); err != nil || plan.IsRegeneration {
		e.Executor = e.local
		return err
	}
	prefersClient := len(e.config.Labels) == 0 && isSmallRebuild(plan)
	if prefersClient && e.config.CanSkipPool && repeatsOnlyKnownTools(plan) {
		if e.Executor = e.local; e.config.Explains {
			fmt.Fprintln(e.config.Notices, "allstop explain: all edges run on this machine, because a small rebuild ends sooner here, and needs no pool")
		}
		return nil
	}
	b := &ninjaBuild{
		Session: poolsession.New(e.config.Config, plan.Directory), options: e.config, local: e.local, plan: plan, targets: newTargetTable(plan),
		stragglers: newStragglers(), statistics: newStatistics(), failures: newFailureCounter(e.failureLimit), ruleHistory: ruleHistory{},
		shortChains: newShortChains(), prefersClient: prefersClient, runs: map[*ninjabuild.Job]*jobRun{},
		roots: e.config.Exclusions.roots,
	}
	if err := b.BeginPlan(ctx, plan); err != nil {
		return errors.Join(err, e.local.EndPlan(ctx, err))
	}
	e.Executor, e.build = b, b
	return nil
}

// GetStatus returns the last known status of the build on the pool, or nil if there was none. The plan must have ended.
func (e *Executor) GetStatus() *pb.BuildStatus {
	if e.build == nil {
		return nil
	}
	return e.build.Status
}

// GetSummary describes the build of GetStatus.
func (e *Executor) GetSummary() Summary { return e.build.statistics.summarizePlan(e.build.plan) }

// ninjaBuild is one plan as a build on the pool. It implements ninjabuild.Executor.
type ninjaBuild struct {
	*poolsession.Session
	options    Config
	local      *ninjabuild.LocalExecutor
	plan       *ninjabuild.Plan
	targets    *targetTable
	classifier *commandclassifier.Classifier
	// roots is as in userfiles.Config.
	roots []string
	// environment is that of remote commands, as NAME=value.
	environment []string
	stragglers  *stragglers
	statistics  *statistics
	failures    *failureCounter
	ruleHistory ruleHistory
	shortChains *shortChains
	// localJobCount is the number of jobs that have been given to the client from their start, and have not returned.
	localJobCount atomic.Int64
	// omission is nil unless DownloadsTargetsOnly is set.
	omission *omission
	// prefersClient is set for a small rebuild.
	prefersClient bool
	logSize       atomic.Int64
	lossNotice    sync.Once

	runMutex sync.Mutex
	// runs holds the jobs from ChooseQueue until the end of RunJob.
	runs map[*ninjabuild.Job]*jobRun
}

func (b *ninjaBuild) BeginPlan(ctx context.Context, plan *ninjabuild.Plan) error {
	if err := b.createClassifier(b.roots); err != nil {
		return &client.ProgramError{Err: err}
	}
	description := poolsession.BuildDescription{
		Roots: b.roots, Exclusions: b.options.Exclusions.tracker, Manifest: plan.Graph.Files[0], Variables: b.classifier.GetVariables(), EntryFunction: "run_edge",
		CanFinishAlone: true,
		DescribeTargets: func(workspace *poolsession.Upload) (*pb.TargetTable, error) {
			return b.targets.describeTargets(plan, workspace)
		},
	}
	for _, edge := range plan.Edges {
		for index := 0; index < len(edge.Outputs) && edge.HasCommand; index++ {
			description.Outputs = append(description.Outputs, b.ResolvePath(edge.Outputs[index].Path))
		}
	}
	if err := b.StartBuild(ctx, description); err != nil {
		return err
	}
	b.Goroutines.Go(func() { b.repeatStragglers(b.Background) })
	if b.options.DownloadsTargetsOnly {
		b.omission = newOmission(plan)
		b.Goroutines.Go(func() { b.omission.monitorPlan(b.Background) })
	}
	return nil
}

func (b *ninjaBuild) createClassifier(roots []string) error {
	patterns, err := projectroots.ReadPatterns(roots)
	if err != nil {
		return err
	}
	b.classifier, err = commandclassifier.NewClassifier(commandclassifier.Config{
		Directory: b.Directory, Environment: b.plan.Environment, AddedVariables: b.Config.Variables, Patterns: append(patterns, b.options.RemotePatterns...),
	})
	if err != nil {
		return err
	}
	b.environment = keyvalue.FormatEntries(b.classifier.GetVariables())
	b.options.IsLocalOnly = b.options.IsLocalOnly || !poolsession.IsText(append([]string{b.Directory}, b.environment...))
	return nil
}

func (b *ninjaBuild) GetRemoteCapacity() int { return b.Capacity.GetJobCount() }

func (b *ninjaBuild) EndPlan(ctx context.Context, outcome error) error {
	var end *poolsession.BuildOutcome
	if _, isFailure := errors.AsType[*ninjabuild.FailureError](outcome); outcome == nil || isFailure {
		counts := b.statistics.getCounts()
		end = &poolsession.BuildOutcome{Result: map[string]int{"edges": counts.Remote + counts.Cached + counts.Local, "cached": counts.Cached}}
		if isFailure && !b.failures.hasFailure() {
			end.Failure = outcome.Error()
		}
	}
	return errors.Join(b.EndBuild(ctx, end), b.local.EndPlan(ctx, outcome))
}
