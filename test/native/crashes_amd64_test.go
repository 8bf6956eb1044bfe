//go:build linux

package native_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// faultProgram fails in the way that its argument names, in the function fail.
const faultProgram = `#include <assert.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/wait.h>
#include <unistd.h>
static sigjmp_buf recovery;
static void recover(int number) { siglongjmp(recovery, number); }
static void reraise(int number) { signal(number, SIG_DFL); raise(number); }
static void *fail(void *argument) {
  const char *mode = argument;
  int evidence = 4242;
  volatile int *block = malloc(4);
  if (!strcmp(mode, "leak")) return block = 0, NULL;
  free((void *)block);
  assert(strcmp(mode, "assert"));
  return (void *)(long)(evidence + *(strcmp(mode, "use") ? (volatile int *)0 : block));
}
int main(int count, char **arguments) {
  char *mode = arguments[1];
  unsigned char coin;
  pthread_t thread;
  if (!strcmp(mode, "coin") && getrandom(&coin, 1, 0) && coin % 2) return 0;
  if (!strcmp(mode, "recover")) {
    if (signal(SIGSEGV, recover), !sigsetjmp(recovery, 1)) fail(mode);
    return puts("recovered") < 0;
  }
  if (!strcmp(mode, "death")) {
    for (int index = 0, status; index < atoi(arguments[2]); index++) {
      if (!fork()) index % 2 ? execl(arguments[0], arguments[0], "segv", NULL) : (long)fail(mode);
      if (wait(&status) < 0 || status == 0 || (WIFSIGNALED(status) && WCOREDUMP(status))) return 1;
    }
    return puts("all died") < 0;
  }
  if (!strcmp(mode, "reraise")) signal(SIGSEGV, reraise);
  if (!strcmp(mode, "pass")) return 0;
  return pthread_create(&thread, NULL, fail, mode) || pthread_join(thread, NULL);
}
`

// faultTest is a test of CMake. An empty properties leaves it on a node.
type faultTest struct{ name, command, properties string }

// onClient has the properties of a test that runs on the client.
const onClient = "ENVIRONMENT_MODIFICATION HOME=unset:"

// buildFaultProject returns a build directory with the programs plain and asan.
func buildFaultProject(t *testing.T, tests ...faultTest) string {
	harness.SkipWithoutPrograms(t, "cc", "cmake", "ninja", "gdb")
	definitions := `cmake_minimum_required(VERSION 3.22)
project(p C)
enable_testing()
link_libraries(pthread)
add_executable(plain fault.c)
add_executable(asan fault.c)
target_compile_options(asan PRIVATE -fsanitize=address)
target_link_options(asan PRIVATE -fsanitize=address)
`
	for _, test := range tests {
		definitions += fmt.Sprintf("add_test(NAME %s COMMAND %s)\nset_tests_properties(%[1]s PROPERTIES LABELS all %[3]s)\n", test.name, test.command, test.properties)
	}
	directory := writeFiles(t, map[string]string{"fault.c": faultProgram, "CMakeLists.txt": definitions}) + "/build"
	harness.RunCommand(t, exec.Command("cmake", "-S", filepath.Dir(directory), "-B", directory, "-G", "Ninja", "-DCMAKE_BUILD_TYPE=Debug")).RequireSuccess(t)
	harness.RunCommand(t, exec.Command("ninja", "-C", directory)).RequireSuccess(t)
	return directory
}

// runWithoutCoreFiles runs allstop after `ulimit -c 0`, with a cache directory beside directory.
func runWithoutCoreFiles(t *testing.T, cluster *harness.Cluster, directory, input string, arguments ...string) harness.Result {
	command := cluster.NewCommand(arguments...)
	command.Env, command.Stdin = append(command.Environ(), "XDG_CACHE_HOME="+directory+".cache"), strings.NewReader(input)
	return harness.RunCommand(t, harness.WrapCommand(t, command, []string{"sh", "-c", `ulimit -c 0 && exec "$@"`, "sh"}))
}

// listFaultTests returns each failure once for a node and once for the client, and the text of its stop.
func listFaultTests() (tests []faultTest, texts map[string]string) {
	texts = map[string]string{}
	for name, test := range map[string]struct{ command, text string }{
		"segv":     {"plain segv", "has received SIGSEGV"},
		"assert":   {"plain assert", "Assertion `strcmp"},
		"reraise":  {"plain reraise", "has received SIGSEGV"},
		"timeout":  {"timeout 100 ./plain segv", "(plain) has received SIGSEGV"},
		"use":      {"asan use", "AddressSanitizer: heap-use-after-free"},
		"asansegv": {"asan segv", "AddressSanitizer: SEGV"},
	} {
		tests = append(tests, faultTest{name + "_node", test.command, ""}, faultTest{name + "_client", test.command, onClient})
		texts[name+"_node"], texts[name+"_client"] = test.text, test.text
	}
	return tests, texts
}

// requireEvidence requires the variable evidence in the frame fail of thread.
func requireEvidence(t *testing.T, adapter *dapclient.Client, thread int) {
	frame := findFrame(t, adapter, thread, "fail")
	locals, err := adapter.GetScope(harness.NewContext(t), frame.Id, "Locals")
	require.NoError(t, err)
	require.Contains(t, fmt.Sprintf("%+v", locals), "Name:evidence Value:4242")
}

func TestFailureStopsTheEditorOnceWithItsProcessAlive(t *testing.T) {
	t.Parallel()
	tests, texts := listFaultTests()
	tests = append(tests, faultTest{"leak_node", "asan leak", ""}, faultTest{"leak_client", "asan leak", onClient})
	texts["leak_node"], texts["leak_client"] = "LeakSanitizer: detected memory leaks", "LeakSanitizer: detected memory leaks"
	directory := buildFaultProject(t, tests...)
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			cluster, ctx := harness.BorrowCluster(t), harness.NewContext(t)
			adapter := cluster.StartAdapter()
			require.NoError(t, adapter.BeginSession(ctx, "launch", dapclient.Object{"program": directory, "tests": "^" + test.name + "$"}, func() error { return nil }))
			stop, err := adapter.WaitForStop(ctx)
			require.NoError(t, err)
			require.Equal(t, "exception", stop.Reason)
			var exception struct{ Description string }
			require.NoError(t, adapter.CallAdapter(ctx, "exceptionInfo", dapclient.Object{"threadId": stop.ThreadId}, &exception))
			require.Contains(t, exception.Description, texts[test.name])

			snapshot := harness.WaitForCompleteSnapshot(t, adapter)
			processes := cluster.RunAllstop("inspect", snapshot.Build, "processes").RequireSuccess(t)
			match := regexp.MustCompile(`(?m) (\S+) +\d+ +(\d+) .* \[(SIG\w+|sanitizer report)\]$`).FindStringSubmatch(processes)
			require.NotNil(t, match, processes)
			require.Equal(t, test.properties == onClient, match[1] == "(client)", processes)
			require.Contains(t, harness.ReadFile(t, "/proc/"+match[2]+"/status"), "State:\tt")
			if !strings.HasPrefix(test.name, "leak") {
				requireEvidence(t, adapter, stop.ThreadId)
			}

			require.NoError(t, adapter.ContinueBuild(ctx, stop.ThreadId))
			event, err := adapter.WaitForEvent(ctx, "stopped", "terminated")
			require.NoError(t, err)
			require.Equal(t, "terminated", event.Event)
			require.Equal(t, "failed", cluster.WaitForBuild(snapshot.Build).State)
		})
	}
}

func TestFailureKeepsItsCoreFileWithoutASecondRun(t *testing.T) {
	t.Parallel()
	tests, _ := listFaultTests()
	tests = append(tests, faultTest{"once", `sh -c "echo run >>runs && test $(wc -l <runs) = 1 && ./plain segv"`, onClient})
	directory, cluster := buildFaultProject(t, tests...), harness.BorrowCluster(t)
	result := runWithoutCoreFiles(t, cluster, directory, "", "test", "-C", directory, "--json")
	build := harness.DecodeJSON[dapclient.Build](t, result.Stdout).Build
	require.Equal(t, "run\n", harness.ReadFile(t, directory+"/runs"))
	require.NoFileExists(t, directory+"/core")
	for _, test := range tests {
		output := runWithoutCoreFiles(t, cluster, directory, "thread "+test.name+"\nframe function fail\nprint evidence\n", "debug", "--attach", build)
		require.Contains(t, output.Stdout, "$1 = 4242", "%s: %s", test.name, output.Stderr)
	}
}

func TestCrashIsKeptAlthoughARetryPasses(t *testing.T) {
	t.Parallel()
	directory := buildFaultProject(t, faultTest{"on_node", "plain coin", ""}, faultTest{"on_client", "plain coin", onClient})
	source := `
def flip(program):
    run_command(["./plain", "coin"], inputs = {"plain": program})
def main():
    join_thread(spawn_thread(flip, get_source("build/plain"), name = "starlark", retries = 100))
`
	require.NoError(t, os.WriteFile(directory+".star", []byte(source), 0o644))
	for name, arguments := range map[string][]string{
		"on_node":   {"test", "-C", directory, "--retries", "100", "-R", "on_node"},
		"on_client": {"test", "-C", directory, "--retries", "100", "-R", "on_client"},
		"starlark":  {"run", directory + ".star"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := harness.BorrowCluster(t)
			var build string
			harness.WaitUntil(t, "a run crashes before one passes", func() bool {
				result := runWithoutCoreFiles(t, cluster, directory, "", append(arguments, "--json")...)
				build = harness.DecodeJSON[dapclient.Build](t, result.RequireSuccess(t)).Build
				hasFailed := regexp.MustCompile("(?i)flaky|only on this machine").MatchString(result.Stderr)
				require.Equal(t, hasFailed, strings.Contains(result.Stderr, "debug --attach"), result.Stderr)
				return hasFailed
			})
			output := runWithoutCoreFiles(t, cluster, directory, "thread "+name+"\nframe function fail\nprint evidence\nlist\n", "debug", "--attach", build)
			harness.RequireInOrder(t, output.Stdout+output.Stderr, "The build has succeeded", "$1 = 4242")
			require.Contains(t, runWithoutCoreFiles(t, cluster, directory, "", "gdb", build, name, "--", "-batch", "-ex", "print evidence").Stdout, "$1 = 4242")
		})
	}
}

func TestExpectedCrashesNeitherStopNorChangeATest(t *testing.T) {
	t.Parallel()
	var tests []faultTest
	for name, test := range map[string]faultTest{
		"handler":     {command: "plain recover", properties: "PASS_REGULAR_EXPRESSION recovered"},
		"death":       {command: "plain death 200"},
		"asan_death":  {command: "asan death 12"},
		"leak_check":  {command: "asan pass"},
		"will_fail":   {command: `sh -c "./plain segv || exit 1"`, properties: "WILL_FAIL ON"},
		"leak_found":  {command: "asan leak", properties: "WILL_FAIL ON"},
		"short_lived": {command: `sh -c "for i in $(seq 300)\n do ./plain pass && test $((i % 10)) != 0 || ./asan pass || exit 1\n done"`},
		"own_gdb":     {command: "gdb -nx -batch -ex run --args plain segv", properties: `PASS_REGULAR_EXPRESSION "received signal SIGSEGV"`},
	} {
		tests = append(tests, faultTest{name + "_node", test.command, test.properties}, faultTest{name + "_client", test.command, test.properties + " " + onClient})
	}
	directory, cluster := buildFaultProject(t, tests...), harness.BorrowCluster(t)
	result := runWithoutCoreFiles(t, cluster, directory, "run\n", "debug", directory)
	require.Contains(t, result.RequireSuccess(t)+result.Stderr, fmt.Sprint(len(tests), " passed, 0 failed"))
	require.NotContains(t, result.Stdout+result.Stderr, "only on this machine")
}

func TestCrashStopsADebuggerThatHasAttachedLater(t *testing.T) {
	t.Parallel()
	directory, cluster := buildFaultProject(t), harness.BorrowCluster(t)
	require.NoError(t, os.WriteFile(directory+".star", []byte(`
def main():
    inputs = {"plain": get_source("build/plain"), "fault.c": get_source("fault.c")}
    print("unchecked", run_command(["./plain", "segv"], inputs = inputs, check = False).exit_code)
    run_command(["sh", "-c", "trap './plain assert; exit 1' USR1; sh -c 'sleep 1000' & wait"], inputs = inputs)
`), 0o644))
	build := harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("run", directory+".star", "--detach").RequireSuccess(t)).Build
	report := pauseAtReport(t, cluster, build, "processes", " sleep 1000\n")
	harness.RunCommand(t, exec.Command("kill", "-USR1", regexp.MustCompile(` 100 +(\d+) `).FindStringSubmatch(report)[1])).RequireSuccess(t)
	output := runDebugger(t, cluster, build, "continue\nframe function fail\nprint evidence\ncontinue\n")
	harness.RequireInOrder(t, output, "has received SIGABRT", "Assertion `strcmp", "$1 = 4242", "failed")
}

func TestKillEndsAProcessThatIsHeldAtItsSanitizerReport(t *testing.T) {
	t.Parallel()
	directory, cluster := buildFaultProject(t, faultTest{"on_node", "asan use", ""}, faultTest{"on_client", "asan use", onClient}), harness.BorrowCluster(t)
	for _, name := range []string{"on_node", "on_client"} {
		output := runWithoutCoreFiles(t, cluster, directory, "run\nprint evidence\ninfo processes\nrestart 2\ncontinue\nprint evidence\ninfo processes\nquit\n", "debug", directory, name)
		harness.RequireInOrder(t, output.Stdout, "sanitizer report", "$1 = 4242", "sanitizer report", "$2 = 4242")
		require.NotContains(t, output.Stdout+output.Stderr, "has not confirmed")
		harness.WaitUntil(t, "no process remains", func() bool {
			links, err := filepath.Glob("/proc/[0-9]*/exe")
			require.NoError(t, err)
			for _, link := range links {
				if target, _ := os.Readlink(link); target == directory+"/asan" {
					return false
				}
			}
			return true
		})
	}
}

func TestStaticSanitizerRuntimeLeavesACoreFile(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "clang", "ctest", "gdb")
	directory, cluster := writeFiles(t, map[string]string{"fault.c": faultProgram, "CTestTestfile.cmake": `
add_test(on_node ./asan use)
add_test(on_client ./asan use)
add_test(clean ./asan pass)
set_tests_properties(on_client clean PROPERTIES ` + onClient + `)
`}), harness.BorrowCluster(t)
	if output, err := exec.Command("clang", "-g", "-fsanitize=address", directory+"/fault.c", "-o", directory+"/asan").CombinedOutput(); err != nil {
		t.Skipf("clang has no sanitizer runtime: %s", output)
	}
	result := runWithoutCoreFiles(t, cluster, directory, "", "test", "-C", directory, "--json")
	require.Contains(t, result.Stderr, "1 passed, 2 failed")
	for _, name := range []string{"on_node", "on_client"} {
		output := runWithoutCoreFiles(t, cluster, directory, "thread "+name+"\nframe function fail\nprint evidence\n", "debug", "--attach", harness.DecodeJSON[dapclient.Build](t, result.Stdout).Build)
		require.Contains(t, output.Stdout, "$1 = 4242", output.Stderr)
	}
}

func TestCommandCrashesAgainAfterTheDeathOfItsNode(t *testing.T) {
	t.Parallel()
	directory, cluster, ctx := buildFaultProject(t), harness.StartCluster(t, 4, "--controllers", "1"), harness.NewContext(t)
	require.NoError(t, os.WriteFile(directory+".star", []byte(`
def main():
    run_command(["./plain", "segv"], inputs = {"plain": get_source("build/plain")})
`), 0o644))
	adapter := cluster.StartAdapter()
	require.NoError(t, adapter.BeginSession(ctx, "launch", dapclient.Object{"program": directory + ".star"}, func() error { return nil }))
	_, err := adapter.WaitForStop(ctx)
	require.NoError(t, err)
	snapshot := harness.WaitForCompleteSnapshot(t, adapter)
	cluster.KillMember(snapshot.Threads[0].Node)
	require.NoError(t, adapter.ContinueBuild(ctx, 1))
	stop, err := adapter.WaitForStop(ctx)
	for err == nil && stop.Epoch == snapshot.Epoch {
		stop, err = adapter.WaitForStop(ctx)
	}
	require.NoError(t, err)
	require.Contains(t, stop.Text, "has received SIGSEGV")
	harness.WaitForCompleteSnapshot(t, adapter)
	frames, err := adapter.GetStack(ctx, 1)
	require.NoError(t, err)
	value, err := adapter.EvaluateExpression(ctx, frames[0].Id, "evidence")
	require.NoError(t, err)
	require.Equal(t, "4242", value)
}
