// Package e2e has assertions on builds, debug sessions and processes, for tests on clusters of real processes.
package e2e

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// RequireResult fails the test unless build succeeded with the JSON value expected.
func RequireResult(t testing.TB, expected string, build dapclient.Build) {
	t.Helper()
	require.Equal(t, "succeeded", build.State, build.Error)
	require.JSONEq(t, expected, string(build.Result))
}

// RequireFailure fails the test unless build failed with an error that contains all of expectedTexts.
func RequireFailure(t *testing.T, build dapclient.Build, expectedTexts ...string) {
	t.Helper()
	require.Equal(t, "failed", build.State, "result: %s", build.Result)
	for _, expected := range expectedTexts {
		require.Contains(t, build.Error, expected)
	}
}

// Session is a build that runs under a debug adapter.
type Session struct {
	*dapclient.Client
	t       *testing.T
	Context context.Context
}

// LaunchProgram sets a breakpoint on the line of source that ends in "# break", if there is one.
func LaunchProgram(t *testing.T, cluster *harness.Cluster, source string, params map[string]string) Session {
	t.Helper()
	s := Session{Client: cluster.WithTest(t).StartAdapter(), t: t, Context: harness.NewContext(t)}
	path := harness.WriteProgram(t, source)
	require.NoError(t, s.BeginSession(s.Context, "launch", dapclient.Object{"program": path, "config": cluster.ConfigPath, "params": params}, func() error {
		if line := dapclient.FindLine(source, "# break"); line > 0 {
			return s.SetBreakpoints(s.Context, path, dap.SourceBreakpoint{Line: line})
		}
		return nil
	}))
	return s
}

// RequireStop waits for the next stopped event.
func (s Session) RequireStop() dapclient.Stopped {
	s.t.Helper()
	stopped, err := s.WaitForStop(s.Context)
	require.NoError(s.t, err)
	return stopped
}

// RequireSnapshot returns the snapshot of the present stop.
func (s Session) RequireSnapshot() dapclient.Snapshot {
	s.t.Helper()
	snapshot, err := s.GetSnapshot(s.Context)
	require.NoError(s.t, err)
	return snapshot
}

// RequireCompleteSnapshot admits late nodes first. On an overloaded host a node may miss the deadline of a stop.
func (s Session) RequireCompleteSnapshot(cluster *harness.Cluster) dapclient.Snapshot {
	s.t.Helper()
	snapshot := s.RequireSnapshot()
	harness.WaitUntil(s.t, "the snapshot is complete", func() bool {
		if !snapshot.Complete {
			cluster.RunAllstop("refresh", snapshot.Build).RequireSuccess(s.t)
			snapshot = s.RequireSnapshot()
			s.TakeEvents("stopped")
		}
		return snapshot.Complete
	})
	return snapshot
}

// RequireEnd waits for the end of the build.
func (s Session) RequireEnd() dapclient.Build {
	s.t.Helper()
	build, err := s.WaitForEnd(s.Context)
	require.NoError(s.t, err)
	return build
}

// ResumeBuild sends a continue request.
func (s Session) ResumeBuild(threadID int) {
	s.t.Helper()
	require.NoError(s.t, s.ContinueBuild(s.Context, threadID))
}

// FindThread fails the test unless snapshot has a thread called name.
func FindThread(t *testing.T, snapshot dapclient.Snapshot, name string) dapclient.Thread {
	t.Helper()
	for _, thread := range snapshot.Threads {
		if thread.Name == name {
			return thread
		}
	}
	require.FailNow(t, "no such thread", "%s in %+v", name, snapshot)
	return dapclient.Thread{}
}

// ReadFile returns "" for a file that does not exist yet.
func ReadFile(path string) string {
	content, _ := os.ReadFile(path)
	return string(content)
}

// IsProcessAlive takes the text of a pid file. A zombie counts as dead.
func IsProcessAlive(pid string) bool {
	stat := ReadFile(fmt.Sprintf("/proc/%s/stat", strings.TrimSpace(pid)))
	return stat != "" && !strings.Contains(stat, ") Z ")
}

// WaitForFile returns the content of path once it holds a whole line.
func WaitForFile(t *testing.T, path string) string {
	t.Helper()
	harness.WaitUntil(t, path+" is written", func() bool { return strings.HasSuffix(ReadFile(path), "\n") })
	return ReadFile(path)
}

// WaitForFileFunction is a Starlark function with which a test holds a thread until it creates a file.
const WaitForFileFunction = `
def wait_for_file(path):
    while run_command(["test", "-e", path], check = False).exit_code:
        sleep_ms(20)
`

// CreateFile creates an empty file.
func CreateFile(t testing.TB, path string) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, nil, 0o644))
}
