// Package e2e_test checks builds, stops and recovery on clusters of real processes.
package e2e_test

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

func TestMain(m *testing.M) { harness.Main(m) }

func requireResult(t *testing.T, expected string, build dapclient.Build) {
	t.Helper()
	require.Equal(t, "succeeded", build.State, build.Error)
	require.JSONEq(t, expected, string(build.Result))
}

func requireFailure(t *testing.T, build dapclient.Build, expectedTexts ...string) {
	t.Helper()
	require.Equal(t, "failed", build.State, "result: %s", build.Result)
	for _, expected := range expectedTexts {
		require.Contains(t, build.Error, expected)
	}
}

// session is a build that runs under a debug adapter.
type session struct {
	*dapclient.Client
	t   *testing.T
	ctx context.Context
}

// launchProgram sets a breakpoint on the line of source that ends in "# break", if there is one.
func launchProgram(t *testing.T, cluster *harness.Cluster, source string, params map[string]string) session {
	t.Helper()
	s := session{Client: harness.StartAdapter(t), t: t, ctx: harness.NewContext(t)}
	path := harness.WriteProgram(t, source)
	require.NoError(t, s.Begin(s.ctx, "launch", dapclient.Object{"program": path, "config": cluster.ConfigPath, "params": params}, func() error {
		if line := dapclient.FindLine(source, "# break"); line > 0 {
			return s.SetBreakpoints(s.ctx, path, dap.SourceBreakpoint{Line: line})
		}
		return nil
	}))
	return s
}

func (s session) requireStop() dapclient.Stopped {
	s.t.Helper()
	stopped, err := s.WaitForStop(s.ctx)
	require.NoError(s.t, err)
	return stopped
}

func (s session) requireSnapshot() dapclient.Snapshot {
	s.t.Helper()
	snapshot, err := s.GetSnapshot(s.ctx)
	require.NoError(s.t, err)
	return snapshot
}

// requireCompleteSnapshot admits late nodes first. On an overloaded host a node may miss the deadline of a stop.
func (s session) requireCompleteSnapshot(cluster *harness.Cluster) dapclient.Snapshot {
	s.t.Helper()
	snapshot := s.requireSnapshot()
	harness.WaitUntil(s.t, "the snapshot is complete", func() bool {
		if !snapshot.Complete {
			cluster.Run("refresh", snapshot.Build).RequireSuccess(s.t)
			snapshot = s.requireSnapshot()
			s.TakeEvents("stopped")
		}
		return snapshot.Complete
	})
	return snapshot
}

func (s session) requireEnd() dapclient.Build {
	s.t.Helper()
	build, err := s.WaitForEnd(s.ctx)
	require.NoError(s.t, err)
	return build
}

func (s session) resumeBuild(threadID int) {
	s.t.Helper()
	require.NoError(s.t, s.Continue(s.ctx, threadID))
}

func findThread(t *testing.T, snapshot dapclient.Snapshot, name string) dapclient.Thread {
	t.Helper()
	for _, thread := range snapshot.Threads {
		if thread.Name == name {
			return thread
		}
	}
	require.FailNow(t, "no such thread", "%s in %+v", name, snapshot)
	return dapclient.Thread{}
}

// readFile returns "" for a file that does not exist yet.
func readFile(path string) string {
	content, _ := os.ReadFile(path)
	return string(content)
}

// isProcessAlive takes the text of a pid file. A zombie counts as dead.
func isProcessAlive(pid string) bool {
	stat := readFile(fmt.Sprintf("/proc/%s/stat", strings.TrimSpace(pid)))
	return stat != "" && !strings.Contains(stat, ") Z ")
}

// waitForFile returns the content of path once it holds a whole line.
func waitForFile(t *testing.T, path string) string {
	t.Helper()
	harness.WaitUntil(t, path+" is written", func() bool { return strings.HasSuffix(readFile(path), "\n") })
	return readFile(path)
}

// waitForFileFunction is a Starlark function with which a test holds a thread until it creates a file.
const waitForFileFunction = `
def wait_for_file(path):
    while run_command(["test", "-e", path], check = False).exit_code:
        sleep_ms(20)
`

func createFile(t *testing.T, path string) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, nil, 0o644))
}
