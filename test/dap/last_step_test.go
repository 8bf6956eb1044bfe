package dap_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// isCompleteStop is false for a partial stop, which a loaded host can cause. That must be announced, since a late node may have threads.
func isCompleteStop(t *testing.T, event *dapclient.Message) bool {
	return event.Event == "stopped" && harness.DecodeJSON[dapclient.Stopped](t, string(event.Body)).Complete
}

func TestStepOverTheEndOfMainGivesNoStop(t *testing.T) {
	harness.SkipUnlessLong(t)
	cluster := borrowCluster(t)
	// The stop races with the end of the build.
	for range 10 {
		e, _ := launchProgram(t, cluster, "def main():\n    breakpoint()\n")
		e.sendRequest("stepOut", object{"threadId": e.waitForStop().ThreadId})
		event, err := e.WaitForEvent(e.ctx, "stopped", "terminated")
		require.NoError(t, err)
		require.False(t, isCompleteStop(t, event))
	}
}

func TestStepOverTheEndOfMainStopsInAnotherThread(t *testing.T) {
	harness.SkipUnlessLong(t)
	e, _ := launchProgram(t, borrowCluster(t), "def wait_forever():\n    receive_message()\ndef main():\n    spawn_thread(wait_forever)\n    breakpoint()\n")
	mainThread := e.waitForStop().ThreadId
	e.sendRequest("stepOut", object{"threadId": mainThread})
	require.NotEqual(t, mainThread, e.waitForStop().ThreadId)
}

func TestStopAfterTheLastEdgeHasAThread(t *testing.T) {
	harness.SkipUnlessLong(t)
	cluster := borrowCluster(t)
	for range 20 {
		e, manifest := startEditor(t, ""), filepath.Join(t.TempDir(), "build.ninja")
		require.NoError(t, os.WriteFile(manifest, []byte("rule create\n  command = touch $out\nbuild output: create\n"), 0o644))
		e.sendRequest("launch", object{"program": manifest, "config": cluster.ConfigPath})
		require.NoError(t, e.SetBreakpoints(e.ctx, manifest, dap.SourceBreakpoint{Line: 3}))
		e.sendRequest("configurationDone", nil)
		e.sendRequest("next", object{"threadId": e.waitForStop().ThreadId})
		event, err := e.WaitForEvent(e.ctx, "stopped", "terminated")
		require.NoError(t, err)
		var listing dap.ThreadsResponseBody
		if isCompleteStop(t, event) && e.CallAdapter(e.ctx, "threads", nil, &listing) == nil {
			require.NotEmpty(t, listing.Threads)
		}
		e.finish()
	}
}
