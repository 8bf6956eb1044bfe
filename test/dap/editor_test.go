// Package dap_test drives the real `allstop dap` binary against clusters of real processes. The
// output of every adapter is checked against the protocol's schema and ordering rules.
package dap_test

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunLongTests(m) }

type object = dapclient.Object

// program is a build program in its own workspace. Tests name its lines by markers in comments.
type program struct {
	path, source string
}

func writeProgram(t *testing.T, source string) program {
	return program{harness.WriteProgram(t, source), source}
}

func (p program) findLine(marker string) int { return dapclient.FindLine(p.source, "# "+marker) }

func (p program) submitTo(t *testing.T, cluster *harness.Cluster) string {
	return harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("run", p.path, "--detach", "--json").RequireSuccess(t)).Build
}

// startCluster makes the test parallel, and starts a cluster with one controller.
func startCluster(t *testing.T) *harness.Cluster {
	t.Parallel()
	return harness.StartCluster(t, 4, "--controllers", "1")
}

// borrowCluster is startCluster for a test that injects no fault.
func borrowCluster(t *testing.T) *harness.Cluster {
	t.Parallel()
	return harness.BorrowCluster(t)
}

// editor is a client of one adapter process. Its methods fail the test on an error.
type editor struct {
	*dapclient.Client
	t   *testing.T
	ctx context.Context
	// finish ends the adapter, and returns all that it has written.
	finish func() []message
}

// startEditor starts and initializes an adapter. An empty clientID is an unknown editor.
func startEditor(t *testing.T, clientID string) *editor {
	ctx, transcriptPath := harness.NewContext(t), filepath.Join(t.TempDir(), "transcript")
	command := exec.CommandContext(ctx, "bash", "-c", `exec "$0" dap > >(exec tee "$1")`, harness.GetBinary(), transcriptPath)
	command.Env = append(os.Environ(), "ALLSTOP_CONFIG=")
	client, err := dapclient.StartClient(command)
	require.NoError(t, err)
	e := &editor{Client: client, t: t, ctx: ctx, finish: sync.OnceValue(func() []message {
		client.Close()
		return readTranscript(t, transcriptPath)
	})}
	t.Cleanup(func() { checkTranscript(t, e.finish()) })
	e.sendRequest("initialize", object{"clientID": clientID, "adapterID": "allstop", "supportsInvalidatedEvent": true})
	return e
}

// launchProgram starts a build of source with a breakpoint on the line of each marker.
func launchProgram(t *testing.T, cluster *harness.Cluster, source string, markers ...string) (*editor, program) {
	e, program := startEditor(t, ""), writeProgram(t, source)
	e.sendRequest("launch", object{"program": program.path, "config": cluster.ConfigPath})
	e.setBreakpoints(program, markers...)
	e.sendRequest("configurationDone", nil)
	return e, program
}

func attachEditor(t *testing.T, cluster *harness.Cluster, clientID, build string) *editor {
	e := startEditor(t, clientID)
	e.sendRequest("attach", object{"build": build, "config": cluster.ConfigPath})
	e.sendRequest("configurationDone", nil)
	return e
}

func callAdapter[Body any](e *editor, command string, arguments object) (body Body) {
	e.t.Helper()
	require.NoError(e.t, e.CallAdapter(e.ctx, command, arguments, &body))
	return body
}

func (e *editor) sendRequest(command string, arguments object) {
	e.t.Helper()
	require.NoError(e.t, e.CallAdapter(e.ctx, command, arguments, nil))
}

func (e *editor) expectRefusal(command string, arguments object, expectedMessage string) {
	e.t.Helper()
	require.ErrorContains(e.t, e.CallAdapter(e.ctx, command, arguments, nil), expectedMessage)
}

func (e *editor) setBreakpoints(program program, markers ...string) {
	e.t.Helper()
	var breakpoints []dap.SourceBreakpoint
	for _, marker := range markers {
		breakpoints = append(breakpoints, dap.SourceBreakpoint{Line: program.findLine(marker)})
	}
	require.NoError(e.t, e.SetBreakpoints(e.ctx, program.path, breakpoints...))
}

func (e *editor) waitForEvent(name string) *dapclient.Message {
	e.t.Helper()
	event, err := e.WaitForEvent(e.ctx, name)
	require.NoError(e.t, err)
	return event
}

func (e *editor) waitForOutput(text string) {
	e.t.Helper()
	for {
		if bytes.Contains(e.waitForEvent("output").Body, []byte(text)) {
			return
		}
	}
}

func (e *editor) waitForStop() dapclient.Stopped {
	e.t.Helper()
	stopped, err := e.WaitForStop(e.ctx)
	require.NoError(e.t, err)
	return stopped
}

// runToStop sends continue or a step for the thread of stopped.
func (e *editor) runToStop(command string, stopped dapclient.Stopped) dapclient.Stopped {
	e.t.Helper()
	e.sendRequest(command, object{"threadId": stopped.ThreadId})
	return e.waitForStop()
}

func (e *editor) waitForEnd() dapclient.Build {
	e.t.Helper()
	build, err := e.WaitForEnd(e.ctx)
	require.NoError(e.t, err)
	return build
}

// expectResult continues, and requires that the build succeeds without another stop.
func (e *editor) expectResult(expectedJSON string) {
	e.t.Helper()
	e.sendRequest("continue", object{"threadId": 1})
	build := e.waitForEnd()
	require.Equal(e.t, "succeeded", build.State, build.Error)
	require.JSONEq(e.t, expectedJSON, string(build.Result))
}

func (e *editor) getBuildID() string {
	return harness.DecodeJSON[dapclient.Build](e.t, e.waitForEvent("allstop/build").Body).Build
}

func (e *editor) getSnapshot() dapclient.Snapshot {
	e.t.Helper()
	return callAdapter[dapclient.Snapshot](e, "allstop/snapshot", nil)
}

func (e *editor) listThreads() []dap.Thread {
	e.t.Helper()
	return callAdapter[dap.ThreadsResponseBody](e, "threads", nil).Threads
}

func (e *editor) getStack(thread int) []dap.StackFrame {
	e.t.Helper()
	return callAdapter[dap.StackTraceResponseBody](e, "stackTrace", object{"threadId": thread}).StackFrames
}

func (e *editor) expectLine(stopped dapclient.Stopped, program program, marker string) {
	e.t.Helper()
	require.Equal(e.t, program.findLine(marker), e.getStack(stopped.ThreadId)[0].Line, "expected a stop at %q: %+v", marker, stopped)
}

func (e *editor) getScope(thread int, name string) map[string]dap.Variable {
	e.t.Helper()
	variables, err := e.GetScope(e.ctx, e.getStack(thread)[0].Id, name)
	require.NoError(e.t, err)
	variablesByName := map[string]dap.Variable{}
	for _, variable := range variables {
		variablesByName[variable.Name] = variable
	}
	return variablesByName
}

func (e *editor) listChildren(variable dap.Variable) []dap.Variable {
	e.t.Helper()
	return callAdapter[dap.VariablesResponseBody](e, "variables", object{"variablesReference": variable.VariablesReference}).Variables
}

func (e *editor) evaluateInThread(thread int, expression string) string {
	e.t.Helper()
	arguments := object{"frameId": e.getStack(thread)[0].Id, "expression": expression, "context": "repl"}
	return callAdapter[dap.EvaluateResponseBody](e, "evaluate", arguments).Result
}

func (e *editor) evaluateInteger(thread int, expression string) int {
	e.t.Helper()
	value, err := strconv.Atoi(e.evaluateInThread(thread, expression))
	require.NoError(e.t, err)
	return value
}

// pauseUntil pauses the build repeatedly until its snapshot satisfies condition.
func (e *editor) pauseUntil(description string, condition func(dapclient.Snapshot) bool) {
	e.t.Helper()
	harness.WaitUntil(e.t, description, func() bool {
		e.sendRequest("pause", object{"threadId": 0})
		stopped := e.waitForStop()
		if stopped.Complete && condition(e.getSnapshot()) {
			return true
		}
		e.sendRequest("continue", nil)
		return false
	})
}
