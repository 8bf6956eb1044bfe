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

func TestEntryOfAnInlinedCallHasItsLocals(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc", "gdb")
	directory := writeFiles(t, map[string]string{"sizes.c": inlinedCallProgram, "build.ninja": "rule run\n  command = ./sizes 7 900\nbuild result: run\n"})
	runScript(t, directory, "gcc -g -O2 sizes.c -o sizes")
	e := editor{Client: harness.StartAdapter(t), t: t}
	arguments, ctx := dapclient.Object{"program": directory + "/build.ninja", "config": harness.BorrowCluster(t).ConfigPath}, harness.NewContext(t)
	require.NoError(t, e.BeginSession(ctx, "launch", arguments, func() error {
		return e.CallAdapter(ctx, "setFunctionBreakpoints", dap.SetFunctionBreakpointsArguments{Breakpoints: []dap.FunctionBreakpoint{{Name: "cap_size"}}}, nil)
	}))
	for index, expected := range []map[string]string{{"size": "7", "maximum": "64"}, {"size": "900", "maximum": "512"}} {
		if index > 0 {
			e.continueBuild()
		}
		stop, err := e.WaitForStop(ctx)
		require.NoError(t, err)
		frames, err := e.GetStack(ctx, stop.ThreadId)
		require.NoError(t, err)
		require.Contains(t, frames[0].Name, "cap_size")
		locals, err := e.GetScope(ctx, frames[0].Id, "Locals")
		require.NoError(t, err)
		values := map[string]string{}
		for _, local := range locals {
			values[local.Name] = local.Value
		}
		require.Equal(t, expected, values)
	}
	e.continueToEnd()
}
