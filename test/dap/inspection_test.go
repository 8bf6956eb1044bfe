package dap_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestVariablesArePagedAndMayBeCyclic(t *testing.T) {
	e, _ := launchProgram(t, borrowCluster(t), `
LIMIT = 2500

def inspect(numbers):
    cycle = {"name": "ring"}
    cycle["self"] = cycle
    return len(numbers) # stop

def main():
    outer_name = "outer"
    return inspect(list(range(LIMIT)))
`, "stop")
	e.waitForStop()
	locals := e.getScope(1, "Locals")
	require.Equal(t, locals, e.getScope(1, "Locals"))
	require.Equal(t, "2500", e.getScope(1, "Globals")["LIMIT"].Value)
	require.Empty(t, e.getScope(1, "Command"))

	numbers := locals["numbers"]
	require.Equal(t, 2500, numbers.IndexedVariables)
	getPage := func(filter string, start, count int) []dap.Variable {
		arguments := object{"variablesReference": numbers.VariablesReference, "filter": filter, "start": start, "count": count}
		return callAdapter[dap.VariablesResponseBody](e, "variables", arguments).Variables
	}
	page := getPage("indexed", 2498, 100)
	require.Len(t, page, 2)
	require.Equal(t, "2499", page[1].Value)
	require.Empty(t, getPage("named", 0, 0))
	require.Empty(t, getPage("indexed", 9000, 10))

	ranges := e.listChildren(numbers)
	require.Len(t, ranges, 3)
	require.Equal(t, "[2000..2499]", ranges[2].Name)
	require.Equal(t, page, e.listChildren(ranges[2])[498:])

	cycle := locals["cycle"]
	for range 5 {
		cycle = e.listChildren(cycle)[1]
	}
	require.Equal(t, `"ring"`, e.evaluateInThread(1, e.listChildren(cycle)[0].EvaluateName))

	secondPage := callAdapter[dap.StackTraceResponseBody](e, "stackTrace", object{"threadId": 1, "startFrame": 1, "levels": 5})
	require.Equal(t, dap.StackTraceResponseBody{StackFrames: e.getStack(1)[1:], TotalFrames: 2}, secondPage)
	outerFrame := secondPage.StackFrames[0].Id
	require.Equal(t, `"outer"`, callAdapter[dap.EvaluateResponseBody](e, "evaluate", object{"frameId": outerFrame, "expression": "outer_name", "context": "hover"}).Result)
	for text, expected := range map[string]string{"len(outer_n": "outer_name", "outer_name.upp": "upper", ":sta": "stacks"} {
		targets := callAdapter[dap.CompletionsResponseBody](e, "completions", object{"frameId": outerFrame, "text": text + ")", "column": len(text) + 1}).Targets
		require.Len(t, targets, 1)
		require.Equal(t, expected, targets[0].Label)
	}
	e.expectResult("2500")
}

func TestScopesShowMessagesCommandAndArtifacts(t *testing.T) {
	e, _ := launchProgram(t, borrowCluster(t), `
def compile_unit():
    header = write_artifact("int x;")
    run_command(["sh", "-c", "echo started; sleep 600"], inputs = {"x.h": header})

def main():
    child = spawn_thread(compile_unit, name = "a.c", labels = {"os": "windows"})
    send_message(child, ("go", [1, 2]))
    join_thread(child)
`)
	e.pauseUntil("the command has printed", func(snapshot dapclient.Snapshot) bool {
		return len(snapshot.Threads) == 2 && snapshot.Threads[1].Activity == "command" &&
			strings.Contains(e.getScope(snapshot.Threads[1].ID, "Command")["stdout"].Value, "started")
	})
	child := e.listThreads()[1].Id
	command := e.getScope(child, "Command")
	require.Contains(t, command["argv"].Value, "sleep 600")
	require.Contains(t, command["node"].Value, "node-2")
	require.Contains(t, e.getScope(child, "Artifacts"), "header")

	message := e.getScope(child, "Messages")["from 1 (main) #1, mailbox"]
	require.Equal(t, `("go", [1, 2])`, message.Value)
	require.Equal(t, "2", e.listChildren(e.listChildren(message)[1])[1].Value)
	require.Len(t, e.getScope(1, "Messages"), 1)
	require.Contains(t, e.evaluateInThread(1, ":messages"), `from 1 (main) #1, mailbox: ("go", [1, 2])`)
	require.Contains(t, e.evaluateInThread(1, ":timing"), "snapshot published")
}

func TestConsoleNamesJoinCycleAndFiltersThreads(t *testing.T) {
	cluster := borrowCluster(t)
	build := cluster.SubmitProgram(`
def join_peer():
    join_thread(receive_message())

def main():
    left, right = spawn_thread(join_peer, name = "left"), spawn_thread(join_peer, name = "right")
    send_message(left, right)
    send_message(right, left)
    join_thread(left)
`)
	e := attachEditor(t, cluster, "vscode", build)
	harness.WaitUntil(t, "threads lists the running threads", func() bool { return len(e.listThreads()) == 3 })
	e.pauseUntil("the deadlock is reported", func(dapclient.Snapshot) bool { return strings.Contains(e.evaluateInThread(1, ":waits"), "Deadlock") })
	require.Regexp(t, `Join cycle of 2 threads: \d+ \(left\) -> \d+ \(right\) -> \d+ \(left\)`, e.evaluateInThread(1, ":waits"))
	require.Contains(t, e.evaluateInThread(1, ":stacks function=join_peer"), "2 threads [join]")
	require.Regexp(t, `^on node-\d, spawned by thread 1$`, e.getStack(e.listThreads()[1].Id)[1].Name)

	require.Equal(t, "Showing 2 of 3 threads.", e.evaluateInThread(1, ":filter right"))
	e.waitForStop()
	require.False(t, slices.ContainsFunc(e.listThreads(), func(thread dap.Thread) bool { return thread.Name == "left" }))
	require.Contains(t, joinOutput(e.finish(), "console"), "nothing can make progress")
}

func TestEditedSourceIsServedAsSubmitted(t *testing.T) {
	e, program := launchProgram(t, borrowCluster(t), "def main():\n    value = 1 # first\n    return value # second\n", "first")
	stopped := e.waitForStop()
	require.NoError(t, os.WriteFile(program.path, []byte("# edited\n"), 0o644))
	source := e.getStack(e.runToStop("next", stopped).ThreadId)[0].Source
	require.Equal(t, program.source, callAdapter[dap.SourceResponseBody](e, "source", object{"sourceReference": source.SourceReference}).Content)
	copied, err := os.ReadFile(source.Path)
	require.NoError(t, err)
	require.Equal(t, program.source, string(copied))

	arguments := object{"source": object{"sourceReference": source.SourceReference}, "breakpoints": []object{{"line": 2}}}
	require.True(t, callAdapter[dap.SetBreakpointsResponseBody](e, "setBreakpoints", arguments).Breakpoints[0].Verified)
	e.finish()
	require.NoFileExists(t, source.Path)
}
