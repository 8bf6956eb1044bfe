package remotecompile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"go.starlark.net/starlark"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/build/commandclassifier"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/build/poolsession"
	"allstop/internal/exec/command"
	"allstop/internal/language/interpreter"
)

const (
	// maxLogSize bounds the output of commands in the build's log. The client prints all of it.
	maxLogSize = limits.BuildLogSize / 16
)

// jobRun is the task of an edge.
type jobRun struct {
	*poolsession.Task
	build   *ninjaBuild
	job     *ninjabuild.Job
	index   int
	planned *ninjabuild.PlannedEdge

	// The next fields belong to the goroutine of RunJob.
	queue      ninjabuild.Queue
	command    commandclassifier.Command
	isReleased bool
	// needsPrefixMap is that of the last run on a node.
	needsPrefixMap bool
	// localRest is the end of the job's command that runs on the client, if command is only its start.
	localRest string
	// localReason says why the command runs on the client, once that is so. isLocalByChoice is set if it could run on the pool.
	localReason     string
	isLocalByChoice bool
	// node is where the last run was. startTime and endTime are the build's clock at RunJob, and after that run.
	node               ids.Node
	startTime, endTime time.Duration

	// outputTime is the clock of WriteTable at which the outputs last changed after the dependents had been released.
	outputTime atomic.Uint64
	// isDiscarded is set once a result that has released the dependents is discarded. hasAcceptedDependent is set before
	// the changes of a dependent count as present.
	isDiscarded, hasAcceptedDependent atomic.Bool
	// settled closes once the job has returned, or needs nothing more for an omission to be final.
	settled chan struct{}
	// outputSize is that of the outputs that were last accepted.
	outputSize atomic.Int64
	mutex      sync.Mutex
	// prerequisites, which mutex guards, are the jobs that it needs, and that were not on the disk when it became ready.
	prerequisites []*jobRun
}

// classifyJob returns jobRun.command and jobRun.localRest.
func (b *ninjaBuild) classifyJob(job *ninjabuild.Job, text string) (command commandclassifier.Command, localRest string) {
	request := commandclassifier.Request{
		Command: text, ResponseFile: job.ResponseFile, ResponseContent: job.ResponseFileContent,
		HasPrecompiledInput: slices.ContainsFunc(job.Inputs, commandclassifier.IsPrecompiledFile),
	}
	if command = b.classifier.ClassifyCommand(request); !command.IsRemote() {
		if start, rest := b.classifier.SplitCommand(request); rest != "" {
			command, localRest = start, rest
		}
	}
	switch {
	case job.UsesConsole:
		return commandclassifier.Command{LocalReason: "it is in the console pool", Program: command.Program}, ""
	case job.Edge.HasVariable("generator"):
		return commandclassifier.Command{LocalReason: "it is a generator", Program: command.Program}, ""
	case command.IsRemote() && (len(text) >= MaxCommandSize || !utf8.ValidString(text)):
		return commandclassifier.Command{LocalReason: "its command is too long, or not UTF-8", Program: command.Program}, ""
	}
	return command, localRest
}

func (b *ninjaBuild) ChooseQueue(job *ninjabuild.Job) ninjabuild.Queue {
	r := &jobRun{build: b, job: job, queue: ninjabuild.RemoteQueue, settled: make(chan struct{})}
	r.Task = b.NewTask(job.Edge.GetName(), r.listEdgeVariables)
	r.index, r.planned = b.targets.getEdge(job.Edge)
	prerequisites := job.ListPrerequisites()
	b.runMutex.Lock()
	for _, prerequisite := range prerequisites {
		if other := b.runs[prerequisite]; other != nil {
			r.prerequisites = append(r.prerequisites, other)
		}
	}
	b.runs[job] = r
	b.runMutex.Unlock()
	if r.localReason = r.findLocalReason(); r.localReason != "" {
		r.queue = ninjabuild.LocalQueue
		r.expeditePrerequisites()
	}
	return r.queue
}

func (b *ninjaBuild) RunJob(ctx context.Context, job *ninjabuild.Job) (*ninjabuild.Result, error) {
	b.runMutex.Lock()
	r := b.runs[job]
	b.runMutex.Unlock()
	defer r.unregisterJob(ctx)
	defer b.omission.trackJob(r)()
	r.command, r.localRest = b.classifyJob(job, job.Command)
	r.startTime, job.HoldsDependents = b.Clock.ReadTime(), job.HoldsDependents || r.localRest != ""
	if r.DeclaredPaths = describeCommand(job); job.ResponseFile != "" {
		responsePath := r.ResolvePath(job.ResponseFile)
		b.options.Exclusions.tracker.MarkPublic(responsePath, filestamp.ReadStamp(responsePath))
	}
	result, err := r.runWithThread(ctx)
	if _, isLost := errors.AsType[*poolsession.PoolLossError](err); isLost && b.Config.Options.GetDebugSession() == "" && ctx.Err() == nil {
		b.lossNotice.Do(func() {
			b.PrintNotice(ctx, "allstop: %s. The remaining edges run on this machine.", strings.Join(strings.Fields(err.Error()), " "))
		})
		r.localReason, r.isLocalByChoice = "the pool is lost", true
		result, err = r.runInLocalSlot(ctx, func() (*ninjabuild.Result, error) { return b.local.RunJob(ctx, job) })
	}
	if err == nil {
		b.statistics.addResult(r, result)
	} else if r.HasInterruptedCommand {
		err = &ninjabuild.InterruptedCommandError{Cause: err}
	}
	return result, err
}

func (r *jobRun) unregisterJob(ctx context.Context) {
	r.CloseTask(ctx)
	r.mutex.Lock()
	r.prerequisites = nil
	r.mutex.Unlock()
	r.build.runMutex.Lock()
	defer r.build.runMutex.Unlock()
	delete(r.build.runs, r.job)
}

// runWithThread returns once the outputs are on the disk, or the thread has failed and ended.
func (r *jobRun) runWithThread(ctx context.Context) (result *ninjabuild.Result, err error) {
	if err := r.build.failures.admitCommand(ctx); err != nil {
		return nil, err
	}
	if r.localReason = cmp.Or(r.localReason, r.command.LocalReason); r.localReason != "" {
		r.build.localJobCount.Add(1)
		defer r.build.localJobCount.Add(-1)
	} else if reason := r.findCheapReason(); reason != "" && r.build.takeIdleCore() {
		r.localReason, r.isLocalByChoice = reason, true
		defer r.build.localJobCount.Add(-1)
	} else {
		isLookupOnly := r.hasCloserInputs()
		if result, err = r.runRemotely(ctx, isLookupOnly); isLookupOnly && r.localReason != "" {
			r.localReason, r.isLocalByChoice = "its large inputs arrive here first", true
		}
	}
	if r.localReason != "" {
		result, err = r.runInLocalSlot(ctx, func() (*ninjabuild.Result, error) { return r.runLocally(ctx, r.job.Argv) })
	} else if err == nil && r.localRest != "" {
		result, err = r.runLocalRest(ctx, result)
	}
	if err == nil && result.ExitCode == 0 {
		r.FinishThread(r.formatLog(result.Output))
	}
	return result, err
}

func (r *jobRun) formatLog(output []byte) string {
	if !r.build.options.LogsOutput || len(output) == 0 {
		return ""
	}
	const noticeSize = 64
	text := interpreter.ShortenText(strings.TrimRight(string(output), "\n"), limits.LogLineSize-noticeSize)
	if r.build.logSize.Add(int64(len(text))) > maxLogSize {
		return ""
	}
	return text
}

// listEdgeVariables returns the arguments of run_edge.
func (r *jobRun) listEdgeVariables() (starlark.Tuple, int) {
	job, command := r.job, r.job.Command[:min(len(r.job.Command), MaxCommandSize)]
	variables, size := starlark.Tuple{starlark.MakeInt(r.index), starlark.String(job.Edge.Rule.Name), starlark.String(command)}, len(command)
	explicitCount := min(len(job.Edge.Inputs), len(job.Inputs))
	for _, paths := range [][]string{job.Inputs[:explicitCount], job.Inputs[explicitCount:], job.OrderOnlyInputs, job.Outputs} {
		list, listSize := poolsession.NewShownList(paths)
		variables, size = append(variables, list), size+listSize
	}
	return append(variables, starlark.String(job.Reason)), size
}

// runInLocalSlot calls run once the job may use the client's disk and CPUs.
func (r *jobRun) runInLocalSlot(ctx context.Context, run func() (*ninjabuild.Result, error)) (*ninjabuild.Result, error) {
	if r.queue == ninjabuild.RemoteQueue {
		r.queue = ninjabuild.LocalQueue
		r.expeditePrerequisites()
		if err := r.job.SwitchToLocal(ctx); err != nil {
			return nil, err
		}
		if err := r.build.failures.admitCommand(ctx); err != nil {
			return nil, err
		}
	}
	r.ExplainRun(ctx, "it runs on this machine, because %s", r.localReason)
	result, err := run()
	r.node, r.endTime = ids.ClientNode, r.Clock.ReadTime()
	for _, output := range r.job.Outputs {
		r.Files.MarkInstalled(r.ResolvePath(output))
	}
	if r.isReleased {
		r.outputTime.Store(r.Writes.AdvanceClock())
	}
	return result, err
}

// runLocalRest completes a command whose start has had startResult on the pool, and returns the result of the whole.
func (r *jobRun) runLocalRest(ctx context.Context, startResult *ninjabuild.Result) (*ninjabuild.Result, error) {
	r.command = r.build.classifier.ClassifyCommand(commandclassifier.Request{Command: r.localRest})
	r.localReason = "its command goes on with " + r.command.Program
	result, err := r.runInLocalSlot(ctx, func() (*ninjabuild.Result, error) { return r.runLocally(ctx, []string{"/bin/sh", "-c", r.localRest}) })
	if err == nil {
		result.Output, result.InputTime, result.Duration = append(startResult.Output, result.Output...), startResult.InputTime, startResult.Duration+result.Duration
	}
	return result, err
}

// runLocally runs the command on the client, and again whenever a debugger restarts its thread.
func (r *jobRun) runLocally(ctx context.Context, argv []string) (*ninjabuild.Result, error) {
	process := command.Process{
		Argv: argv, Env: r.build.plan.Environment, WorkPath: r.Directory, Observer: r.job.Observer,
		IsConsole: r.job.UsesConsole && !r.build.options.CapturesConsole,
	}
	process.ConsoleStdout, _ = r.build.local.Stdout.(*os.File)
	for {
		result := &ninjabuild.Result{}
		run, err := r.RunOnClient(ctx, process, 0, func() { result.InputTime = r.build.plan.ReadFileClock() })
		if err != nil {
			return nil, err
		}
		if result.ExitCode, result.Output, result.Duration = ninjabuild.GetExitCode(run.Exit), run.Output, run.Duration; result.ExitCode == 0 {
			r.build.shortChains.addRun(r.planned, result)
			return result, nil
		}
		r.build.failures.addPendingFailure()
		isFinal, err := r.FailThread(ctx, r.describeFailure(result))
		if r.build.failures.resolveFailure(isFinal); isFinal || err != nil {
			return result, err
		}
	}
}

func (r *jobRun) describeFailure(result *ninjabuild.Result) poolsession.Step {
	heading := fmt.Sprintf("the command exited with code %d\n%s", result.ExitCode, interpreter.ShortenText(r.job.Command, limits.DiagnosticSize/4))
	return poolsession.NewFailureStep(heading, formatChain(r.planned), result.ExitCode, false, result.Output)
}

// expeditePrerequisites moves the downloads that the job needs on the disk ahead of others.
func (r *jobRun) expeditePrerequisites() {
	for _, prerequisite := range r.listPrerequisites() {
		if prerequisite.Downloads.ExpediteDownloads() {
			prerequisite.expeditePrerequisites()
		}
	}
}

func (r *jobRun) listPrerequisites() []*jobRun {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.prerequisites
}
