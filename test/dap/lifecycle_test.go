package dap_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// Helix ends its adapter with SIGKILL.
func TestKilledAdapterCleansUp(t *testing.T) {
	cluster := borrowCluster(t)
	e, program := launchProgram(t, cluster, twoStopProgram, "first")
	build := e.getBuildID()
	e.waitForStop()
	require.NoError(t, os.Remove(program.path))
	copyPath := e.getStack(1)[0].Source.Path
	require.FileExists(t, copyPath)
	require.NoError(t, e.GetProcess().Kill())
	require.Equal(t, "cancelled", cluster.WaitForBuild(build).State)
	require.NoDirExists(t, filepath.Dir(copyPath))

	e, build = attachAtStop(t, cluster, "hx")
	require.NoError(t, e.GetProcess().Kill())
	require.Equal(t, "succeeded", cluster.WaitForBuild(build).State)
}

// attachAtStop returns the only session of a stopped build that it has not launched.
func attachAtStop(t *testing.T, cluster *harness.Cluster, clientID string) (e *editor, build string) {
	launcher, _ := launchProgram(t, cluster, twoStopProgram, "first")
	build = launcher.getBuildID()
	launcher.waitForStop()
	e = attachEditor(t, cluster, clientID, build)
	e.waitForStop()
	launcher.sendRequest("disconnect", object{"terminateDebuggee": false})
	launcher.finish()
	return e, build
}

func TestLeavingAnEditorKeepsAnAttachedBuild(t *testing.T) {
	cluster := borrowCluster(t)
	for _, clientID := range []string{"dape", "hx", "zed"} {
		e, build := attachAtStop(t, cluster, clientID)
		e.sendRequest("terminate", nil)
		e.waitForEvent("terminated")
		require.Equal(t, "succeeded", cluster.WaitForBuild(build).State, clientID)
	}
}

func TestSlowLaunchIsAnsweredBeforeEditorsCancelIt(t *testing.T) {
	cluster := startCluster(t)
	config := cluster.WriteSlowConfig(250_000)
	launch := func(t *testing.T, clientID string, size int64, timeout time.Duration) (*editor, program) {
		t.Parallel()
		e, program := startEditor(t, clientID), writeProgram(t, twoStopProgram)
		cluster.WithTest(t).WriteRandomFile(program.path, "data", size)
		startTime := time.Now()
		e.sendRequest("launch", object{"program": program.path, "config": config})
		require.Less(t, time.Since(startTime), timeout)
		require.Empty(t, e.TakeEvents("allstop/build"))
		return e, program
	}
	t.Run("it goes on", func(t *testing.T) {
		e, program := launch(t, "dape", 2_600_000, 10*time.Second)
		e.waitForOutput("the upload of the workspace")
		e.waitForEvent("allstop/build")
		e.setBreakpoints(program, "second")
		e.sendRequest("configurationDone", nil)
		e.expectLine(e.waitForStop(), program, "second")
		e.expectResult("2")
	})
	t.Run("it is terminated", func(t *testing.T) {
		e, _ := launch(t, "neovim", 8_000_000, 10*time.Second)
		e.sendRequest("terminate", nil)
		e.waitForEvent("terminated")
		require.Empty(t, listEvents(e.finish(), "allstop/build"))
	})
	t.Run("it fails", func(t *testing.T) {
		t.Parallel()
		failing := harness.StartCluster(t, 3, "--controllers", "1")
		e, program := startEditor(t, "neovim"), writeProgram(t, twoStopProgram)
		for _, name := range []string{"node-0", "node-1"} {
			failing.KillMember(name)
		}
		failing.WriteRandomFile(program.path, "data", 1000)
		e.sendRequest("launch", object{"program": program.path, "config": failing.ConfigPath})
		e.waitForOutput("needs 2 nodes in service")
		// The next attempt reads the workspace again.
		require.NoError(t, os.Remove(filepath.Join(filepath.Dir(program.path), "data")))
		e.waitForOutput("The launch failed")
		e.waitForEvent("exited")
		e.waitForEvent("terminated")
	})
}

func TestParamsArriveInEveryEditorsForm(t *testing.T) {
	cluster := startCluster(t)
	program := writeProgram(t, "def main():\n    return [get_param('count', 0), get_param('fast', False), get_param('text', '')]\n")
	for _, testCase := range []struct {
		params   any
		expected string
	}{
		{object{"count": 9007199254740993, "fast": true, "text": 1.5}, `[9007199254740993,true,"1.5"]`},
		{[]string{"count=4", "", "text=a=b c"}, `[4,false,"a=b c"]`},
		{[]string{}, `[0,false,""]`},
		{false, `[0,false,""]`},
	} {
		e := startEditor(t, "")
		e.expectRefusal("launch", object{"program": program.path, "params": []string{"count"}}, "expected KEY=VALUE")
		e.expectRefusal("launch", object{"program": program.path, "params": object{"count": []int{1}}}, `"count" in params`)
		e.sendRequest("launch", object{"program": program.path, "config": cluster.ConfigPath, "params": testCase.params})
		e.sendRequest("configurationDone", nil)
		require.Equal(t, testCase.expected, string(e.waitForEnd().Result))
	}

	// Helix sends the id in "attach 5" as a number.
	require.Equal(t, "b-5", writeProgram(t, "def main():\n    receive_message()\n").submitTo(t, cluster))
	e := startEditor(t, "hx")
	e.sendRequest("attach", object{"build": 5, "config": cluster.ConfigPath})
	require.Equal(t, "b-5", harness.DecodeJSON[dapclient.Build](t, e.waitForEvent("allstop/build").Body).Build)
}

func TestNoDebugNeverStops(t *testing.T) {
	cluster := borrowCluster(t)
	e, program := startEditor(t, "vscode"), writeProgram(t, "def main():\n    breakpoint()\n    print('passed') # line\n    fail('at the end')\n")
	e.sendRequest("launch", object{"program": program.path, "config": cluster.ConfigPath, "noDebug": true, "stopOnEntry": true})
	require.False(t, e.requestBreakpoint(program.path, program.findLine("line")).Verified)
	e.sendRequest("configurationDone", nil)
	require.Contains(t, e.waitForEnd().Error, "at the end")
	require.Equal(t, "[main] passed\n", joinOutput(e.finish(), "stdout"))
}
