//go:build linux

package native_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// requireStep sends command for the thread of stop, and requires the next stop in function at line.
func (e editor) requireStep(stop dapclient.Stopped, command, function string, line int) dapclient.Stopped {
	e.t.Helper()
	ctx := harness.NewContext(e.t)
	require.NoError(e.t, e.CallAdapter(ctx, command, dapclient.Object{"threadId": stop.ThreadId}, nil))
	next, err := e.WaitForStop(ctx)
	require.NoError(e.t, err)
	frames, err := e.GetStack(ctx, next.ThreadId)
	require.NoError(e.t, err)
	require.Equal(e.t, []any{"step", stop.ThreadId, function, line, true}, []any{next.Reason, next.ThreadId, frames[0].Name, frames[0].Line, next.AllThreadsStopped}, frames)
	return next
}

// waitingProgram needs its other thread only in the call of read.
const waitingProgram = `#include <thread>
#include <unistd.h>
volatile long counter;
int twice(int value) {
  return 2 * value;
}
int main() {
  int ends[2], result = pipe(ends);
  std::thread([&] { for (;; usleep(1000)) if (++counter % 50 == 0) write(ends[1], "", 1); }).detach();
  for (char byte;;) {
    result = twice(counter);
    result = read(ends[0], &byte, 1);
    result = 0;
  }
}
`

const tickingBuild = `
def count_ticks():
    tick_count = 0
    while True:
        run_command(["true"])
        tick_count += 1
def main():
    program = run_command(["c++", "-g", "-pthread", "src/parser.cc", "-o", "parser"], inputs = {"src/parser.cc": get_source("src/parser.cc")}, outputs = ["parser"]).outputs
    spawn_thread(count_ticks)
    run_command(["./parser"], inputs = program)
`

func TestEditorStepsOneNativeThreadOfAFrozenBuild(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "c++", "gdb")
	directory, ctx := writeFiles(t, map[string]string{"src/parser.cc": waitingProgram, "build.star": tickingBuild}), harness.NewContext(t)
	e := launchParser(t, harness.BorrowCluster(t), directory, dapclient.Object{"program": directory + "/build.star"}, dap.SourceBreakpoint{Line: 11})
	stop, err := e.WaitForStop(ctx)
	require.NoError(t, err)
	e.replaceBreakpoints()
	readProgress := func() (counter string, others []any) {
		counter, err := e.EvaluateExpression(ctx, findFrame(t, e.Client, stop.ThreadId, "main").Id, "counter")
		require.NoError(t, err)
		snapshot, err := e.GetSnapshot(ctx)
		require.NoError(t, err)
		return counter, []any{e2e.FindThread(t, snapshot, "count_ticks")}
	}
	counter, others := readProgress()
	stop = e.requireStep(stop, "stepIn", "twice", 5)
	stop = e.requireStep(stop, "stepOut", "main", 11)
	stop = e.requireStep(stop, "next", "main", 12)
	laterCounter, laterOthers := readProgress()
	require.Equal(t, []any{counter, others}, []any{laterCounter, laterOthers})
	stop = e.requireStep(stop, "next", "main", 13)
	laterCounter, _ = readProgress()
	require.NotEqual(t, counter, laterCounter)

	// A pause finds the first thread in the C library.
	e.continueBuild()
	require.NoError(t, e.CallAdapter(ctx, "pause", dapclient.Object{"threadId": stop.ThreadId}, nil))
	_, err = e.WaitForStop(ctx)
	require.NoError(t, err)
	require.NoError(t, e.CallAdapter(ctx, "next", dapclient.Object{"threadId": stop.ThreadId}, nil))
	next, err := e.WaitForStop(ctx)
	require.NoError(t, err)
	frames, err := e.GetStack(ctx, stop.ThreadId)
	require.NoError(t, err)
	require.Equal(t, []any{"step", stop.ThreadId, e.sourcePath}, []any{next.Reason, next.ThreadId, frames[0].Source.Path}, frames)
}

func TestTerminalStepsNativeCodeOnNodesAndTheClient(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "ninja")
	for node, setup := range map[string]string{`node-\d`: "echo parser >.allstopremote", `\(client\)`: ":"} {
		t.Run(setup, func(t *testing.T) {
			t.Parallel()
			directory := writeParserProject(t)
			runScript(t, directory, setup)
			command := harness.BorrowCluster(t).NewCommand("debug", filepath.Join(directory, "build.ninja"))
			command.Stdin = strings.NewReader("break parser.cc:12\nrun\nnext 3\nprint total\ndelete 1\nnext 2\nnext\ncontinue\n")
			output := harness.RunCommand(t, command).RequireSuccess(t)
			require.Regexp(t, `(?s)Breakpoint 1: .* on `+node+`, main at .*\n12\t.*\n13\t.*\n14\t.*\n15\t.*\$1 = 27\n.*\n16\t.*native thread \d+ has ended.*succeeded`, output)
			require.Equal(t, "total 27\n", e2e.ReadFile(filepath.Join(directory, "result")))
		})
	}
}

func TestTerminalNamesTheLineAfterAStepInAFileWithoutText(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "ctest")
	// No log of Ninja records this compilation.
	directory := writeParserProject(t)
	runScript(t, directory, "c++ -g -pthread src/parser.cc -o parser; echo 'add_test(unit ./parser 1)' >CTestTestfile.cmake")
	command := harness.BorrowCluster(t).NewCommand("debug", directory)
	command.Stdin = strings.NewReader("break parse\nrun\nnext\nlist\n")
	result := harness.RunCommand(t, command)
	harness.RequireInOrder(t, result.Stdout, "src/parser.cc:7", "next", "src/parser.cc:9")
	require.Regexp(t, `no text of \S*src/parser.cc is known`, result.Stderr)
}
