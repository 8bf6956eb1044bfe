//go:build linux

package native_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// parserProgram calls parse with the depths from 0 to its argument, or without an argument every 10 ms with the depth -1.
const parserProgram = `#include <cstdio>
#include <cstdlib>
#include <thread>
#include <unistd.h>
#include <vector>
int parse(int depth, const std::vector<int> &tokens) {
  int doubled = 2 * depth;

  return doubled + tokens[0];
}
int main(int count, char **arguments) {
  int total = 0;
  while (count == 1) parse(-1, {0}), usleep(10000);
  std::thread([&] { for (int depth = 0; depth < atoi(arguments[1]); depth++) total += parse(depth, {7, depth}); }).join();
  printf("total %d\n", total);
}
`

const parserBuild = `
def run_parser(program, arguments):
    return run_command(["sh", "-c", "./parser $0 | cat", arguments], inputs = program, cache = True).stdout
def main():
    program = run_command(["c++", "-g", "-pthread", "src/parser.cc", "-o", "parser"], inputs = {"src/parser.cc": get_source("src/parser.cc")}, outputs = ["parser"], cache = True).outputs
    threads = [spawn_thread(run_parser, program, arguments) for arguments in get_param("arguments", "3").split(",")]
    return [join_thread(thread) for thread in threads]
`

func writeParserProject(t *testing.T) string {
	harness.SkipWithoutPrograms(t, "c++", "gdb")
	return writeFiles(t, map[string]string{
		"src/parser.cc": parserProgram, "build.star": parserBuild,
		"build.ninja": `
rule compile
  command = c++ -g -pthread $in -o $out
rule generate
  command = ./parser 3 >$out
build parser: compile src/parser.cc
build result: generate parser
`,
		"CMakeLists.txt": `cmake_minimum_required(VERSION 3.22)
project(p CXX)
enable_testing()
add_executable(parser src/parser.cc)
add_test(NAME unit COMMAND parser 3)
`,
	})
}

// editor is a DAP client with the parser project.
type editor struct {
	*dapclient.Client
	t          *testing.T
	sourcePath string
}

func launchParser(t *testing.T, cluster *harness.Cluster, directory string, arguments dapclient.Object, breakpoints ...dap.SourceBreakpoint) editor {
	e := editor{harness.StartAdapter(t), t, filepath.Join(directory, "src/parser.cc")}
	arguments["config"] = cluster.ConfigPath
	require.NoError(t, e.BeginSession(harness.NewContext(t), "launch", arguments, func() error {
		for _, reply := range e.replaceBreakpoints(breakpoints...) {
			require.False(t, reply.Verified)
			require.Contains(t, reply.Message, "pending until a command loads")
		}
		return nil
	}))
	return e
}

func (e editor) replaceBreakpoints(breakpoints ...dap.SourceBreakpoint) []dap.Breakpoint {
	var body dap.SetBreakpointsResponseBody
	require.NoError(e.t, e.CallAdapter(harness.NewContext(e.t), "setBreakpoints", dap.SetBreakpointsArguments{Source: dap.Source{Path: e.sourcePath}, Breakpoints: breakpoints}, &body))
	return body.Breakpoints
}

// waitForHit requires a stop in parse at line, with depth.
func (e editor) waitForHit(line, depth int) (dapclient.Stopped, dap.StackFrame) {
	e.t.Helper()
	ctx := harness.NewContext(e.t)
	stop, err := e.WaitForStop(ctx)
	require.NoError(e.t, err)
	frames, err := e.GetStack(ctx, stop.ThreadId)
	require.NoError(e.t, err)
	require.Equal(e.t, "parse", frames[0].Name, frames)
	require.Equal(e.t, []any{e.sourcePath, line}, []any{frames[0].Source.Path, frames[0].Line})
	value, err := e.EvaluateExpression(ctx, frames[0].Id, "depth")
	require.NoError(e.t, err)
	require.Equal(e.t, fmt.Sprint(depth), value)
	return stop, frames[0]
}

func (e editor) continueBuild() { require.NoError(e.t, e.ContinueBuild(harness.NewContext(e.t), 1)) }

func (e editor) continueToEnd() dapclient.Build {
	e.continueBuild()
	build, err := e.WaitForEnd(harness.NewContext(e.t))
	require.NoError(e.t, err)
	require.Equal(e.t, "succeeded", build.State)
	return build
}

func TestEditorStopsInCachedCommand(t *testing.T) {
	t.Parallel()
	directory, cluster, ctx := writeParserProject(t), harness.BorrowCluster(t), harness.NewContext(t)
	cluster.RunAllstop("run", directory+"/build.star").RequireSuccess(t)
	e := launchParser(t, cluster, directory, dapclient.Object{"program": directory + "/build.star"}, dap.SourceBreakpoint{Line: 8, Condition: "doubled == 2"})
	stop, frame := e.waitForHit(9, 1)
	require.Equal(t, "breakpoint", stop.Reason)
	harness.WaitUntil(t, "the breakpoint is verified", func() bool {
		reply := e.replaceBreakpoints(dap.SourceBreakpoint{Line: 8, Condition: "doubled == 2"})[0]
		return reply.Verified && reply.Line == 9
	})

	locals, err := e.GetScope(ctx, frame.Id, "Locals")
	require.NoError(t, err)
	values := map[string]string{}
	for _, local := range locals {
		if values[local.Name] = local.Value; local.VariablesReference != 0 {
			var body dap.VariablesResponseBody
			require.NoError(t, e.CallAdapter(ctx, "variables", dapclient.Object{"variablesReference": local.VariablesReference}, &body))
			for _, child := range body.Variables {
				values[local.Name+child.Name] = child.Value
			}
		}
	}
	require.Equal(t, map[string]string{"depth": "1", "doubled": "2", "tokens": "std::vector of length 2, capacity 2 = {7, 1}", "tokens[0]": "7", "tokens[1]": "1"}, values)
	for _, expression := range []string{"doubled = 5", "parse(1, tokens)", "arguments"} {
		_, err = e.EvaluateExpression(ctx, frame.Id, expression)
		require.Error(t, err, expression)
	}
	value, err := e.EvaluateExpression(ctx, findFrame(t, e.Client, stop.ThreadId, "main").Id, "total + count")
	require.NoError(t, err)
	require.Equal(t, "9", value)

	replies := e.replaceBreakpoints(dap.SourceBreakpoint{Line: 7, LogMessage: "{depth"}, dap.SourceBreakpoint{Line: 7, Condition: "depth = 1"})
	require.Contains(t, replies[0].Message, "invalid log message: an opening brace has no closing brace")
	require.Contains(t, replies[1].Message, "invalid condition: unexpected `=`")
	require.NoError(t, e.CallAdapter(ctx, "setFunctionBreakpoints", dap.SetFunctionBreakpointsArguments{Breakpoints: []dap.FunctionBreakpoint{{Name: "parse"}}}, nil))
	e.continueBuild()
	e.waitForHit(7, 2)
	e2e.RequireResult(t, `["total 27\n"]`, e.continueToEnd())
}

func TestNativeBreakpointInNinjaAndTestBuilds(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cmake", "ninja")
	for _, test := range []struct{ name, setup, program, node string }{
		{"remote edge", "echo parser >.allstopremote", "build.ninja", `node-\d`},
		{"local edge", ":", "build.ninja", `\(client\)`},
		{"test", "CXXFLAGS='-g -fsanitize=address' cmake -B build -G Ninja; ninja -C build", "build", `\S+`},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			directory := writeParserProject(t)
			runScript(t, directory, test.setup)
			command := harness.BorrowCluster(t).NewCommand("debug", filepath.Join(directory, test.program))
			command.Stdin = strings.NewReader("break parse\nignore 1 1\nbreak parser.cc:2\nrun\nprint tokens\ndelete 1\nbreak 9 if depth > 1\ncontinue\ninfo locals\ninfo breakpoints\ncontinue\n")
			output := harness.RunCommand(t, command).RequireSuccess(t)
			require.Regexp(t, `(?s)Breakpoint 1: .* on `+test.node+`, parse at \S*src/parser.cc:7 .*\n7\t  int doubled.*\$1 = std::vector of length 2, capacity 2 = \{7, 1\}.*`+
				`Breakpoint 3: .*parser.cc:9 .*doubled = 4.*parser.cc:2, native, pending\n.*succeeded`, output)
			require.Contains(t, output, "Breakpoint 2: parser has code from parser.cc, but none at line 2.")
			if test.program == "build.ninja" {
				require.Equal(t, "total 27\n", e2e.ReadFile(filepath.Join(directory, "result")))
			}
		})
	}
}

func TestNativeHitCountCoversAllNodes(t *testing.T) {
	t.Parallel()
	directory := writeParserProject(t)
	arguments := dapclient.Object{"program": directory + "/build.star", "params": dapclient.Object{"arguments": "5,5,5,5,5,5"}}
	e := launchParser(t, harness.BorrowCluster(t), directory, arguments, dap.SourceBreakpoint{Line: 9, HitCondition: "30"})
	e.waitForHit(9, 4)
	e.continueToEnd()
}

func TestRunningCommandsGetAndLoseTheirBreakpoints(t *testing.T) {
	t.Parallel()
	directory, cluster, ctx := writeParserProject(t), harness.StartCluster(t, 3, "--controllers", "1", "--slots", "4"), harness.NewContext(t)
	require.NoError(t, os.WriteFile(directory+"/build.star", []byte(strings.ReplaceAll(parserBuild, "True", "False")), 0o644))
	build := harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("run", directory+"/build.star", "--detach", "--param", "arguments=,,,,,").RequireSuccess(t)).Build
	pauseAtReport(t, cluster, build, "native", "6 native threads of parser")
	e := editor{attachEditor(t, cluster, build, directory), t, filepath.Join(directory, "src/parser.cc")}
	e.replaceBreakpoints(dap.SourceBreakpoint{Line: 9})
	for range 3 {
		e.continueBuild()
		e.waitForHit(9, -1)
	}
	listing := cluster.RunAllstop("inspect", build, "processes").RequireSuccess(t)
	matches := regexp.MustCompile(`node-\d +\d+ +(\d+) .*MiB +\./parser\n`).FindAllStringSubmatch(listing, -1)
	require.Len(t, matches, 6, listing)
	require.True(t, slices.ContainsFunc(matches, func(match []string) bool { return !hasOriginalCode(t, match[1]) }), "no process has a trap")
	require.NoError(t, e.CallAdapter(ctx, "disconnect", dapclient.Object{}, nil))
	for _, match := range matches {
		harness.WaitUntil(t, "the process has no trap", func() bool { return hasOriginalCode(t, match[1]) })
	}
	pauseAtReport(t, cluster, build, "native", "6 native threads of parser", "usleep")
}

func TestCommandHitsAgainAfterTheDeathOfItsNode(t *testing.T) {
	t.Parallel()
	directory, cluster := writeParserProject(t), harness.StartCluster(t, 4, "--controllers", "1")
	e := launchParser(t, cluster, directory, dapclient.Object{"program": directory + "/build.star"}, dap.SourceBreakpoint{Line: 9, Condition: "depth == 2"})
	e.waitForHit(9, 2)
	snapshot, err := e.GetSnapshot(harness.NewContext(t))
	require.NoError(t, err)
	cluster.KillMember(e2e.FindThread(t, snapshot, "run_parser").Node)
	e.continueBuild()
	stop, err := e.WaitForStop(harness.NewContext(t))
	for err == nil && stop.Epoch == snapshot.Epoch {
		stop, err = e.WaitForStop(harness.NewContext(t))
	}
	require.NoError(t, err)
	require.Equal(t, "breakpoint", stop.Reason)
	e2e.RequireResult(t, `["total 27\n"]`, e.continueToEnd())
}
