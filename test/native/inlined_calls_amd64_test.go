//go:build linux

package native_test

import (
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// GCC puts the entry of the second call before an instruction of main.
const inlinedCallProgram = `#include <stdlib.h>
volatile long last_size;
static inline __attribute__((always_inline)) long cap_size(long size, long maximum) {
  last_size = size;
  return size > maximum ? maximum : size;
}
int main(int argc, char **argv) {
  if (argc != 3) return 2;
  int rows = cap_size(atoi(argv[1]), 64);
  long columns = cap_size(atol(argv[2]), 512);
  return rows + columns != 519;
}
`

// launchOptimizedProgram runs source with the arguments 7 and 900, and a breakpoint on function.
func launchOptimizedProgram(t *testing.T, source, function string) editor {
	harness.SkipWithoutPrograms(t, "gcc", "gdb")
	directory := writeFiles(t, map[string]string{"main.c": source, "build.ninja": "rule run\n  command = ./main 7 900\nbuild result: run\n"})
	runScript(t, directory, "gcc -g -O2 main.c -o main")
	cluster := harness.BorrowCluster(t)
	e, ctx := editor{Client: harness.StartAdapter(t), t: t}, harness.NewContext(t)
	require.NoError(t, e.BeginSession(ctx, "launch", dapclient.Object{"program": directory + "/build.ninja", "config": cluster.ConfigPath}, func() error {
		return e.CallAdapter(ctx, "setFunctionBreakpoints", dap.SetFunctionBreakpointsArguments{Breakpoints: []dap.FunctionBreakpoint{{Name: function}}}, nil)
	}))
	return e
}

// waitForLocals returns the first frame of the next stop, and the values of its local variables.
func (e editor) waitForLocals() (dap.StackFrame, map[string]string) {
	ctx, values := harness.NewContext(e.t), map[string]string{}
	stop, err := e.WaitForStop(ctx)
	require.NoError(e.t, err)
	frames, err := e.GetStack(ctx, stop.ThreadId)
	require.NoError(e.t, err)
	locals, err := e.GetScope(ctx, frames[0].Id, "Locals")
	require.NoError(e.t, err)
	for _, local := range locals {
		values[local.Name] = local.Value
	}
	return frames[0], values
}

func TestEntryOfAnInlinedCallHasItsLocals(t *testing.T) {
	t.Parallel()
	e := launchOptimizedProgram(t, inlinedCallProgram, "cap_size")
	_, values := e.waitForLocals()
	require.Equal(t, map[string]string{"size": "7", "maximum": "64"}, values)
	e.continueBuild()
	_, values = e.waitForLocals()
	require.Equal(t, map[string]string{"size": "900", "maximum": "512"}, values)
	e.continueToEnd()
}

func TestLocalsIncludeAVariableThatIsOptimizedToAConstant(t *testing.T) {
	t.Parallel()
	e := launchOptimizedProgram(t, "int main(int count, char **arguments) {\n  int expected = 3;\n  return count != expected;\n}\n", "main")
	_, values := e.waitForLocals()
	require.Equal(t, "3", values["expected"])
	e.continueToEnd()
}
