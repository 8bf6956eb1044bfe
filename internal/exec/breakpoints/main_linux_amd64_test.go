package breakpoints_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

// testTimeout is long, because commands get little time on a loaded machine.
const testTimeout = 2 * time.Minute

func TestMain(m *testing.M) {
	command.RunHelperIfRequested()
	os.Exit(m.Run())
}

// compileProgram runs commandLine, which names a file of testdata, and returns the path of its output.
func compileProgram(t testing.TB, commandLine string) string {
	argv, path := strings.Fields(commandLine), filepath.Join(t.TempDir(), "program")
	if err := exec.Command(argv[0], "--version").Run(); err != nil {
		t.Skip(err)
	}
	compiler := exec.Command(argv[0], append(argv[1:], "-o", path)...)
	compiler.Dir = "testdata"
	output, err := compiler.CombinedOutput()
	require.NoError(t, err, string(output))
	return path
}

// findMarker returns a breakpoint on the line of a file of testdata that ends with the comment marker.
func findMarker(t testing.TB, file, marker string) *pb.Breakpoint {
	content, err := os.ReadFile(filepath.Join("testdata", file))
	require.NoError(t, err)
	before, _, found := strings.Cut(string(content), "// "+marker+"\n")
	require.True(t, found, marker)
	return &pb.Breakpoint{File: file, Line: uint32(strings.Count(before, "\n") + 1)}
}

// fixture runs commands in place, and records their hits.
type fixture struct {
	t     testing.TB
	group *command.Group

	mutex    sync.Mutex
	hits     []*pb.Hit
	problems string
}

func newFixture(t testing.TB, freezer string) *fixture {
	runner, err := command.NewInPlaceRunner(freezer)
	if err != nil && freezer == command.FreezerCgroup {
		t.Skip(err)
	}
	require.NoError(t, err)
	t.Cleanup(runner.Close)
	return &fixture{t: t, group: runner.NewGroup("test")}
}

// setBreakpoints gives each of breakpoints its index as its id.
func (f *fixture) setBreakpoints(breakpoints ...*pb.Breakpoint) {
	set := (&pb.BreakpointSet{Breakpoints: breakpoints}).CloneVT()
	for index, breakpoint := range set.Breakpoints {
		breakpoint.Id, breakpoint.IsNative = uint32(index), true
	}
	f.group.SetBreakpoints(set, func(status *pb.BreakpointStatus) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.problems += status.Problem
	})
}

func (f *fixture) takeHits() (hits []*pb.Hit) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	hits, f.hits = f.hits, nil
	return hits
}

func (f *fixture) startCommand(argv ...string) *command.Command {
	started, err := f.group.NewCommand()
	require.NoError(f.t, err)
	require.NoError(f.t, started.StartProcess(f.t.Context(), command.Process{Argv: argv, Env: os.Environ(), HandleHit: func(_ context.Context, hit *pb.Hit) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.hits = append(f.hits, hit)
	}}))
	return started
}

// outcome has the first line of a command's output, since a sanitizer's report has addresses.
type outcome struct {
	exitCode  int
	firstLine string
}

func (f *fixture) waitForOutcome(started *command.Command) outcome {
	defer started.Close()
	select {
	case <-started.Done():
	case <-time.After(testTimeout):
		f.t.Fatal("the command has not ended")
	}
	output, _ := started.ReadOutput()
	firstLine, _, _ := strings.Cut(string(output), "\n")
	require.NotContains(f.t, string(output), "fatal error")
	return outcome{started.GetExit().Code, firstLine}
}

// collectHits returns the hits of each of breakpoints in a run of argv, which must end as it does without them.
func (f *fixture) collectHits(argv []string, breakpoints ...*pb.Breakpoint) [][]*pb.Hit {
	f.setBreakpoints()
	expected := f.waitForOutcome(f.startCommand(argv...))
	f.setBreakpoints(breakpoints...)
	require.Equal(f.t, expected, f.waitForOutcome(f.startCommand(argv...)), argv)
	hits := make([][]*pb.Hit, len(breakpoints))
	for _, hit := range f.takeHits() {
		for _, id := range hit.BreakpointIds {
			hits[id] = append(hits[id], hit)
		}
	}
	return hits
}

func (f *fixture) waitForProblem(text string) {
	require.Eventually(f.t, func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return strings.Contains(f.problems, text)
	}, testTimeout, time.Millisecond, text)
}
