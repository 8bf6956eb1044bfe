package remotesuite

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"go.starlark.net/starlark"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/keyvalue"
	"allstop/internal/base/pb"
	"allstop/internal/build/poolsession"
	"allstop/internal/build/testsuite"
	"allstop/internal/client/userfiles"
	"allstop/internal/exec/command"
	"allstop/internal/exec/userfilecache"
	"allstop/internal/language/interpreter/value"
)

// nodeVariables have a default on a node.
var nodeVariables = []string{"PATH", "HOME"}

// testRun is the task of a test.
type testRun struct {
	*poolsession.Task
	executor *Executor
	test     *testsuite.Test
	// repetition is nil unless the test is repeated.
	repetition *testsuite.Repetition
	// localReason says why the test runs on the client, once that is so.
	localReason string
	// nodeFailure is the failed run on a node that has sent the test to the client, or nil. The node keeps its command for debuggers.
	nodeFailure *testsuite.Run
	// absences are those of the last run that has failed on a node. hiddenPaths is as in userfiles.JobConfig.
	absences    absences
	hiddenPaths []string
}

func (e *Executor) newTestRun(test *testsuite.Test, threadName string) *testRun {
	r := &testRun{executor: e, test: test}
	r.Task = e.NewTask(threadName, r.listTestVariables)
	return r
}

// RunTest implements testsuite.Executor. After a debugger has restarted a thread at its failure, it calls decide again.
func (e *Executor) RunTest(ctx context.Context, test *testsuite.Test, decide func(*testsuite.Run) testsuite.Decision) error {
	r := e.newTestRun(test, test.Name)
	defer r.CloseTask(ctx)
	return r.runThread(ctx, decide)
}

// RunRepetition implements testsuite.Executor.
func (e *Executor) RunRepetition(ctx context.Context, test *testsuite.Test, repetition *testsuite.Repetition, decide func(*testsuite.Run) testsuite.Decision) error {
	r := e.newTestRun(test, test.Name)
	defer r.CloseTask(ctx)
	// The end of the context of a local command would end the build. No run that is superseded has one.
	runCtx, cancel := repetition.WithSupersession(ctx)
	defer cancel()
	r.repetition = repetition
	return r.runThread(runCtx, decide)
}

func (r *testRun) runThread(ctx context.Context, decide func(*testsuite.Run) testsuite.Decision) error {
	for {
		r.localReason, r.nodeFailure = r.findLocalReason(), nil
		failure, err := r.runUntilVerdict(ctx, decide)
		if err != nil {
			return err
		} else if failure == nil {
			r.FinishThread("")
			return nil
		}
		output := failure.Output
		if first := r.nodeFailure; first != nil && first != failure && first.Outcome == failure.Outcome && !bytes.Equal(first.Output, output) {
			// Only a node keeps the directory and the core files after the client has exited.
			output = fmt.Appendf(slices.Clip(output), "\nallstop: the stacks and files are those of its first run, which failed on %s:\n%s", first.Node, first.Output)
		}
		isFinal, err := r.FailThread(ctx, poolsession.NewFailureStep(failure.Reason, "", failure.ExitCode, failure.TimedOut, output))
		if isFinal || err != nil {
			r.executor.failureCount.Add(1)
			return err
		}
	}
}

// findLocalReason returns why the test cannot begin on a node, or "".
func (r *testRun) findLocalReason() string {
	switch e, test := r.executor, r.test; {
	case e.followsLocalProcess(test, map[*testsuite.Test]bool{}):
		e.leavesProcess[test.Index].Store(true)
		return "an earlier test has left a process here"
	case r.repetition != nil && r.repetition.LocalReason != "":
		return r.repetition.LocalReason
	case test.IsSetup:
		return "it is a fixture, which may start or end a process"
	case slices.ContainsFunc(test.UnsetNames, func(name string) bool { return slices.Contains(nodeVariables, name) }):
		return "it removes a variable that a node always sets"
	case !poolsession.IsText(slices.Concat(test.Argv, test.ApplyEnvironment(e.environment.tools), []string{test.Directory})):
		return "its command is not UTF-8"
	default:
		if _, names := e.environment.maskedValues.maskTestEntries(test.Env); len(names) > 0 {
			return describeEmbeddedValue(names[0])
		}
		return cmp.Or(test.LocalReason, e.localReason, e.environment.localReason, r.findMaskedVariable(slices.DeleteFunc(slices.Clone(test.Argv), func(word string) bool { return !path.IsAbs(word) })))
	}
}

// runUntilVerdict runs the test wherever decide says. It returns the run whose failure stands, or nil.
func (r *testRun) runUntilVerdict(ctx context.Context, decide func(*testsuite.Run) testsuite.Decision) (*testsuite.Run, error) {
	for runNext := r.runOnce; ; {
		run, err := runNext(ctx)
		if err != nil {
			return nil, err
		}
		runNext = r.runOnce
		switch decision := decide(run); decision.Next {
		case testsuite.NextNone:
			return decision.Failure, nil
		case testsuite.NextOnClient:
			if r.localReason = fmt.Sprintf("it %s on %s: %s", run.Status, run.Node, run.Reason); run.Status == testsuite.StatusFailed {
				r.nodeFailure = run
			}
		case testsuite.NextConfirmation:
			runNext = r.runConfirmation
		case testsuite.NextRetry:
		}
	}
}

// followsLocalProcess reports whether a test that has ended before test has leavesProcess. isVisited is the set of those that it has asked.
func (e *Executor) followsLocalProcess(test *testsuite.Test, isVisited map[*testsuite.Test]bool) bool {
	return slices.ContainsFunc(test.ListPredecessors(), func(predecessor *testsuite.Test) bool {
		if isVisited[predecessor] {
			return false
		}
		isVisited[predecessor] = true
		return e.leavesProcess[predecessor.Index].Load() || e.followsLocalProcess(predecessor, isVisited)
	})
}

// listTestVariables returns the arguments of run_test.
func (r *testRun) listTestVariables() (starlark.Tuple, int) {
	entries, _ := r.executor.environment.maskedValues.maskTestEntries(r.test.Env)
	env, size := poolsession.NewShownList(entries)
	return starlark.Tuple{
		starlark.MakeInt(r.test.Index), starlark.String(r.test.Name), value.NewStringList(r.test.Argv), starlark.String(r.test.Directory), env, r.getTimeout(),
	}, size + len(strings.Join(r.test.Argv, " "))
}

func (r *testRun) getTimeout() starlark.Value {
	if r.test.Timeout == 0 {
		return starlark.None
	}
	return starlark.MakeInt64(max(r.test.Timeout.Milliseconds(), 1))
}

func (r *testRun) runOnce(ctx context.Context) (run *testsuite.Run, err error) {
	if r.localReason == "" {
		if run, r.localReason, err = r.runOnNode(ctx, false); r.localReason == "" || err != nil {
			return run, err
		}
	}
	if r.repetition != nil && r.repetition.LocalReason == "" && !r.repetition.IsDeciding() {
		return nil, &testsuite.IsolationError{Reason: r.localReason}
	}
	return r.runLocally(ctx)
}

// runConfirmation hides what the run on the client has left outside the project, which no node may read. If the node
// still refuses, it also hides the leftovers in the project.
func (r *testRun) runConfirmation(ctx context.Context) (*testsuite.Run, error) {
	leftovers := r.absences.listLeftovers()
	externalLeftovers := slices.DeleteFunc(slices.Clone(leftovers), r.executor.isProjectPath)
	run, err := r.runSecondThread(ctx, externalLeftovers)
	if err == nil && run.RejectionReason != "" && !run.IsConclusive && len(externalLeftovers) < len(leftovers) {
		return r.runSecondThread(ctx, leftovers)
	}
	return run, err
}

// runSecondThread runs a confirmation, while the first thread keeps its failed command.
func (r *testRun) runSecondThread(ctx context.Context, hiddenPaths []string) (*testsuite.Run, error) {
	second := r.executor.newTestRun(r.test, r.test.Name+" (confirmation)")
	second.IsRepetition, second.hiddenPaths = true, hiddenPaths
	defer second.CloseTask(ctx)
	run, localReason, err := second.runOnNode(ctx, true)
	if err != nil {
		return nil, err
	}
	if second.FinishThread(""); localReason != "" {
		second.ExplainRun(ctx, "its run on a node is refused, because %s", localReason)
		run = &testsuite.Run{RejectionReason: localReason, Node: r.nodeFailure.Node}
	}
	run.IsConfirmation = true
	return run, nil
}

// runOnNode returns either a run or the reason to run on the client.
func (r *testRun) runOnNode(ctx context.Context, isConfirmation bool) (run *testsuite.Run, localReason string, err error) {
	e := r.executor
	if len(r.test.ListPredecessors()) > 0 || isConfirmation {
		r.Files.RefreshCaches(e.startTime)
	}
	runID := e.runs.beginRun(&pb.TestAnswer{
		PrivateEnvironment: keyvalue.RemoveKeys(e.environment.private, r.test.UnsetNames...), ToolEnvironment: keyvalue.RemoveKeys(e.environment.tools, r.test.UnsetNames...),
	})
	attempts := r.newNodeRun(runID)
	attempts.FileConfig.TestOptions.ExpectsCrash = r.test.ExpectsFailure || isConfirmation
	// Labels ask for certain nodes. Without a free core, a slow run on a node ends before one that waits on the client.
	if slotCount := int64(max(r.test.CPUCount, 1)); len(r.Config.Labels) == 0 && !isConfirmation && r.repetition == nil && e.reservedSlots.TryAcquire(slotCount) {
		attempts.FileConfig.HasClientSlot = true
		defer e.reservedSlots.Release(slotCount)
	}
	localReason, err = attempts.RepeatAttempt(ctx, func() (err error) {
		if run, err = r.runAndInstall(ctx, attempts, isConfirmation); poolsession.RequiresAnotherRun(err) && e.runs.getNetworkUser(runID) != nil {
			return poolsession.NewFallbackError("%v", err)
		}
		return err
	})
	if networkUser := e.runs.endRun(runID); networkUser != nil && localReason != "" {
		return &testsuite.Run{RejectionReason: localReason, IsConclusive: true, Node: networkUser.NodeName, Output: attempts.LastOutput}, "", r.EnsureThread(ctx)
	}
	return run, localReason, err
}

func (r *testRun) newNodeRun(runID uint64) *poolsession.NodeRun {
	e, test, variables := r.executor, r.test, starlark.NewDict(0)
	for _, entry := range test.ApplyEnvironment(nil) {
		name, value, _ := strings.Cut(entry, "=")
		_ = variables.SetKey(starlark.String(name), starlark.String(value)) // A string is hashable.
	}
	options := proto.CloneOf(e.testOptions)
	options.RunId, options.ProcessIdSeed, options.SplitsOutput, options.Convention = runID, e.lastProcessIDSeed.Add(1), test.SplitsOutput, test.Convention
	files := userfiles.JobConfig{
		Directory: test.Directory, Programs: test.Argv[:1], Arguments: test.Argv[1:], Env: test.ApplyEnvironment(e.revealingEnvironment),
		IsTest: true, UsesFileTimes: true, TestOptions: options, TemporaryDirectories: e.temporaryDirectories, HiddenPaths: r.hiddenPaths,
	}
	return &poolsession.NodeRun{
		Task: r.Task, FileConfig: files, ReadFileClock: r.Staging.ReadFileClock, CPUCount: min(max(test.CPUCount, 1), r.Capacity.GetSize().MaxSlotCount),
		Fields: starlark.StringDict{"env": variables, "timeout_ms": r.getTimeout(), "priority": poolsession.NewPriority(test.Duration), "cache": starlark.False},
	}
}

// newRun returns the run that has ended with call. It takes all of output for stdout.
func newRun(call *poolsession.ThreadCall, output []byte) *testsuite.Run {
	return &testsuite.Run{
		ExitCode: call.GetInteger("exit_code"), TimedOut: call.GetField("timed_out") == starlark.True,
		Output: output, Stdout: output, Duration: call.GetDuration(), Node: call.Node, Thread: uint32(call.Thread),
	}
}

// voidPasses follows a discarded run that has not passed.
func (r *testRun) voidPasses() {
	if r.repetition != nil {
		r.repetition.VoidPasses()
	}
}

// runAndInstall is one attempt on a node. It installs the files of a run that gives the test its outcome.
func (r *testRun) runAndInstall(ctx context.Context, attempts *poolsession.NodeRun, isConfirmation bool) (*testsuite.Run, error) {
	proceed := func(context.Context) error { return nil }
	call, verification, err := attempts.RunAndVerify(ctx, proceed)
	if attempts.LastCall != nil && attempts.LastCall.GetField("timed_out") == starlark.True {
		r.executor.hasTimedOutOnNode[r.test.Index].Store(true)
	}
	if err != nil {
		if call = attempts.LastCall; call != nil && r.test.EvaluateRun(newRun(call, attempts.LastOutput)).Status != testsuite.StatusPassed {
			r.voidPasses()
		}
		return nil, err
	} else if verification.HasDiscardedFailure {
		r.voidPasses()
	}
	if reason := cmp.Or(r.findMaskedVariable(verification.UsedPaths), r.findHardLink(verification.UsedPaths)); reason != "" {
		return nil, poolsession.NewFallbackError("%s", reason)
	}
	run := newRun(call, attempts.LastOutput)
	run.IsSignaled, run.Stdout = verification.IsSignaled, run.Output[:min(verification.StdoutSize, len(run.Output))]
	run.StartError = verification.StartError
	status := r.test.EvaluateRun(run).Status
	if run.HasUsedNetwork = verification.UsedNetwork; status == testsuite.StatusFailed {
		r.absences = newAbsences(verification)
	}
	run.IsConclusive = verification.UsedNetwork || status == testsuite.StatusFailed && (len(r.Config.Labels) > 0 || r.repetition != nil)
	switch {
	case !verification.UsedNetwork && r.executor.runs.getNetworkUser(attempts.FileConfig.TestOptions.RunId) != nil:
		return nil, poolsession.NewFallbackError(lostRunReason)
	case status == testsuite.StatusFailed && verification.HasYielded && !verification.UsedNetwork:
		attempts.FileConfig.TestOptions.KeepsSlots = true
		return nil, attempts.RestartRuns("it failed after it had yielded its CPU slots")
	case r.repetition != nil && status == testsuite.StatusSkipped && !run.IsConclusive:
		return nil, poolsession.NewFallbackError("it skipped itself on %s", call.Node)
	case isConfirmation || status != testsuite.StatusPassed && !run.IsConclusive:
	case verification.HasLeftProcesses && !run.TimedOut && (r.test.HasDependents || !run.IsConclusive):
		return nil, poolsession.NewFallbackError("it left a process on %s, which a later test or command may need", call.Node)
	case r.repetition != nil && !r.repetition.CompleteRun(status):
	case run.TimedOut && r.test.Convention == command.ConventionMeson && run.ExitCode == command.KilledExitCode && len(verification.Changes) > 0:
		// The sandbox has ended processes that may have completed the cleanup under meson test.
		run.Output = fmt.Appendf(run.Output, "\nallstop: the test's changes to files are discarded, because it timed out on %s and could not clean up\n", call.Node)
	default:
		if _, err = attempts.AcceptChanges(verification, false); err == nil {
			err = attempts.InstallAcceptedChanges(ctx, nil, proceed)
		}
		if r.repetition != nil && status == testsuite.StatusFailed && poolsession.RequiresAnotherRun(err) {
			// Another run would replace the failure.
			run.Output = fmt.Appendf(run.Output, "\nallstop: the test's changes to files stay on %s, because %v\n", call.Node, err)
		} else if err != nil {
			return nil, err
		}
	}
	r.ExplainRun(ctx, "it ran on %s", call.Node)
	return run, nil
}

// isProjectPath reports whether the absolute path name is within e.roots.
func (e *Executor) isProjectPath(name string) bool {
	return slices.ContainsFunc(e.roots, func(root string) bool { return filetree.IsWithin(name, root) })
}

// findMaskedVariable returns the reason to run on the client if the test's command or one of the files at paths names a masked variable.
func (r *testRun) findMaskedVariable(paths []string) string {
	name, location := r.executor.maskedNames.findMention(r.test.Argv, paths, func(name string) bool {
		return keyvalue.HasKey(r.test.Env, name) || slices.Contains(r.test.UnsetNames, name)
	})
	if name == "" {
		return ""
	}
	return fmt.Sprintf("%s may read your variable %s, which only --env sends to nodes", location, name)
}

// findHardLink returns the reason to run on the client if one of the project's files at paths has several names, which a node cannot show.
func (r *testRun) findHardLink(paths []string) string {
	for _, name := range paths {
		if userfilecache.IsSystemPath(name) && !r.executor.isProjectPath(name) {
			continue
		}
		if info, err := os.Lstat(name); err == nil && info.Mode().IsRegular() && filestamp.CountLinks(info) > 1 {
			return fmt.Sprintf("it uses %s, which has %d hard links", name, filestamp.CountLinks(info))
		}
	}
	return ""
}

func (r *testRun) runLocally(ctx context.Context) (*testsuite.Run, error) {
	test, slots := r.test, r.executor.localSlots
	slotCount := int64(min(max(test.CPUCount, 1), r.executor.localSlotCount))
	if err := slots.Acquire(ctx, slotCount); err != nil {
		return nil, err
	}
	defer slots.Release(slotCount)
	r.ExplainRun(ctx, "it runs on this machine, because %s", r.localReason)
	process := test.NewLocalProcess()
	// A tracer stops the test at each signal, which may be why it has timed out.
	process.AvoidsTracer, process.Timeout = r.executor.hasTimedOutOnNode[test.Index].Load(), test.Timeout
	result, err := r.RunOnClient(ctx, process, test.Timeout, func() {})
	if failure, isStartError := errors.AsType[*poolsession.StartError](err); isStartError {
		return &testsuite.Run{StartError: failure.Cause.Error(), Thread: uint32(r.GetThreadID())}, nil
	} else if err != nil {
		return nil, err
	}
	if result.HasLeftProcesses && test.HasDependents {
		r.executor.leavesProcess[test.Index].Store(true)
	}
	return &testsuite.Run{
		ExitCode: result.Code, IsSignaled: result.Signal != 0, TimedOut: result.TimedOut, Output: result.Output, Stdout: result.Stdout, Duration: result.Duration,
		Thread: uint32(r.GetThreadID()),
	}, nil
}
