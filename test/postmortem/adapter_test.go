//go:build linux

package postmortem_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestAdapterRunsBackwards(t *testing.T) {
	t.Parallel()
	cluster, program := harness.StartCluster(t, 4), harness.WriteProgram(t, relayProgram)
	build := cluster.RunProgram(relayProgram).Build
	for name, session := range map[string]struct {
		command   string
		arguments dapclient.Object
	}{
		"live":  {"launch", dapclient.Object{"program": program, "config": cluster.ConfigPath}},
		"ended": {"attach", dapclient.Object{"build": build, "config": cluster.ConfigPath}},
		"core":  {"attach", dapclient.Object{"core": writeDump(t, cluster, build)}},
	} {
		t.Run(name, func(t *testing.T) {
			adapter, ctx := harness.StartAdapter(t), harness.NewContext(t)
			session.arguments["workspace"] = filepath.Dir(program)
			require.NoError(t, adapter.BeginSession(ctx, session.command, session.arguments, nil))
			// requireStop checks the reason of the next stop, its innermost Starlark frame and a value there.
			requireStop := func(expected, expression string) dapclient.Object {
				t.Helper()
				stopped, err := adapter.WaitForStop(ctx)
				require.NoError(t, err)
				if session.command == "launch" && !stopped.Complete {
					harness.WaitForCompleteSnapshot(t, adapter)
				}
				frames, err := adapter.GetStack(ctx, stopped.ThreadId)
				require.NoError(t, err)
				frame := frames[slices.IndexFunc(frames, func(frame dap.StackFrame) bool { return frame.Source != nil && frame.Source.Path == program })]
				value, err := adapter.EvaluateExpression(ctx, frame.Id, expression)
				require.NoError(t, err)
				require.Equal(t, expected, fmt.Sprintf("%s %s:%d %s", stopped.Reason, frame.Name, frame.Line, value))
				return dapclient.Object{"threadId": stopped.ThreadId, "frameId": frame.Id, "expression": ":sender", "context": "repl"}
			}
			callAdapter := func(command string, selection dapclient.Object) {
				t.Helper()
				require.NoError(t, adapter.CallAdapter(ctx, command, selection, nil))
			}
			callAdapter("stepBack", requireStop("exception check:29 2001", "size"))
			callAdapter("stepBack", requireStop("step check:29 2001", "size"))
			callAdapter("continue", requireStop("step check:28 2001", "size"))
			selection := requireStop("exception check:29 2001", "size")
			require.NoError(t, adapter.SetBreakpoints(ctx, program, dap.SourceBreakpoint{Line: 22}, dap.SourceBreakpoint{Line: 3, Condition: "number == 0"}))
			callAdapter("reverseContinue", selection)
			callAdapter("evaluate", requireStop("breakpoint check:22 [1, 11]", "sizes"))
			callAdapter("evaluate", requireStop("step forward:14 [0, 10, 2000]", "seen"))
			callAdapter("stepIn", requireStop("step produce:7 2", "number"))
			callAdapter("next", requireStop("step scale:2 2", "number"))
			callAdapter("reverseContinue", requireStop("step scale:3 1000", "factor"))
			callAdapter("terminate", requireStop("breakpoint scale:3 0", "number"))
			_, err := adapter.WaitForEvent(ctx, "terminated")
			require.NoError(t, err)
			callAdapter("disconnect", nil)
		})
	}
}
