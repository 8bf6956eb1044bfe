// Package testsuite runs the tests of a CMake or Meson build directory, and gives the outcomes that ctest and meson test would.
//
// It reads the tests, orders them and evaluates their runs. An Executor runs the commands, on this machine or as threads on a pool.
package testsuite

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/filetree"
	"allstop/internal/base/ids"
	"allstop/internal/base/keyvalue"
	"allstop/internal/base/pb"
	"allstop/internal/client"
)

// Suite is the selected tests of one build directory.
type Suite struct {
	// Directory is absolute, and has no symbolic links.
	Directory string
	// SourceDirectory is set if the files that define the tests are unknown.
	SourceDirectory string
	// Tests is in the order in which they should start, the longest first.
	Tests []*Test
	// MaskedVariables are the names of the variables that have a placeholder on nodes. Executor.BeginSuite may set it.
	MaskedVariables []string

	// HasSharedNetwork is set by Executor.BeginSuite if the tests on one node use the same ports.
	HasSharedNetwork bool
	// jobCount and repeatCount are those of the Selection. If jobCount is 1, the tests run in the order of the project's tool.
	jobCount, repeatCount int
	// ctestDirectory is nil for Meson.
	ctestDirectory *ctestDirectory
}

// Close removes the suite's temporary files. s may be nil.
func (s *Suite) Close() {
	if s != nil && s.ctestDirectory != nil {
		_ = os.RemoveAll(s.ctestDirectory.path) // What stays takes only space.
	}
}

// Test is one test. Its exported fields are constant.
type Test struct {
	// Index is the position in Suite.Tests. Name need not be unique in a Meson project.
	Index int
	Name  string
	// File is absolute, and defines the test at Line. It may be empty.
	File string
	Line int
	// Argv runs in Directory without a shell. Env has the NAME=value entries that the test adds to the user's environment,
	// and UnsetNames the variables that it removes.
	Argv, Env, UnsetNames []string
	Directory             string
	// Timeout is 0 for none. Duration is that of the last run, or 0.
	Timeout, Duration time.Duration
	CPUCount          int
	// IsSetup is set for the setup or cleanup of a fixture, which may start or end a process that outlives it.
	IsSetup bool
	// LocalReason, unless empty, says why the test must run on this machine.
	LocalReason string
	// ExpectsFailure is set by WILL_FAIL and should_fail.
	ExpectsFailure bool
	// SplitsOutput is set if the outcome depends on stdout alone, which Run.Stdout must then have.
	SplitsOutput bool
	// Convention selects the process group of the test, and the signals that end it.
	Convention pb.ProcessConvention
	// SharesTerminal is as in command.Process. Only Suite.ShareTerminal sets it.
	SharesTerminal bool
	// HasDependents is set if a later test may rely on the processes that this one leaves.
	HasDependents bool

	// listedIndex is the position in the listing, which has all tests of a Meson project, and the selected ones of a CMake project.
	listedIndex int
	// defaultTimeout applies unless the test has a timeout of its own.
	defaultTimeout time.Duration
	// skipReason, unless empty, says why the test does not run.
	skipReason string
	// priority orders tests before their durations do.
	priority float64
	// A test waits for predecessors, and does not run unless its setups among them have passed.
	predecessors, setups []*Test
	locks, requiredFiles []string
	isSerial             bool
	evaluateRun          func(*Run) Outcome
}

// ListPredecessors returns the tests that end before t starts, apart from their own predecessors.
func (t *Test) ListPredecessors() []*Test { return t.predecessors }

// EvaluateRun returns the outcome that run gives the test.
func (t *Test) EvaluateRun(run *Run) Outcome {
	switch {
	case run.StartError != "":
		return newFailure("it cannot be started: %s", run.StartError)
	case run.RejectionReason != "" && run.IsConfirmation:
		return Outcome{StatusSkipped, run.RejectionReason}
	case run.RejectionReason != "":
		return newFailure("its run on %s cannot be used, and is not repeated because it has used the network: %s", run.Node, run.RejectionReason)
	case run.TimedOut:
		return newFailure("timed out after %v", t.Timeout)
	}
	return t.evaluateRun(run)
}

// Run is the end of one run of a test's command.
type Run struct {
	// Outcome is set by the function decide of Executor.RunTest.
	Outcome
	// ExitCode is 128 plus the signal's number if IsSignaled.
	ExitCode             int
	IsSignaled, TimedOut bool
	// StartError, unless empty, says why the command has not run.
	StartError string
	// RejectionReason, unless empty, says why the result of a confirmation, or of a run that has used a node's network, is invalid on this machine.
	RejectionReason string
	// Output is stdout and stderr, merged. If Test.SplitsOutput is set, it is Stdout followed by stderr.
	Output, Stdout []byte
	// IsConclusive is set for a run on a node that stands even if it has not passed. IsConfirmation is set for the run after NextConfirmation.
	IsConclusive, IsConfirmation bool
	// HasUsedNetwork is set for a run that has used the network of its node.
	HasUsedNetwork bool
	Duration       time.Duration
	// Node is where the command ran, and empty for this machine. Thread is 0 without a pool.
	Node   ids.Node
	Thread uint32
}

// Decision is what the thread of a test does after a run.
type Decision struct {
	Next NextRun
	// Failure, unless nil, is the run whose failure stands. It fails the thread, which keeps the command for debuggers.
	Failure *Run
}

// Executor runs the commands of a suite.
type Executor interface {
	BeginSuite(ctx context.Context, suite *Suite) error
	// GetCapacity returns the sum of Test.CPUCount that can run at once, at least 1, and the further sum that may wait for those slots.
	GetCapacity() (slotCount, queuedCount int)
	// RunTest is called on one goroutine for each test. It runs the command, and again while decide says so, and returns once the
	// files that the command wrote are on this machine. An error ends the suite.
	RunTest(ctx context.Context, test *Test, decide func(*Run) Decision) error
	// RunRepetition is RunTest for one run of a repeated test. It returns an *IsolationError if that run needs this machine, unless
	// repetition has a LocalReason or is the deciding one.
	RunRepetition(ctx context.Context, test *Test, repetition *Repetition, decide func(*Run) Decision) error
	// RunEffect calls effect, and waits first while the build is stopped. An error means that effect was not called.
	RunEffect(ctx context.Context, effect func()) error
	// EndSuite follows a successful BeginSuite once every RunTest has returned and the report is written. outcome is nil if no test has failed, a
	// *FailureError if some have, and otherwise the cause of the end. ctx outlives an interrupt.
	EndSuite(ctx context.Context, summary *Summary, outcome error) error
}

// FailureError is the outcome of a suite in which tests have failed.
type FailureError struct {
	Names     []string
	TestCount int
	// Cause, unless nil, is why the suite has failed whatever the outcomes of its tests.
	Cause error
}

func (e *FailureError) Error() string {
	const maxNameCount = 10
	if e.Cause != nil {
		return e.Cause.Error()
	}
	names := strings.Join(e.Names[:min(len(e.Names), maxNameCount)], ", ")
	if len(e.Names) > maxNameCount {
		names += ", ..."
	}
	return fmt.Sprintf("%d of %d tests failed: %s", len(e.Names), e.TestCount, names)
}

// Selection says which tests to load.
type Selection struct {
	Directory string
	// CTest adds the fixtures that the selected tests need.
	client.TestSelection
	// Timeout applies to the tests without one of their own; 0 for the tool's default.
	Timeout time.Duration
}

// IsMesonDirectory reports whether Meson has configured directory.
func IsMesonDirectory(directory string) bool {
	return isPresent(filepath.Join(directory, "meson-info"))
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// resolvePath returns path if it is absolute, and otherwise the path below directory.
func resolvePath(directory, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(directory, path)
}

// LoadSuite asks ctest or meson for the tests. It fails if there is none. Close must follow.
func LoadSuite(ctx context.Context, selection Selection) (*Suite, error) {
	directory, err := filetree.ResolveRealPath(selection.Directory)
	if err != nil {
		return nil, err
	}
	selection.Directory = directory
	suite := &Suite{Directory: selection.Directory, jobCount: int(min(selection.JobCount, math.MaxInt32)), repeatCount: int(selection.Repeat)}
	var toolJobCount string
	switch {
	case IsMesonDirectory(suite.Directory):
		suite.SourceDirectory, toolJobCount = readMesonSourceDirectory(suite.Directory), cmp.Or(os.Getenv("MESON_NUM_PROCESSES"), os.Getenv("MESON_TESTTHREADS"))
		suite.Tests, err = loadMesonTests(ctx, selection)
	case isPresent(filepath.Join(suite.Directory, "CTestTestfile.cmake")):
		toolJobCount, err = os.Getenv("CTEST_PARALLEL_LEVEL"), suite.loadCTestTests(ctx, selection)
	default:
		err = fmt.Errorf("%s has neither CTestTestfile.cmake nor meson-info, expected a CMake build directory with enable_testing() or one of Meson", suite.Directory)
	}
	switch {
	case err != nil:
	case len(suite.Tests) == 0 && selection.Pattern != "":
		err = fmt.Errorf("no test of %s matches %q", suite.Directory, selection.Pattern)
	case len(suite.Tests) == 0 && !selection.IsZero():
		err = fmt.Errorf("%s has no tests that match the filters", suite.Directory)
	case len(suite.Tests) == 0:
		err = fmt.Errorf("%s has no tests", suite.Directory)
	}
	if err != nil {
		suite.Close()
		return nil, err
	}
	if suite.jobCount == 0 && toolJobCount == "1" {
		suite.jobCount = 1
	}
	suite.sortTests()
	return suite, nil
}

// readToolOutput returns the stdout of argv, or an error with its stderr.
func readToolOutput(ctx context.Context, directory string, argv ...string) ([]byte, error) {
	var stderr strings.Builder
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	command.Dir, command.Stderr = directory, &stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s cannot list the tests: %w\n%s", argv[0], err, strings.TrimSpace(stderr.String()))
	}
	return output, nil
}

// ApplyEnvironment returns base with the changes of the test.
func (t *Test) ApplyEnvironment(base []string) []string {
	return keyvalue.SetEntries(keyvalue.RemoveKeys(base, t.UnsetNames...), t.Env...)
}

// setEnvironment takes the new value of each variable, or nil to remove it.
func (t *Test) setEnvironment(values map[string]*string) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if values[name] == nil {
			t.UnsetNames = append(t.UnsetNames, name)
		} else {
			t.Env = append(t.Env, name+"="+*values[name])
		}
	}
}

// convertSeconds returns at most a century, so that neither the result nor a deadline overflows.
func convertSeconds(seconds float64) time.Duration {
	const maxSeconds = 100 * 365 * 24 * 3600
	return time.Duration(min(seconds, maxSeconds) * float64(time.Second))
}
