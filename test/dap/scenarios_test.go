package dap_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// The tests of this file reproduce defects that were reported for other debuggers.

// golang/vscode-go issue 130.
func TestEverySimultaneousHitIsVisibleOnce(t *testing.T) {
	e, _ := launchProgram(t, borrowCluster(t), `
def cross(index, start_time):
    sleep_ms(max(0, start_time - get_time_ms()))
    return index # crossing

def main():
    start_time = get_time_ms() + 500
    threads = [spawn_thread(cross, index, start_time) for index in range(200)]
    total = 0
    for thread in threads:
        total += join_thread(thread)
    return total # end
`, "crossing", "end")
	hitCounts := map[int]int{}
	stopped := e.waitForStop()
	for ; stopped.ThreadId != 1; stopped = e.runToStop("continue", stopped) {
		hitCount := 0
		for _, thread := range e.getSnapshot().Threads {
			if thread.Hit {
				hitCount++
				hitCounts[e.evaluateInteger(thread.ID, "index")]++
			}
		}
		require.Equal(t, hitCount, stopped.HitCount)
	}
	for index := range 200 {
		require.Equal(t, 1, hitCounts[index], "hits of thread with index %d", index)
	}
	e.expectResult("19900")
}

// go-delve/delve issue 387.
func TestInterruptedStepLeavesNothingBehind(t *testing.T) {
	e, program := launchProgram(t, borrowCluster(t), `
def interrupt(parent):
    receive_message()
    value = 41 # interruption
    value += 1 # second
    send_message(parent, value)

def ask(child):
    send_message(child, "go")
    return receive_message()

def main():
    child = spawn_thread(interrupt, get_current_thread())
    answer = ask(child) # step
    return answer
`, "step", "interruption")
	stopped := e.runToStop("next", e.waitForStop())
	require.Equal(t, "breakpoint", stopped.Reason)
	require.Contains(t, stopped.Description, "the step was cancelled")
	e.expectLine(stopped, program, "interruption")

	stopped = e.runToStop("next", stopped)
	require.Equal(t, "step", stopped.Reason)
	e.expectLine(stopped, program, "second")
	e.expectResult("42")
}

// loopProgram runs for three seconds of its own clock.
const loopProgram = `
def count():
    total = 0
    while get_time_ms() < 3000:
        sleep_ms(5) # loop
    return 1

def main():
    threads = [spawn_thread(count) for _ in range(8)]
    return len([join_thread(thread) for thread in threads])
`

// golang/vscode-go issue 2368 and go-delve/delve issue 2445.
func TestDetachReleasesBuildInEveryState(t *testing.T) {
	for _, state := range []string{"running", "stopping", "stopped"} {
		for _, ending := range []string{"disconnect", "end of input"} {
			t.Run(state+" "+ending, func(t *testing.T) {
				cluster, program := borrowCluster(t), writeProgram(t, loopProgram)
				build := program.submitTo(t, cluster)
				cluster.RunAllstop("pause", build).RequireSuccess(t)
				e := attachEditor(t, cluster, "", build)
				stopped := e.waitForStop()
				switch state {
				case "running":
					breakpoint := dap.SourceBreakpoint{Line: program.findLine("loop"), Condition: "total > 0"}
					require.NoError(t, e.SetBreakpoints(e.ctx, program.path, breakpoint))
					e.sendRequest("continue", nil)
				case "stopping":
					e.setBreakpoints(program, "loop")
					e.sendRequest("continue", nil)
					e.SendRequest("pause", nil)
				case "stopped":
					e.setBreakpoints(program, "loop")
					e.runToStop("continue", stopped)
				}
				if ending == "disconnect" {
					e.sendRequest("disconnect", nil)
				}
				e.finish()
				require.JSONEq(t, "8", string(cluster.WaitForBuild(build).Result))
			})
		}
	}
}

// bazelbuild/bazel issue 13387.
func TestFailingInspectionFailsAlone(t *testing.T) {
	e, _ := launchProgram(t, borrowCluster(t), `
def get_broken_field(record):
    return record.absent

def spin():
    while True:
        pass

def main():
    record = struct(items = [1, 2])
    return record.items # end
`, "end")
	e.waitForStop()
	before := callAdapter[object](e, "allstop/snapshot", nil)
	for expression, expectedMessage := range map[string]string{
		"get_broken_field(record)": "absent",
		"record.items[5]":          "out of range",
		"record.items.append(3)":   "",
		"print(1)":                 "",
		"spin()":                   "",
		"1 +":                      "",
		"stacks":                   "the console command is :stacks",
	} {
		e.expectRefusal("evaluate", object{"expression": expression, "context": "repl"}, expectedMessage)
	}
	e.expectRefusal("variables", object{"variablesReference": 1 << 30}, "unknown")
	e.expectRefusal("next", object{"threadId": 99}, "thread 99")
	e.expectRefusal("launch", object{"program": "other.star"}, "already has a build")
	e.expectRefusal("configurationDone", nil, "already received")
	e.expectRefusal("evaluate", object{"expression": strings.Repeat("1", 5<<20)}, "exceeds the limit")
	truncated := `{"seq": 9999, "type": "request", "command": "continue"`
	require.NoError(t, e.WriteRaw(fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(truncated), truncated)))

	require.Equal(t, "[1, 2]", e.evaluateInThread(1, "record.items"))
	require.Equal(t, before, callAdapter[object](e, "allstop/snapshot", nil))
	e.expectResult("[1, 2]")
}

// go-delve/delve issue 2526.
func TestSymlinkedCheckoutUsesEditorPaths(t *testing.T) {
	cluster := borrowCluster(t)
	submitted := writeProgram(t, "load(\"lib/größe b.star\", \"wait\")\ndef main():\n    while True:\n        wait()\n")
	checkout, link := filepath.Dir(submitted.path), filepath.Join(t.TempDir(), "link")
	library := program{filepath.Join(link, "lib", "größe b.star"), "def wait():\n    sleep_ms(5) # loop\n"}
	require.NoError(t, os.Symlink(checkout, link))
	require.NoError(t, os.Mkdir(filepath.Dir(library.path), 0o755))
	require.NoError(t, os.WriteFile(library.path, []byte(library.source), 0o644))
	build := submitted.submitTo(t, cluster)

	for _, workspace := range []string{link, checkout, ""} {
		e := startEditor(t, "")
		e.sendRequest("attach", object{"build": build, "config": cluster.ConfigPath, "workspace": workspace})
		e.setBreakpoints(library, "loop")
		e.sendRequest("configurationDone", nil)
		stack := e.getStack(e.waitForStop().ThreadId)
		require.Equal(t, &dap.Source{Name: "größe b.star", Path: library.path}, stack[0].Source)
		require.Equal(t, &dap.Source{Name: "build.star", Path: filepath.Join(link, "build.star")}, stack[1].Source)
		e.finish()
	}
	require.Equal(t, "cancelled", killBuild(t, cluster, build).State)
}

func killBuild(t *testing.T, cluster *harness.Cluster, build string) dapclient.Build {
	cluster.RunAllstop("kill", build).RequireSuccess(t)
	return cluster.WaitForBuild(build)
}
