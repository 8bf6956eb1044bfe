// Package remotesuite runs the tests of a suite on the pool. It implements testsuite.Executor with a poolsession.Session.
package remotesuite

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/keyvalue"
	"allstop/internal/base/pb"
	"allstop/internal/build/poolsession"
	"allstop/internal/build/testsuite"
	"allstop/internal/client/exclusion"
)

// testListName is the file that debuggers show for the tests whose definition is unknown.
const testListName = "tests"

// bytecodeVariable keeps Python from writing __pycache__.
const bytecodeVariable = "PYTHONDONTWRITEBYTECODE"

// Executor implements testsuite.Executor for one suite.
type Executor struct {
	config poolsession.Config
	*poolsession.Session
	exclusions *exclusion.Tracker
	// environment derives from the client's, to which the caller has added Config.Variables.
	environment nodeEnvironment
	// revealingEnvironment has the variables whose paths nodes may read.
	revealingEnvironment []string
	maskedNames          nameSearch
	runs                 runRegistry
	// testOptions has the fields that are the same for all tests.
	testOptions *pb.TestOptions
	// roots are the directories of the project, and temporaryDirectories are as in userfiles.JobConfig.
	roots, temporaryDirectories []string
	// localReason, if set, keeps all tests on the client.
	localReason string
	// localSlots bounds the tests that run on the client, and reservedSlots those that a node may return for their speed alone.
	localSlots, reservedSlots *semaphore.Weighted
	localSlotCount            int
	failureCount              atomic.Int64
	// lastProcessIDSeed gives each test on a node other pids, which programs put in the names of their files.
	lastProcessIDSeed atomic.Uint32
	// leavesProcess is indexed by Test.Index. It is set for a test that has left a process on the client, and for its successors.
	leavesProcess []atomic.Bool
	// hasTimedOutOnNode is indexed likewise, and includes discarded runs.
	hasTimedOutOnNode []atomic.Bool
	startTime         time.Time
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
	e.readEnvironment()
	exclusions, roots, err := readExclusions(suite, e.config.Workspaces, e.revealingEnvironment)
	if err != nil {
		return err
	}
	e.readMachineSettings(ctx, suite.Directory)
	e.roots, e.leavesProcess, e.startTime = roots, make([]atomic.Bool, len(suite.Tests)), time.Now()
	e.hasTimedOutOnNode = make([]atomic.Bool, len(suite.Tests))
	e.lastProcessIDSeed.Store(1 + rand.Uint32N(1<<31))
	s := poolsession.New(e.config, suite.Directory)
	if err := s.StartBuild(ctx, poolsession.BuildDescription{
		Roots: roots, Exclusions: exclusions, Variables: map[string]string{}, EntryFunction: "run_test",
		AnswerTestQuery: e.runs.answerQuery,
		DescribeTargets: func(workspace *poolsession.Upload) (*pb.TargetTable, error) {
			return describeTests(suite, workspace), nil
		},
	}); err != nil {
		exclusions.Close()
		return err
	}
	e.Session, e.exclusions, suite.MaskedVariables = s, exclusions, e.environment.maskedNames
	suite.HasSharedNetwork = !e.testOptions.HasPrivateNetwork
	return nil
}

// isUserDirectoryVariable reports whether entry, as NAME=value, names a directory that is unrelated to a test unless the test sets it.
func isUserDirectoryVariable(entry string) bool {
	name, _, _ := strings.Cut(entry, "=")
	return slices.Contains([]string{"HOME", "PWD", "OLDPWD", "TMPDIR"}, name)
}

func (e *Executor) readEnvironment() {
	e.environment = newNodeEnvironment(os.Environ(), e.config.Variables)
	// A test that has used the network of its labelled node fails if a concurrent one adds __pycache__ to a directory that it has listed.
	if len(e.config.Labels) > 0 && !keyvalue.HasKey(os.Environ(), bytecodeVariable) {
		e.environment.tools = append(e.environment.tools, bytecodeVariable+"=1")
	}
	e.maskedNames.names = e.environment.maskedNames
	e.revealingEnvironment = keyvalue.SetEntries(slices.DeleteFunc(slices.Clone(e.environment.tools), isUserDirectoryVariable), keyvalue.FormatEntries(e.config.Variables)...)
}

// readMachineSettings sets testOptions, temporaryDirectories and localReason.
func (e *Executor) readMachineSettings(ctx context.Context, buildDirectory string) {
	hostName, hostNameErr := os.Hostname()
	softLimit, hardLimit, limitErr := readOpenFileLimits(ctx)
	e.testOptions = &pb.TestOptions{
		// Labels ask for the network of certain nodes.
		HasPrivateNetwork: len(e.config.Labels) == 0, UserId: uint32(os.Geteuid()), GroupId: uint32(os.Getegid()), HostName: []byte(hostName),
		StackLimit: readStackLimit(), OpenFileLimit: softLimit, OpenFileHardLimit: hardLimit,
	}
	e.localReason = findLimitProblem()
	if err := cmp.Or(hostNameErr, limitErr); err != nil {
		e.localReason = "the host name or RLIMIT_NOFILE is unknown: " + err.Error()
	}
	for _, name := range []string{os.TempDir(), "/tmp", "/var/tmp"} {
		// A test cannot create a file in a directory that is absent.
		if directory, err := filetree.ResolveRealPath(name); err == nil {
			e.temporaryDirectories = append(e.temporaryDirectories, directory)
			if filestamp.ReadStamp(directory).Device != filestamp.ReadStamp(buildDirectory).Device {
				e.testOptions.SeparateFileSystems = append(e.testOptions.SeparateFileSystems, directory)
			}
		}
	}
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
