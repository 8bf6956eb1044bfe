// Package remotesuite runs the tests of a suite on the pool. It implements testsuite.Executor with a poolsession.Session.
package remotesuite

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.starlark.net/starlark"
	"golang.org/x/sync/semaphore"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/keyvalue"
	"allstop/internal/base/pb"
	"allstop/internal/build/poolsession"
	"allstop/internal/build/testsuite"
	"allstop/internal/client/exclusion"
	"allstop/internal/client/userfiles"
	"allstop/internal/exec/command"
	"allstop/internal/language/interpreter/value"
)

const (
	// testListName is the file that debuggers show for the tests whose definition is unknown.
	testListName = "tests"
	// The exit codes of a shell, which a node also gives a command that it cannot start.
	exitNotExecutable, exitNotFound = 126, 127
)

// nodeVariables have a default on a node.
var nodeVariables = []string{"PATH", "HOME", "TMPDIR"}

// Executor implements testsuite.Executor for one suite.
type Executor struct {
	config poolsession.Config
	*poolsession.Session
	exclusions *exclusion.Tracker
	// nodeEnvironment is the part of the client's that reaches nodes. The caller has added Config.Variables to the latter.
	nodeEnvironment []string
	withheld        *withheldVariables
	// identityQueries caches scanIdentityQueries.
	identityQueries filestamp.Cache[identityQueries]
	// environmentProblem, if set, keeps all tests on the client.
	environmentProblem string
	// openFileLimit and openFileHardLimit are the user's RLIMIT_NOFILE.
	openFileLimit, openFileHardLimit uint64
	// hostName is that of the client.
	hostName string
	// buildDirectory is Suite.Directory.
	buildDirectory string
	// localSlots bounds the tests that run on the client, and reservedSlots those that a node may return for their speed alone.
	localSlots, reservedSlots *semaphore.Weighted
	localSlotCount            int
	failureCount              atomic.Int64
	// lastProcessIDSeed gives each test on a node other pids, which programs put in the names of their files.
	lastProcessIDSeed atomic.Uint32
	// leavesState is indexed by Test.Index. It is set for a test that has left what a node cannot see, and for its successors.
	leavesState []atomic.Bool
	// hasRunLocally and followsLocalTest have the same index. The latter has the result of dependsOnLocalTest.
	hasRunLocally, followsLocalTest []atomic.Bool
	startTime                       time.Time
}

// NewExecutor returns an executor that has not connected to anything.
func NewExecutor(config poolsession.Config) *Executor {
	slotCount := runtime.GOMAXPROCS(0)
	return &Executor{
		config: config, localSlots: semaphore.NewWeighted(int64(slotCount)), reservedSlots: semaphore.NewWeighted(int64(slotCount)), localSlotCount: slotCount,
	}
}

// BeginSuite submits the build. Its error wraps ninjabuild.ErrUnavailable if the tests should run without the pool.
func (e *Executor) BeginSuite(ctx context.Context, suite *testsuite.Suite) error {
	e.nodeEnvironment, e.environmentProblem = selectNodeEnvironment(e.config.Variables)
	exclusions, roots, err := readExclusions(suite, e.config.Workspaces, e.nodeEnvironment)
	if err != nil {
		return err
	}
	if e.openFileLimit, e.openFileHardLimit, err = readOpenFileLimits(ctx); err != nil {
		e.environmentProblem = "RLIMIT_NOFILE is unknown: " + err.Error()
	}
	if e.hostName, err = os.Hostname(); err != nil {
		e.environmentProblem = "the host name is unknown: " + err.Error()
	}
	e.buildDirectory = suite.Directory
	e.withheld = newWithheldVariables(e.nodeEnvironment, roots)
	e.leavesState, e.hasRunLocally, e.startTime = make([]atomic.Bool, len(suite.Tests)), make([]atomic.Bool, len(suite.Tests)), time.Now()
	e.followsLocalTest = make([]atomic.Bool, len(suite.Tests))
	e.lastProcessIDSeed.Store(1 + rand.Uint32N(1<<31))
	s := poolsession.New(e.config, suite.Directory)
	if err := s.StartBuild(ctx, poolsession.BuildDescription{
		Roots: roots, Exclusions: exclusions, Variables: map[string]string{}, EntryFunction: "run_test",
		DescribeTargets: func(workspace *poolsession.Upload) (*pb.TargetTable, error) {
			return describeTests(suite, workspace), nil
		},
	}); err != nil {
		exclusions.Close()
		return err
	}
	e.Session, e.exclusions = s, exclusions
	return nil
}

// isUserDirectoryVariable reports whether entry, as NAME=value, names a directory that is unrelated to a test unless the test sets it.
func isUserDirectoryVariable(entry string) bool {
	name, _, _ := strings.Cut(entry, "=")
	return slices.Contains([]string{"HOME", "PWD", "OLDPWD"}, name)
}

// describeTests gives all tests the rule "test".
func describeTests(suite *testsuite.Suite, workspace *poolsession.Upload) *pb.TargetTable {
	table, texts := &pb.TargetTable{}, map[string][]byte{}
	for _, test := range suite.Tests {
		file, err := filepath.Rel(suite.Directory, test.File)
		if _, isRead := texts[file]; err == nil && !isRead {
			texts[file], err = os.ReadFile(test.File)
		}
		line := test.Line
		if err != nil || len(texts[file]) == 0 {
			file, texts[testListName] = testListName, append(texts[testListName], poolsession.FormatName(test.Name)+"\n"...)
			line = bytes.Count(texts[file], []byte("\n"))
		}
		table.Targets = append(table.Targets, &pb.Target{EndLine: uint32(line), Rule: 1})
		table.Functions = append(table.Functions, &pb.Function{Name: poolsession.FormatName(test.Name), File: poolsession.FormatName(file), Line: uint32(line)})
	}
	for _, file := range slices.Sorted(maps.Keys(texts)) {
		if len(texts[file]) > 0 {
			workspace.AddTargetFile(table, file, texts[file])
		}
	}
	table.Rules = []*pb.Rule{{Name: "test", File: table.Files[0].Path}}
	return table
}

// GetStatus returns the last known status of the build on the pool, or nil if there was none. The suite must have ended.
func (e *Executor) GetStatus() *pb.BuildStatus {
	if e.Session == nil {
		return nil
	}
	return e.Status
}

// GetCapacity implements testsuite.Executor.
func (e *Executor) GetCapacity() (slotCount, queuedCount int) {
	slotCount = e.Capacity.GetSize().SlotCount
	return slotCount, max(e.Capacity.GetJobCount()-slotCount, 0)
}

// EndSuite implements testsuite.Executor.
func (e *Executor) EndSuite(ctx context.Context, summary *testsuite.Summary, outcome error) error {
	var end *poolsession.BuildOutcome
	if _, isFailure := errors.AsType[*testsuite.FailureError](outcome); outcome == nil || isFailure {
		end = &poolsession.BuildOutcome{Result: map[string]int{"tests": len(summary.Tests), "passed": summary.Passed, "failed": summary.Failed, "skipped": summary.Skipped}}
		if isFailure && e.failureCount.Load() == 0 {
			end.Failure = outcome.Error()
		}
	}
	defer e.exclusions.Close()
	return e.EndBuild(ctx, end)
}

// testRun is the task of a test.
type testRun struct {
	*poolsession.Task
	executor *Executor
	test     *testsuite.Test
	// localReason says why the test runs on the client, once that is so.
	localReason string
	// hasCrashedUntraced is set if the last run was on the client, without a tracer, and has crashed.
	hasCrashedUntraced bool
}

// RunTest implements testsuite.Executor. After a debugger has restarted a thread at its failure, it calls decide again.
func (e *Executor) RunTest(ctx context.Context, test *testsuite.Test, decide func(*testsuite.Run) testsuite.Decision) error {
	r := &testRun{executor: e, test: test, localReason: cmp.Or(test.LocalReason, e.environmentProblem)}
	r.Task = e.NewTask(test.Name, r.listTestVariables)
	defer r.CloseTask(ctx)
	e.followsLocalTest[test.Index].Store(r.dependsOnLocalTest())
	switch {
	case e.followsLocalState(test, map[*testsuite.Test]bool{}):
		r.localReason = "an earlier test has left a process or a temporary file here"
		e.leavesState[test.Index].Store(true)
	case test.IsSetup:
		r.localReason = "it is a fixture, which may start or end a process"
	case slices.ContainsFunc(test.UnsetNames, func(name string) bool { return slices.Contains(nodeVariables, name) }):
		r.localReason = "it removes a variable that a node always sets"
	case !poolsession.IsText(slices.Concat(test.Argv, test.ApplyEnvironment(e.nodeEnvironment), []string{test.Directory})):
		r.localReason = "its command is not UTF-8"
	case r.localReason == "":
		r.localReason = r.findWithheldVariable(slices.DeleteFunc(slices.Clone(test.Argv), func(word string) bool { return !path.IsAbs(word) }))
	}
	for {
		run, err := r.runOnce(ctx)
		if err != nil {
			return err
		}
		decision := decide(run)
		if decision.Repeats {
			continue
		} else if decision.Failure == "" {
			r.FinishThread("")
			return nil
		}
		// A tracer can change an outcome, so it only follows the run that counts. A fixture must not run twice.
		if r.hasCrashedUntraced && !test.IsSetup {
			// What the crash has left, such as a lock file, may block this run.
			if _, err := r.runLocally(ctx, true, cmp.Or(min(test.Timeout, computeRecordingTimeout(run)), computeRecordingTimeout(run))); err != nil {
				return err
			}
		}
		isFinal, err := r.FailThread(ctx, poolsession.NewFailureStep(decision.Failure, "", run.ExitCode, run.TimedOut, run.Output))
		if isFinal || err != nil {
			e.failureCount.Add(1)
			return err
		}
	}
}

// computeRecordingTimeout bounds the run that repeats crashed for its core file.
func computeRecordingTimeout(crashed *testsuite.Run) time.Duration {
	return 10*time.Second + 4*crashed.Duration
}

// followsLocalState reports whether a test that has ended before test has leavesState. isVisited is the set of those that it has asked.
func (e *Executor) followsLocalState(test *testsuite.Test, isVisited map[*testsuite.Test]bool) bool {
	return slices.ContainsFunc(test.ListPredecessors(), func(predecessor *testsuite.Test) bool {
		if isVisited[predecessor] {
			return false
		}
		isVisited[predecessor] = true
		return e.leavesState[predecessor.Index].Load() || e.followsLocalState(predecessor, isVisited)
	})
}

// listTestVariables returns the arguments of run_test.
func (r *testRun) listTestVariables() (starlark.Tuple, int) {
	env, size := poolsession.NewShownList(r.test.Env)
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
		if len(r.test.ListPredecessors()) > 0 {
			r.Files.RefreshCaches(r.executor.startTime)
		}
		attempts := r.newNodeRun()
		// Labels ask for certain nodes. Without a free core, a slow run on a node ends before one that waits on the client.
		if slotCount := int64(max(r.test.CPUCount, 1)); len(r.Config.Labels) == 0 && r.executor.reservedSlots.TryAcquire(slotCount) {
			attempts.FileConfig.HasClientSlot = true
			defer r.executor.reservedSlots.Release(slotCount)
		}
		r.localReason, err = attempts.RepeatAttempt(ctx, func() (err error) {
			run, err = r.runAndInstall(ctx, attempts)
			// Another run would repeat the requests of this one, which has not failed and so would not be reported.
			if run == nil && poolsession.RequiresAnotherRun(err) && attempts.HasUsedNetwork() {
				run = decodeRun(attempts.LastCall)
				run.RejectionReason, err = err.Error(), nil
			}
			return err
		})
	}
	switch {
	case r.localReason == "" || err != nil:
	case run != nil && run.IsInconclusive:
		// The next call runs the test on the client.
	default:
		return r.runLocally(ctx, false, r.test.Timeout)
	}
	return run, err
}

func (r *testRun) newNodeRun() *poolsession.NodeRun {
	test := r.test
	environment, variables := test.ApplyEnvironment(r.executor.nodeEnvironment), starlark.NewDict(0)
	for _, entry := range environment {
		name, value, _ := strings.Cut(entry, "=")
		_ = variables.SetKey(starlark.String(name), starlark.String(value)) // A string is hashable.
	}
	// The server would reveal a directory that a variable names, so it gets only those of the test.
	files := userfiles.JobConfig{
		Directory: test.Directory, Programs: test.Argv[:1], Arguments: test.Argv[1:], IsTest: true, UsesFileTimes: true,
		// Labels ask for the network of certain nodes.
		TestOptions: &pb.TestOptions{
			ForbidsNetwork: len(r.Config.Labels) == 0, SplitsOutput: test.SplitsOutput, ProcessIdSeed: r.executor.lastProcessIDSeed.Add(1), StackLimit: readStackLimit(),
			OpenFileLimit: r.executor.openFileLimit, OpenFileHardLimit: r.executor.openFileHardLimit, ForbidsTemporaryDirectory: r.dependsOnLocalTest(),
			Convention: test.Convention, DropsCapabilities: os.Geteuid() != 0, HostName: []byte(r.executor.hostName),
		},
		Env: slices.DeleteFunc(environment, func(entry string) bool {
			return isUserDirectoryVariable(entry) && !slices.Contains(test.Env, entry)
		}),
	}
	return &poolsession.NodeRun{
		Task: r.Task, FileConfig: files, ReadFileClock: r.Staging.ReadFileClock, CPUCount: min(max(test.CPUCount, 1), r.Capacity.GetSize().MaxSlotCount),
		Fields: starlark.StringDict{"env": variables, "timeout_ms": r.getTimeout(), "priority": poolsession.NewPriority(test.Duration), "cache": starlark.False},
	}
}

// decodeRun returns the part of a run on a node that needs no verification.
func decodeRun(call *poolsession.ThreadCall) *testsuite.Run {
	return &testsuite.Run{
		ExitCode: call.GetInteger("exit_code"), TimedOut: call.GetField("timed_out") == starlark.True,
		Output: []byte(call.GetText("stdout")), Duration: call.GetDuration(), Node: call.Node, Thread: uint32(call.Thread),
	}
}

// runAndInstall is one attempt on a node. With an error, it also returns a failed run that must be reported.
func (r *testRun) runAndInstall(ctx context.Context, attempts *poolsession.NodeRun) (*testsuite.Run, error) {
	proceed := func(context.Context) error { return nil }
	call, verification, err := attempts.RunAndVerify(ctx, proceed)
	if err != nil {
		return nil, err
	}
	run := decodeRun(call)
	run.IsSignaled, run.Stdout = verification.IsSignaled, run.Output[:min(verification.StdoutSize, len(run.Output))]
	hasFailedWithNetwork := verification.UsedNetwork && r.hasFailed(run)
	reason := cmp.Or(r.findWithheldVariable(verification.UsedPaths), r.findHardLink(verification.UsedPaths), findTemporaryFile(verification.TemporaryNames),
		r.findIdentityDependency(run, verification))
	if reason != "" && !hasFailedWithNetwork {
		return nil, poolsession.NewFallbackError("%s", reason)
	}
	switch {
	case run.ExitCode == exitNotExecutable || run.ExitCode == exitNotFound:
		return nil, poolsession.NewFallbackError("%s could not start it, or a program that it runs", call.Node)
	case r.test.HasDependents && verification.HasLeftState && !run.TimedOut:
		r.executor.leavesState[r.test.Index].Store(true)
		err = poolsession.NewFallbackError("it left a process or a temporary file on %s, which a later test may need", call.Node)
	case hasFailedWithNetwork:
		err = poolsession.NewFallbackError("it failed on %s, whose network it used", call.Node)
	case r.dependsOnLocalTest() && r.hasFailed(run):
		err = poolsession.NewFallbackError("it failed on %s, which may lack what a fixture or an earlier test has left here", call.Node)
	case verification.HasLeftState && !verification.UsedNetwork && !r.hasFailed(run):
		err = poolsession.NewFallbackError("it left a process or a temporary file on %s, which a command after the tests may need", call.Node)
	case run.TimedOut && r.test.Convention == command.ConventionMeson && run.ExitCode == command.KilledExitCode && len(verification.Changes) > 0:
		// The sandbox has ended processes that may have completed the cleanup under meson test.
		run.Output = fmt.Appendf(run.Output, "\nallstop: the test's changes to files are discarded, because it timed out on %s and could not clean up\n", call.Node)
	default:
		if _, err = attempts.AcceptChanges(verification, false); err == nil {
			err = attempts.InstallAcceptedChanges(ctx, nil, proceed)
		}
	}
	if err != nil {
		if run.IsInconclusive = r.hasFailed(run); run.IsInconclusive {
			return run, err
		}
		return nil, err
	}
	if verification.HasLeftState {
		attempts.InstallTemporaryFiles(ctx, verification)
	}
	r.ExplainRun(ctx, "it ran on %s", call.Node)
	return run, nil
}

// findWithheldVariable returns the reason to run on the client if the test's command or one of the files at paths names a variable that nodes lack.
func (r *testRun) findWithheldVariable(paths []string) string {
	name, location := r.executor.withheld.findMention(r.test.Argv, paths, func(name string) bool {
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
		if r.executor.withheld.isInstalled(name) {
			continue
		}
		if info, err := os.Lstat(name); err == nil && info.Mode().IsRegular() && filestamp.CountLinks(info) > 1 {
			return fmt.Sprintf("it uses %s, which has %d hard links", name, filestamp.CountLinks(info))
		}
	}
	return ""
}

// findTemporaryFile returns the reason to run on the client if the user's TMPDIR has one of names, which were absent from that of the node.
func findTemporaryFile(names [][]byte) string {
	for _, name := range names {
		clientPath := filepath.Join(os.TempDir(), string(name))
		if _, err := os.Lstat(clientPath); !errors.Is(err, os.ErrNotExist) {
			return fmt.Sprintf("it uses %q, which the TMPDIR of a node lacks", clientPath)
		}
	}
	return ""
}

func (r *testRun) dependsOnLocalTest() bool {
	return r.test.NeedsFixture() || slices.ContainsFunc(r.test.ListPredecessors(), func(predecessor *testsuite.Test) bool {
		return predecessor.HasDependents && r.executor.hasRunLocally[predecessor.Index].Load() || r.executor.followsLocalTest[predecessor.Index].Load()
	})
}

func (r *testRun) hasFailed(run *testsuite.Run) bool {
	return r.test.EvaluateRun(run).Status == testsuite.StatusFailed
}

// runLocally takes recordsCrashes as command.Process does.
func (r *testRun) runLocally(ctx context.Context, recordsCrashes bool, timeout time.Duration) (*testsuite.Run, error) {
	test, slots := r.test, r.executor.localSlots
	slotCount := int64(min(max(test.CPUCount, 1), r.executor.localSlotCount))
	if err := slots.Acquire(ctx, slotCount); err != nil {
		return nil, err
	}
	defer slots.Release(slotCount)
	if recordsCrashes {
		r.ExplainRun(ctx, "it has crashed on this machine, and runs once more for its core file")
	} else {
		r.ExplainRun(ctx, "it runs on this machine, because %s", r.localReason)
	}
	process := test.NewLocalProcess()
	process.RecordsCrashes = recordsCrashes
	result, err := r.RunOnClient(ctx, process, timeout, func() {})
	if failure, isStartError := errors.AsType[*poolsession.StartError](err); isStartError {
		return &testsuite.Run{StartError: failure.Cause.Error(), Thread: uint32(r.GetThreadID())}, nil
	} else if err != nil {
		return nil, err
	}
	if r.executor.hasRunLocally[test.Index].Store(true); result.HasLeftProcesses && test.HasDependents {
		r.executor.leavesState[test.Index].Store(true)
	}
	r.hasCrashedUntraced = !recordsCrashes && !result.TimedOut && command.HasCrashed(result.Exit)
	return &testsuite.Run{
		ExitCode: result.Code, IsSignaled: result.Signal != 0, TimedOut: result.TimedOut, Output: result.Output, Stdout: result.Stdout, Duration: result.Duration,
		Thread: uint32(r.GetThreadID()),
	}, nil
}
