// Package harness runs the allstop binary for tests: clusters of real processes, the command line
// and the debug adapter. It uses the public interface only.
//
// A package that uses it declares: func TestMain(m *testing.M) { harness.RunTests(m) }
//
// StartCluster runs cluster up, and StartPool starts each daemon with flags of its own. StartNetworkPool
// also puts each daemon and the client on a host of its own, in a network whose packets the test controls:
//
//	pool := harness.StartNetworkPool(t, nil, make([][]string, 4)) // node-0 to node-3, controller-0 to controller-2
//	build := pool.Client.SubmitProgram(source)
//	pool.Network.CutTraffic("node-1", "node-*")
//	pool.Network.CutOneWay(pool.GetCoordinator(build).Name, "* !client")
//	pool.Network.BlockDials("*", "node-2")
//	pool.Network.SetConditions("client", "*", testnet.Conditions{BitsPerSecond: 2_000_000, RoundTrip: 50 * time.Millisecond})
//	pool.Network.HealFaults()
//
// Package testnet describes these faults. Only commands and adapters that come from pool.Client reach such a pool.
package harness

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"allstop/internal/base/removal"
	"allstop/test/harness/parallel"

	"github.com/stretchr/testify/require"
)

// Timeout bounds every wait. It only turns a hang into a failure, so it is generous.
const Timeout = 3 * time.Minute

// parallelTestCount is how many clusters keep two cores busy without starving their daemons.
const parallelTestCount = 4

// Most conditions of WaitUntil start a process or fetch metrics, so a long wait polls less often.
const (
	minPollInterval = 20 * time.Millisecond
	maxPollInterval = 160 * time.Millisecond
)

// binaryVariable names an existing binary to test, such as one built with -race.
const binaryVariable = "ALLSTOP_TEST_BINARY"

// longTestsVariable enables the tests that call SkipUnlessLong, and the packages that call RunLongTests.
const longTestsVariable = "ALLSTOP_LONG_TESTS"

var binary string

// packageDirectory is removed after the last test.
var packageDirectory string

// cacheDirectory replaces that of the user, whose saved outputs and debugger history tests must not touch.
var cacheDirectory string

// RunTests builds the binary and runs the tests.
func RunTests(m *testing.M) {
	parallel.RaiseLimit(parallelTestCount)
	// Children inherit an ignored signal, as under nohup, but not a handler.
	for _, ignored := range []os.Signal{syscall.SIGHUP, syscall.SIGINT} {
		if signal.Ignored(ignored) {
			signal.Notify(make(chan os.Signal, 1), ignored)
		}
	}
	directory, err := os.MkdirTemp("", "allstop-test-")
	if err == nil {
		err = os.Chmod(directory, 0o755)
	}
	packageDirectory, cacheDirectory = directory, filepath.Join(directory, "cache")
	// The records of excluded files must not stay in the user's state directory.
	err = errors.Join(err, os.Setenv("XDG_STATE_HOME", filepath.Join(directory, "state")))
	if binary = os.Getenv(binaryVariable); binary == "" && err == nil {
		binary = filepath.Join(directory, "allstop")
		// Unlike go build, go run keeps the linked binary in Go's cache, so all packages share one link.
		build := exec.Command("go", "run", "-exec", "cp", "allstop/cmd/allstop", binary)
		build.Stderr = os.Stderr
		err = build.Run()
	}
	exitCode := 1
	if err == nil {
		exitCode = m.Run()
	} else {
		fmt.Fprintln(os.Stderr, "build allstop:", err)
	}
	if err := stopReusableClusters(); err != nil {
		fmt.Fprintln(os.Stderr, "stop the reusable clusters:", err)
		exitCode = 1
	}
	_ = removal.RemoveTree(directory)
	os.Exit(exitCode)
}

// RunLongTests is RunTests for a package that has only long tests. They also run if -run or -bench selects them.
func RunLongTests(m *testing.M) {
	isSelection := func(argument string) bool {
		return strings.HasPrefix(argument, "-test.run") || strings.HasPrefix(argument, "-test.bench")
	}
	if os.Getenv(longTestsVariable) == "1" || slices.ContainsFunc(os.Args, isSelection) {
		RunTests(m)
	}
	fmt.Printf("set %s=1 to run the long tests of this package\n", longTestsVariable)
	if err := flag.Set("test.run", "^$"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// SkipUnlessLong leaves a slow test to .ci/run. test/README.md says which tests may call it.
func SkipUnlessLong(t testing.TB) {
	t.Helper()
	if os.Getenv(longTestsVariable) != "1" {
		t.Skipf("set %s=1 to run this long test", longTestsVariable)
	}
}

// SkipWithoutPrograms skips the test unless each of names is in PATH or is the path of a program.
func SkipWithoutPrograms(t testing.TB, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			t.Skipf("%v; .ci/run installs it", err)
		}
	}
}

// ReadFile returns the content of the file at path, which must exist.
func ReadFile(t testing.TB, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// GetBinary returns the path of the binary under test.
func GetBinary() string { return binary }

// GetRepositoryPath returns the absolute path of a file of the repository.
func GetRepositoryPath(elements ...string) string {
	_, file, _, _ := runtime.Caller(0)
	return filepath.Join(append([]string{filepath.Dir(file), "..", ".."}, elements...)...)
}

// NewContext returns a context that ends with the test or after Timeout.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// Result is a finished run of the binary.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// NewCommand returns a command of the binary that inherits no client configuration.
func NewCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "ALLSTOP_CONFIG=") })
	command.Env = append(command.Env, "XDG_CACHE_HOME="+cacheDirectory)
	command.WaitDelay = time.Second
	return command
}

// RunCommand runs command to its end.
func RunCommand(t testing.TB, command *exec.Cmd) Result {
	t.Helper()
	// An expiry fails the test, and a busy host can take seconds to deliver the end of the output.
	command.WaitDelay = 30 * time.Second
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); err != nil {
		_, exited := errors.AsType[*exec.ExitError](err)
		require.True(t, exited, "run %v: %v", command.Args, err)
	}
	return Result{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}

// RunAllstop runs the binary without a client configuration.
func RunAllstop(t testing.TB, arguments ...string) Result {
	t.Helper()
	return RunCommand(t, NewCommand(NewContext(t), arguments...))
}

// RequireSuccess fails the test unless the exit code is 0, and returns the standard output.
func (r Result) RequireSuccess(t testing.TB) string {
	t.Helper()
	require.Zero(t, r.ExitCode, "stdout: %s\nstderr: %s", r.Stdout, r.Stderr)
	return r.Stdout
}

// DecodeJSON parses text as JSON.
func DecodeJSON[T any, Text ~string | ~[]byte](t testing.TB, text Text) T {
	t.Helper()
	var value T
	require.NoError(t, json.Unmarshal([]byte(text), &value), "JSON: %s", text)
	return value
}

// WriteProgram writes source as build.star in a new workspace, and returns its path.
func WriteProgram(t testing.TB, source string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "build.star")
	require.NoError(t, os.WriteFile(path, []byte(source), 0o644))
	return path
}

// WaitUntil polls condition until it is true, and fails the test after Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for startTime := time.Now(); !condition(); {
		elapsed := time.Since(startTime)
		require.True(t, elapsed < Timeout, "timed out waiting until %s", description)
		time.Sleep(min(max(elapsed/4, minPollInterval), maxPollInterval))
	}
}

// CreateSearchableDirectory is t.TempDir for the data of a node, whose commands run as another user if
// the test runs as root.
func CreateSearchableDirectory(t testing.TB) string {
	t.Helper()
	directory := t.TempDir()
	t.Cleanup(func() { _ = removal.RemoveTree(directory) }) // The cleanup of t.TempDir reports what is left.
	require.NoError(t, errors.Join(os.Chmod(filepath.Dir(directory), 0o755), os.Chmod(directory, 0o755)))
	return directory
}
