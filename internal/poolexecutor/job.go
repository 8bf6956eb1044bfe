package poolexecutor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"go.starlark.net/starlark"

	"allstop/internal/client"
	"allstop/internal/interpreter"
	"allstop/internal/limits"
	"allstop/internal/ninja"
	"allstop/internal/ninjabuild"
	"allstop/internal/remotecommand"
	"allstop/internal/wakeup"
)

const (
	// maxCommandSize is Linux's limit for one argument, so a longer command fails wherever it runs.
	maxCommandSize = 128 << 10
	// maxLogSize bounds the output of commands in the build's log. The client prints all of it.
	maxLogSize = limits.BuildLogSize / 16
)

var (
	// errThreadEnded means that the thread of a job has ended without being told to.
	errThreadEnded = errors.New("its thread has failed")
	errPoolLost    = errors.New("the pool is lost")
)

// jobRun is one job, over all the runs of its command.
type jobRun struct {
	*build
	job     *ninjabuild.Job
	index   int
	planned *ninjabuild.PlannedEdge
	queue   ninjabuild.Queue

	// The next fields belong to the goroutine of RunJob. thread is nil until the first step, and after the end of a thread.
	command    remotecommand.Command
	thread     *edgeThread
	isReleased bool
	// localReason says why the command runs on the client, once that is so. isLocalByChoice is set if it could run on the pool.
	localReason     string
	isLocalByChoice bool
	// node is where the last run was. startTime and endTime are the clock of stragglers at RunJob, and after that run.
	node               string
	startTime, endTime time.Duration

	// outputTime is the clock of writeTable at which the outputs last changed after the dependents had been released.
	outputTime atomic.Uint64
	// outputSize is that of the outputs that are accepted and not yet installed.
	outputSize atomic.Int64
	// straggling tells the job to start a second thread.
	straggling wakeup.Signal

	mutex sync.Mutex
	// prerequisites are the jobs that it needs, and that were not on the disk when it became ready.
	prerequisites []*jobRun
	downloads     []*client.Download
	// isUrgent is set once a command on the client waits for the outputs.
	isUrgent bool
}

func (b *build) resolvePath(name string) string { return ninja.ResolvePath(b.plan.Directory, name) }

func (b *build) classifyJob(job *ninjabuild.Job) remotecommand.Command {
	command := b.classifier.ClassifyCommand(remotecommand.Request{
		Command: job.Command, ResponseFile: job.ResponseFile, ResponseContent: job.ResponseFileContent,
		HasPrecompiledInput: slices.ContainsFunc(job.Inputs, remotecommand.IsPrecompiledFile),
	})
	switch {
	case job.UsesConsole:
		return remotecommand.Command{LocalReason: "it is in the console pool", Program: command.Program}
	case job.Edge.HasVariable("generator"):
		return remotecommand.Command{LocalReason: "it is a generator", Program: command.Program}
	case command.IsRemote() && (len(job.Command) >= maxCommandSize || !utf8.ValidString(job.Command)):
		return remotecommand.Command{LocalReason: "its command is too long, or not UTF-8", Program: command.Program}
	}
	return command
}

func (b *build) ChooseQueue(job *ninjabuild.Job) ninjabuild.Queue {
	r := &jobRun{build: b, job: job, queue: ninjabuild.RemoteQueue, straggling: wakeup.NewSignal()}
	r.index, r.planned = b.targets.getEdge(job.Edge)
	prerequisites := job.ListPrerequisites()
	b.mutex.Lock()
	for _, prerequisite := range prerequisites {
		if other := b.runs[prerequisite]; other != nil {
			r.prerequisites = append(r.prerequisites, other)
		}
	}
	b.runs[job] = r
	b.mutex.Unlock()
	if r.localReason = r.findLocalReason(); r.localReason != "" {
		r.queue = ninjabuild.LocalQueue
		r.expeditePrerequisites()
	}
	return r.queue
}

func (b *build) RunJob(ctx context.Context, job *ninjabuild.Job) (*ninjabuild.Result, error) {
	b.mutex.Lock()
	r := b.runs[job]
	b.mutex.Unlock()
	defer r.forgetJob()
	r.command, r.startTime = b.classifyJob(job), b.stragglers.getClock()
	result, err := r.runWithThread(ctx)
	if errors.Is(err, errPoolLost) {
		b.lossNotice.Do(func() { b.printNotice(ctx, "allstop: %v. The remaining edges run on this machine.", b.agent.Err()) })
		r.localReason, r.isLocalByChoice = errPoolLost.Error(), true
		result, err = r.runInLocalSlot(ctx, func() (*ninjabuild.Result, error) { return b.local.RunJob(ctx, job) })
	}
	if err == nil {
		b.statistics.addResult(r, result)
	} else if ctx.Err() != nil {
		b.abortBuild(ctx)
	}
	return result, err
}

func (r *jobRun) forgetJob() {
	r.releaseThread(cancelThread)
	r.mutex.Lock()
	r.prerequisites = nil
	r.mutex.Unlock()
	r.build.mutex.Lock()
	defer r.build.mutex.Unlock()
	delete(r.runs, r.job)
}

// runWithThread returns once the outputs are on the disk, or the thread has failed and ended.
func (r *jobRun) runWithThread(ctx context.Context) (result *ninjabuild.Result, err error) {
	if err := r.failures.admitCommand(ctx); err != nil {
		return nil, err
	}
	if r.localReason = cmp.Or(r.localReason, r.command.LocalReason); r.localReason == "" && r.hasCloserInputs() {
		r.localReason, r.isLocalByChoice = "its large inputs arrive here first", true
	} else if r.localReason == "" {
		result, err = r.runRemotely(ctx)
	}
	if result == nil && err == nil {
		result, err = r.runInLocalSlot(ctx, func() (*ninjabuild.Result, error) { return r.runLocally(ctx) })
	}
	if err == nil && result.ExitCode == 0 {
		r.thread.answerCall(newEndStep(r.formatLog(result.Output)))
		r.releaseThread(leaveThread)
	}
	return result, err
}

func (r *jobRun) releaseThread(disposal threadDisposal) {
	if r.thread != nil {
		r.dispatcher.releaseThread(r.thread, disposal)
		r.thread = nil
	}
}

func (r *jobRun) explainRun(ctx context.Context, format string, arguments ...any) {
	if r.options.Explains {
		r.printNotice(ctx, "allstop explain: %s: %s", r.job.Edge.GetName(), fmt.Sprintf(format, arguments...))
	}
}

func (r *jobRun) formatLog(output []byte) string {
	if !r.config.LogsOutput || len(output) == 0 {
		return ""
	}
	const noticeSize = 64
	text := interpreter.ShortenText(strings.TrimRight(string(output), "\n"), limits.LogLineSize-noticeSize)
	if r.logSize.Add(int64(len(text))) > maxLogSize {
		return ""
	}
	return text
}

func (r *jobRun) spawnThread(first stepKind) *edgeThread {
	job, command := r.job, r.job.Command[:min(len(r.job.Command), maxCommandSize)]
	variables, size := starlark.Tuple{starlark.MakeInt(r.index), starlark.String(job.Edge.Rule.Name), starlark.String(command)}, len(command)
	explicitCount := min(len(job.Edge.Inputs), len(job.Inputs))
	for _, paths := range [][]string{job.Inputs[:explicitCount], job.Inputs[explicitCount:], job.OrderOnlyInputs, job.Outputs} {
		list, listSize := newPathList(paths)
		variables, size = append(variables, list), size+listSize
	}
	return r.dispatcher.spawnThread(formatName(job.Edge.GetName()), append(variables, starlark.String(job.Reason)), size, first)
}

// takeStep makes the job's thread take next, and returns its call after that. For a remote step, it repeats the step on a second
// thread if the job is straggling. The first of the two to call remains. Only a step without fields can be a thread's first.
func (r *jobRun) takeStep(ctx context.Context, next step) (*threadCall, error) {
	if r.thread == nil {
		r.thread = r.spawnThread(next.kind)
	}
	// The channels of the zero value never become ready.
	backup := &edgeThread{}
	defer func() {
		if backup.serial != 0 {
			r.dispatcher.releaseThread(backup, cancelThread)
		}
	}()
	for {
		r.thread.answerCall(next)
		backup.answerCall(next)
		select {
		case r.thread.openCall = <-r.thread.calls:
			if next.kind == stepRemote && r.thread.openCall.kind == stepAsk {
				// Nodes may have cached what the user has edited, and a command that hangs would never get that corrected.
				return nil, newObstacle("its thread was restarted")
			}
		case backup.openCall = <-backup.calls:
			if backup.openCall.kind == next.kind {
				r.thread, backup = backup, r.thread
			}
		case <-r.straggling:
			if next.kind == stepRemote && backup.serial == 0 {
				r.explainRun(ctx, "it is slow, so it also runs on another node")
				backup = r.spawnThread(stepAsk)
			}
		case <-backup.ended:
			r.dispatcher.releaseThread(backup, collectFailure)
			backup = &edgeThread{}
		case <-r.thread.ended:
			r.releaseThread(collectFailure)
			return nil, errThreadEnded
		case <-r.agent.Done():
			return nil, r.getAgentError()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if call := r.thread.openCall; call != nil && call.kind == next.kind {
			return call, nil
		}
	}
}

// getAgentError returns what the end of the agent means for a job.
func (b *build) getAgentError() error {
	switch err := b.agent.Err(); {
	case err == nil:
		return ErrBuildEnded
	case b.config.Options.GetDebugSession() != "":
		return err
	}
	return errPoolLost
}

// expeditePrerequisites moves the downloads that the job needs on the disk ahead of others.
func (r *jobRun) expeditePrerequisites() {
	for _, prerequisite := range r.listPrerequisites() {
		prerequisite.mutex.Lock()
		wasUrgent := prerequisite.isUrgent
		prerequisite.isUrgent = true
		for _, download := range prerequisite.downloads {
			download.SetPriority(urgentPriority)
		}
		prerequisite.mutex.Unlock()
		if !wasUrgent {
			prerequisite.expeditePrerequisites()
		}
	}
}

func (r *jobRun) listPrerequisites() []*jobRun {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.prerequisites
}

// waitForPrerequisites is for a job that cannot go on without them.
func (r *jobRun) waitForPrerequisites(ctx context.Context) error {
	r.expeditePrerequisites()
	return r.job.WaitForPrerequisites(ctx)
}

// getPriority returns that of the job's command among those that wait for a node's CPU slots.
func (r *jobRun) getPriority() int { return int(min(r.job.CriticalPath/time.Millisecond, 1<<30)) }
