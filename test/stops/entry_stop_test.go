package stops_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// The node of main is killed in the first call after continue_as or a restart, when the event log has no position of main.
func TestRecoveryDoesNotRepeatTheStopOnEntry(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	for name, call := range map[string]string{"continue_as": "continue_as(finish)", "restart": "finish()"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, directory := harness.StartCluster(t, 4), t.TempDir()
			script := fmt.Sprintf("cd %s; echo >>runs; until [ -e next ]; do sleep 0.05; done", directory)
			program := harness.WriteProgram(t, fmt.Sprintf("def finish():\n    run_command(['sh', '-c', %q])\ndef main():\n    %s\n", script, call))
			waitForRuns := func(expectedCount int) {
				harness.WaitUntil(t, fmt.Sprintf("the command has started %d times", expectedCount), func() bool {
					content, _ := os.ReadFile(filepath.Join(directory, "runs")) // The file is absent before the first run.
					return len(content) >= expectedCount
				})
			}
			adapter := cluster.StartAdapter()
			arguments := dapclient.Object{"program": program, "config": cluster.ConfigPath, "stopOnEntry": true}
			require.NoError(t, adapter.BeginSession(harness.NewContext(t), "launch", arguments, func() error { return nil }))
			stopped, err := adapter.WaitForStop(harness.NewContext(t))
			require.NoError(t, err)
			require.Equal(t, "entry", stopped.Reason)
			snapshot := harness.WaitForCompleteSnapshot(t, adapter)
			require.NoError(t, adapter.ContinueBuild(harness.NewContext(t), stopped.ThreadId))
			if waitForRuns(1); name == "restart" {
				cluster.RunAllstop("restart", snapshot.Build, "1").RequireSuccess(t)
				waitForRuns(2)
			}
			cluster.KillMember(snapshot.Threads[0].Node)
			e2e.CreateFile(t, filepath.Join(directory, "next"))
			build, err := adapter.WaitForEnd(harness.NewContext(t))
			require.NoError(t, err)
			require.Equal(t, "succeeded", build.State, build.Error)
		})
	}
}
