package poolexecutor

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"allstop/internal/base/pb"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/build/remotecommand"
	"allstop/internal/client"
)

// NinjaConfig adds to Config what only a Ninja build has.
type NinjaConfig struct {
	Config
	// RemotePatterns adds to the patterns in the project's files.
	RemotePatterns []string
	// IsLocalOnly keeps all commands on the client.
	IsLocalOnly  bool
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

// NinjaExecutor implements ninjabuild.Executor for one invocation.
type NinjaExecutor struct {
	// Executor is that of the present plan.
	ninjabuild.Executor
	config       NinjaConfig
	failureLimit int
	// local runs the regeneration of the manifest, and whatever is left after the loss of the pool.
	local *ninjabuild.LocalExecutor
	// build is nil until the plan of the targets has begun on the pool.
	build *ninjaBuild
}

// NewNinjaExecutor returns an executor for ninjabuild.RunBuild with options, from which it takes the fields Variables, Notices and
// Explains of config. It has not connected to anything.
func NewNinjaExecutor(options ninjabuild.Options, config NinjaConfig) *NinjaExecutor {
	config.Variables, config.Notices, config.Explains = options.Env, options.Stderr, options.Explains
	local := &ninjabuild.LocalExecutor{Stdin: options.Stdin, Stdout: options.Stdout, Stderr: options.Stderr}
	return &NinjaExecutor{config: config, failureLimit: options.FailureLimit, local: local}
}

// BeginPlan submits a build, unless plan only regenerates the manifest.
func (e *NinjaExecutor) BeginPlan(ctx context.Context, plan *ninjabuild.Plan) error {
	if err := e.local.BeginPlan(ctx, plan); err != nil || plan.IsRegeneration {
		e.Executor = e.local
		return err
	}
	b := &ninjaBuild{
		session: newSession(e.config.Config, plan.Directory), options: e.config, local: e.local, plan: plan, targets: newTargetTable(plan),
		stragglers: newStragglers(), statistics: newStatistics(), failures: newFailureCounter(e.failureLimit), ruleHistory: ruleHistory{},
		prefersClient: len(e.config.Labels) == 0 && isSmallRebuild(plan), runs: map[*ninjabuild.Job]*jobRun{},
	}
	if err := b.BeginPlan(ctx, plan); err != nil {
		return errors.Join(err, e.local.EndPlan(ctx, err))
	}
	e.Executor, e.build = b, b
	return nil
}

// GetStatus returns the last known status of the build on the pool, or nil if there was none. The plan must have ended.
func (e *NinjaExecutor) GetStatus() *pb.BuildStatus {
	if e.build == nil {
		return nil
	}
	return e.build.status
}

// GetSummary describes the build of GetStatus.
func (e *NinjaExecutor) GetSummary() Summary { return e.build.statistics.summarizePlan(e.build.plan) }

// ninjaBuild is one plan as a build on the pool. It implements ninjabuild.Executor.
type ninjaBuild struct {
	*session
	options    NinjaConfig
	local      *ninjabuild.LocalExecutor
	plan       *ninjabuild.Plan
	targets    *targetTable
	classifier *remotecommand.Classifier
	// environment is that of remote commands, as NAME=value.
	environment []string
	stragglers  *stragglers
	statistics  *statistics
	failures    *failureCounter
	ruleHistory ruleHistory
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
	roots, err := findRoots(plan.Directory, listInputDirectories(plan.Graph), b.config.Workspaces)
	if err == nil {
		err = b.createClassifier(roots)
	}
	if err != nil {
		return &client.ProgramError{Err: err}
	}
	description := buildDescription{
		roots: roots, variables: b.classifier.GetVariables(), entryFunction: "run_edge",
		describeTargets: func(workspace *upload) (*pb.TargetTable, error) { return b.targets.describeTargets(plan, workspace) },
	}
	for _, edge := range plan.Edges {
		for index := 0; index < len(edge.Outputs) && edge.HasCommand; index++ {
			description.outputs = append(description.outputs, b.resolvePath(edge.Outputs[index].Path))
		}
	}
	if err := b.startBuild(ctx, description); err != nil {
		return err
	}
	b.goroutines.Go(func() { b.repeatStragglers(b.background) })
	if b.options.DownloadsTargetsOnly {
		b.omission = newOmission(plan)
		b.goroutines.Go(func() { b.omission.monitorPlan(b.background) })
	}
	return nil
}

func (b *ninjaBuild) createClassifier(roots []string) error {
	patterns, err := readPatterns(roots)
	if err != nil {
		return err
	}
	b.classifier, err = remotecommand.NewClassifier(remotecommand.Config{
		Directory: b.directory, Environment: b.plan.Environment, AddedVariables: b.config.Variables, Patterns: append(patterns, b.options.RemotePatterns...),
	})
	if err != nil {
		return err
	}
	b.environment = formatVariables(b.classifier.GetVariables())
	b.options.IsLocalOnly = b.options.IsLocalOnly || !isText(append([]string{b.directory}, b.environment...))
	return nil
}

// formatVariables returns sorted NAME=value entries.
func formatVariables(variables map[string]string) (entries []string) {
	for _, name := range slices.Sorted(maps.Keys(variables)) {
		entries = append(entries, name+"="+variables[name])
	}
	return entries
}

// isText reports whether words can reach a node unchanged.
func isText(words []string) bool { return utf8.ValidString(strings.Join(words, " ")) }

func (b *ninjaBuild) GetRemoteCapacity() int { return b.capacity.getJobCount() }

func (b *ninjaBuild) EndPlan(ctx context.Context, outcome error) error {
	var end *buildOutcome
	if _, isFailure := errors.AsType[*ninjabuild.FailureError](outcome); outcome == nil || isFailure {
		counts := b.statistics.getCounts()
		end = &buildOutcome{result: map[string]int{"edges": counts.Remote + counts.Cached + counts.Local, "cached": counts.Cached}}
		if isFailure && !b.failures.hasFailure() {
			end.failure = outcome.Error()
		}
	}
	return errors.Join(b.endBuild(ctx, end), b.local.EndPlan(ctx, outcome))
}
