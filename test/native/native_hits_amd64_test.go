//go:build linux

package native_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// debugInTerminal returns the output of `allstop debug` for input.
func debugInTerminal(t *testing.T, command *exec.Cmd, input string) string {
	command.Stdin = strings.NewReader(input)
	return harness.RunCommand(t, command).RequireSuccess(t)
}

func TestNativeLogpointsOnNodesAndTheClient(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "ninja")
	for _, setup := range []string{"echo parser >.allstopremote", ":"} {
		t.Run(setup, func(t *testing.T) {
			t.Parallel()
			directory := writeParserProject(t)
			runScript(t, directory, setup)
			output := debugInTerminal(t, harness.BorrowCluster(t).NewCommand("debug", directory+"/build.ninja"),
				"logpoint parse {{{depth - 1}}} {depth / 2.0} {missing}\nlogpoint parser.cc:13 {arguments[1]} {arguments[2]}\nlogpoint parser.cc:9 late {doubled}\nignore 3 2\n"+
					"break parser.cc:12\nrun\nnext 3\ncontinue\n")
			var messages []string
			for _, match := range regexp.MustCompile(`\[logpoint #\d+\] (.*)`).FindAllStringSubmatch(output, -1) {
				messages = append(messages, match[1])
			}
			const failure = " <error: no variable missing is visible here>"
			require.Equal(t, []string{"3 0x0", "{-1} 0" + failure, "{0} 0.5" + failure, "{1} 1" + failure, "late 4"}, messages, output)
			harness.RequireInOrder(t, output, "3 0x0", "\n13\t", "\n14\t", "late 4", "\n15\t", "succeeded")
		})
	}
}

func TestPathOfTheEditorMatchesAfterAnAbsolutePrefixMap(t *testing.T) {
	t.Parallel()
	for program, setup := range map[string]string{
		"build.ninja": `sed -i "s,c++ -g -pthread ,c++ -g -pthread -ffile-prefix-map=$PWD=/usr/src/parser-1.0 $PWD/," build.ninja`,
		"build.star":  `sed -i 's,"-g",&\, "-fdebug-prefix-map=/allstop/work=/usr/src/parser-1.0",' build.star`,
	} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			directory, ctx := writeParserProject(t), harness.NewContext(t)
			runScript(t, directory, setup)
			e := launchParser(t, harness.BorrowCluster(t), directory, dapclient.Object{"program": filepath.Join(directory, program)}, dap.SourceBreakpoint{Line: 9, Condition: "depth == 1"})
			stop, err := e.WaitForStop(ctx)
			require.NoError(t, err)
			frames, err := e.GetStack(ctx, stop.ThreadId)
			require.NoError(t, err)
			require.Equal(t, "parse at /usr/src/parser-1.0/src/parser.cc:9", frames[0].Name)
			e.continueToEnd()
		})
	}
}

// Clang keeps the absolute name of a source that has no parent in common with the directory of the compilation.
func TestAbsolutePathMatchesInAUnitOfClangFromAnotherDirectory(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "ninja", "clang++")
	directory := writeParserProject(t)
	runScript(t, directory, `sed -i "s,c++ -g -pthread ,clang++ -gdwarf-5 -pthread -fdebug-compilation-dir=/build $PWD/," build.ninja`)
	output := debugInTerminal(t, harness.BorrowCluster(t).NewCommand("debug", directory+"/build.ninja"), "tbreak "+directory+"/src/parser.cc:9\nrun\ncontinue\n")
	harness.RequireInOrder(t, output, "parse at ", "succeeded")
	require.NotContains(t, output, "/build/")
}

func TestBreakpointsAndStepsInEachLanguageAndInLoadedLibraries(t *testing.T) {
	t.Parallel()
	const loader = `#include <dlfcn.h>
int main(void) {
  for (int round = 0; round < 3; round++) {
    void *library = dlopen("./library.so", RTLD_NOW);
    ((int (*)(int))dlsym(library, "scale"))(round);
    dlclose(library);
  }
}
`
	const cLibrary = "int add(int left, int right) {\n  return left + right;\n}\nint scale(int round) {\n  int result = add(round, 40);\n  return result;\n}\n"
	const rustLibrary = "fn add(left: i32, right: i32) -> i32 {\n    left + right\n}\n#[no_mangle] pub extern \"C\" fn scale(round: i32) -> i32 {\n    let result = add(round, 40);\n    return result;\n}\n"
	for compiler, source := range map[string][2]string{
		"gcc -shared -fPIC": {"library.c", cLibrary}, "clang -shared -fPIC": {"library.c", cLibrary}, "rustc --crate-type cdylib": {"library.rs", rustLibrary},
	} {
		t.Run(compiler, func(t *testing.T) {
			t.Parallel()
			harness.SkipWithoutPrograms(t, "cc", "gdb", strings.Fields(compiler)[0])
			directory := writeFiles(t, map[string]string{"loader.c": loader, source[0]: source[1], "build.star": `
def main():
    run_command(["./loader"], inputs = {name: get_source(name) for name in ["loader", "library.so"]})
`})
			runScript(t, directory, fmt.Sprintf("cc loader.c -o loader -ldl && %s -g %s -o library.so", compiler, source[0]))
			output := debugInTerminal(t, harness.BorrowCluster(t).NewCommand("debug", directory+"/build.star"),
				fmt.Sprintf("break %s:5 if round > 0\nrun\nstep\nprint left\ncontinue\nstep\nprint left + right\nfinish\ncontinue\n", source[0]))
			harness.RequireInOrder(t, output, "scale at", "add at", "$1 = 1\n", "scale at", "add at", "$2 = 42\n", "scale at", "succeeded")
		})
	}
}

func TestUnprivilegedNodesAndClientStopAndStep(t *testing.T) {
	t.Parallel()
	if os.Getuid() != 0 {
		t.Skip("all other tests already run without privileges")
	}
	harness.SkipWithoutPrograms(t, "ninja", "setpriv")
	cluster := harness.StartUnprivilegedCluster(t)
	for node, setup := range map[string]string{"node-": "echo parser >.allstopremote", "(client)": ":"} {
		directory := harness.CreateSearchableDirectory(t)
		runScript(t, directory, fmt.Sprintf("mkdir home project; cd project; cp -r %s/. .; %s; chown -R %d ..", writeParserProject(t), setup, harness.UnprivilegedID))
		command := cluster.NewCommand("debug", directory+"/project/build.ninja")
		command.Env = append(command.Env, "HOME="+directory+"/home", "XDG_CACHE_HOME="+directory+"/home/cache")
		output := debugInTerminal(t, harness.WrapCommand(t, command, harness.GetAccountChange()), "break parse if depth == 2\nrun\nnext\nprint doubled\ncontinue\n")
		harness.RequireInOrder(t, output, "on "+node, "\n7\t", "\n9\t", "$1 = 4\n", "succeeded")
	}
}

// pollingProgram calls visit once for each file that appears, and ends after the number of files in its argument.
const pollingProgram = `#include <cstdio>
#include <cstdlib>
#include <string>
#include <unistd.h>
void visit(int index) {
  printf("%d\n", index);
}
int main(int count, char **arguments) {
  for (int index = 0; index < atoi(arguments[1]); visit(index++))
    while (access((arguments[2] + std::to_string(index)).c_str(), F_OK)) usleep(1000);
}
`

// attachToPollingBuild starts a Ninja build with the commands `./parser ARGUMENTS`, and attaches an editor as the user of config.
func attachToPollingBuild(t *testing.T, cluster *harness.Cluster, config, directory, manifest string) (e editor, build string) {
	harness.SkipWithoutPrograms(t, "c++", "gdb")
	require.NoError(t, os.WriteFile(directory+"/parser.cc", []byte(pollingProgram), 0o644))
	require.NoError(t, os.WriteFile(directory+"/build.ninja", []byte("rule poll\n  command = ./parser $arguments >$out\n"+manifest), 0o644))
	runScript(t, directory, "c++ -g parser.cc -o parser")
	build = harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("ninja", "-C", directory, "--detach", "--json").RequireSuccess(t)).Build
	if config != cluster.ConfigPath {
		cluster.RunAllstop("share", build, "bob").RequireSuccess(t)
	}
	e = editor{harness.StartAdapter(t), t, directory + "/parser.cc"}
	require.NoError(t, e.BeginSession(harness.NewContext(t), "attach", dapclient.Object{"build": build, "config": config}, nil))
	return e, build
}

func (e editor) waitForOutput(text string) {
	for {
		event, err := e.WaitForEvent(harness.NewContext(e.t), "output")
		require.NoError(e.t, err, text)
		if strings.Contains(string(event.Body), text) {
			return
		}
	}
}

func (e editor) evaluateAtStop(expression string) (dapclient.Stopped, string) {
	stop, err := e.WaitForStop(harness.NewContext(e.t))
	require.NoError(e.t, err)
	frames, err := e.GetStack(harness.NewContext(e.t), stop.ThreadId)
	require.NoError(e.t, err)
	value, err := e.EvaluateExpression(harness.NewContext(e.t), frames[0].Id, expression)
	require.NoError(e.t, err)
	return stop, value
}

func TestPassesOnTheClientCountAfterAFailover(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	pool, directory, ctx := harness.StartPool(t, nil, [][]string{nil, nil, nil}), t.TempDir(), harness.NewContext(t)
	require.NoError(t, os.WriteFile(directory+"/.allstopremote", []byte("remote\n"), 0o644))
	require.NoError(t, os.Symlink("parser", directory+"/remote"))
	// The client passes twice before the failover, and never again. The node passes three times after it.
	e, build := attachToPollingBuild(t, pool.Client, pool.Client.ConfigPath, directory, `
rule wait
  command = while ! test -e go; do sleep 0.01; done; touch $out
rule remote
  command = ./remote 3 flag >$out
build first: poll
  arguments = 2 flag
build second: wait first
build third: remote second
`)
	e.replaceBreakpoints(dap.SourceBreakpoint{Line: 6, HitCondition: "4"})
	runScript(t, directory, "touch flag0 flag1 flag2")
	harness.WaitUntil(t, "the client has passed twice", func() bool { return e2e.ReadFile(directory+"/first") == "0\n1\n" })
	pool.GetCoordinator(build).KillProcess()
	e2e.CreateFile(t, directory+"/go")
	stop, index := e.evaluateAtStop("index")
	snapshot, err := e.GetSnapshot(ctx)
	require.NoError(t, err)
	require.Equal(t, "1", index)
	require.Contains(t, e2e.FindThread(t, snapshot, "third").Node, "node-")
	require.NoError(t, e.ContinueBuild(ctx, stop.ThreadId))
	require.Equal(t, "succeeded", pool.Client.WaitForBuild(build).State)
}

func TestNativeHitSurvivesAFailoverAndCanBeStepped(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	pool, directory, ctx := harness.StartPool(t, nil, [][]string{nil, nil, nil}), writeParserProject(t), harness.NewContext(t)
	e := launchParser(t, pool.Client, directory, dapclient.Object{"program": directory + "/build.star"}, dap.SourceBreakpoint{Line: 7, HitCondition: "2"})
	stop, _ := e.waitForHit(7, 1)
	snapshot, err := e.GetSnapshot(ctx)
	require.NoError(t, err)
	pool.GetCoordinator(snapshot.Build).KillProcess()
	pool.Client.PauseBuild(snapshot.Build)
	e.requireStep(stop, "next", "parse", 9)
	e2e.RequireResult(t, `["total 27\n"]`, e.continueToEnd())
}

func TestOtherUsersLearnNothingAboutMemoryOnTheClient(t *testing.T) {
	t.Parallel()
	cluster, directory, config := harness.StartPool(t, nil, [][]string{nil, nil, nil}).Client, t.TempDir(), filepath.Join(t.TempDir(), "bob.json")
	address := regexp.MustCompile(`(\S+) +leader`).FindStringSubmatch(cluster.RunAllstop("controllers").RequireSuccess(t))[1]
	harness.RunAllstop(t, "credentials", "issue", "user", "bob", "--authority", cluster.Directory+"/authority", "--output", config, "--controllers", address).RequireSuccess(t)
	e, build := attachToPollingBuild(t, cluster, config, directory, "build first: poll\n  arguments = 1 flag\n")
	e.replaceBreakpoints(dap.SourceBreakpoint{Line: 6, Condition: "index == 0"}, dap.SourceBreakpoint{Line: 7, LogMessage: "secret {index}"})
	e.waitForOutput("only the build's owner may use conditions and logpoints")
	e2e.CreateFile(t, directory+"/flag0")
	require.Equal(t, "succeeded", cluster.WaitForBuild(build).State)
	_, err := e.WaitForEnd(harness.NewContext(t))
	require.NoError(t, err)
	for _, event := range e.TakeEvents("output") {
		require.NotContains(t, string(event.Body), "secret")
	}
}

func TestKilledDebuggerLeavesNoTrapInAStep(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster, directory, ctx := harness.BorrowCluster(t), t.TempDir(), harness.NewContext(t)
	e, build := attachToPollingBuild(t, cluster, cluster.ConfigPath, directory, "build first: poll\n  arguments = 3 "+directory+"/flag\n")
	e.replaceBreakpoints(dap.SourceBreakpoint{Line: 6})
	e2e.CreateFile(t, directory+"/flag0")
	stop, _ := e.evaluateAtStop("index")
	// The last step waits for the next file.
	for _, command := range []string{"stepOut"} {
		require.NoError(t, e.CallAdapter(ctx, command, dapclient.Object{"threadId": stop.ThreadId}, nil))
		_, err := e.WaitForStop(ctx)
		require.NoError(t, err)
	}
	require.NoError(t, e.CallAdapter(ctx, "next", dapclient.Object{"threadId": stop.ThreadId}, nil))
	require.NoError(t, e.GetProcess().Kill())
	pid := e2e.WaitForProcess(t, "./parser", "3", directory+"/flag")
	harness.WaitUntil(t, "the process has no trap", func() bool { return hasOriginalCode(t, fmt.Sprint(pid)) })
	runScript(t, directory, "touch flag1 flag2")
	require.Equal(t, "succeeded", cluster.WaitForBuild(build).State)
	require.Equal(t, "0\n1\n2\n", e2e.ReadFile(directory+"/first"))
}

const signalledBuild = `
SOURCE = """#include <signal.h>
void visit(void) {}
int main(void) {
  sigset_t mask;
  sigfillset(&mask), sigprocmask(SIG_BLOCK, &mask, 0);
  while (sigwaitinfo(&mask, 0) < 0) continue;
  visit();
}
"""
def wait_for_signal(program):
    run_command(["./signalled", get_param("nonce")], inputs = program)
def main():
    program = run_command(["cc", "-g", "main.c", "-o", "signalled"], inputs = {"main.c": write_artifact(SOURCE)}, outputs = ["signalled"]).outputs
    for thread in [spawn_thread(wait_for_signal, program) for _ in range(200)]:
        join_thread(thread)
`

// The agents are suspended until all processes are at the breakpoint, so the hits are simultaneous on a machine of any speed.
func Test200ProcessesThatHitTogetherGiveOneStop(t *testing.T) {
	harness.SkipUnlessLong(t)
	harness.SkipWithoutPrograms(t, "cc")
	cluster, nonce, ctx := harness.StartCluster(t, 8, "--controllers", "1", "--slots", "200"), t.TempDir(), harness.NewContext(t)
	build := cluster.SubmitProgram(signalledBuild, "nonce="+nonce)
	pauseAtReport(t, cluster, build, "native", "200 native threads of signalled", "sigtimedwait")
	e := editor{Client: attachEditor(t, cluster, build, ""), t: t}
	require.NoError(t, e.CallAdapter(ctx, "setFunctionBreakpoints", dap.SetFunctionBreakpointsArguments{Breakpoints: []dap.FunctionBreakpoint{{Name: "visit"}}}, nil))
	e.continueBuild()
	pids := e2e.ListProcesses("./signalled", nonce)
	require.Len(t, pids, 200)
	waitForState := func(pattern string) {
		for _, pid := range pids {
			harness.WaitUntil(t, pattern, func() bool {
				return regexp.MustCompile(pattern).MatchString(e2e.ReadFile(fmt.Sprintf("/proc/%d/status", pid)))
			})
		}
	}
	signalNodes := func(signal syscall.Signal) {
		for _, member := range cluster.ListMembers() {
			if member.Role == "node" {
				require.NoError(t, syscall.Kill(member.PID, signal))
			}
		}
	}
	waitForState(`(?s)State:\tS.*TracerPid:\t[1-9]`)
	signalNodes(syscall.SIGSTOP)
	for _, pid := range pids {
		require.NoError(t, syscall.Kill(pid, syscall.SIGUSR1))
	}
	waitForState(`State:\tt`)
	signalNodes(syscall.SIGCONT)
	_, err := e.WaitForStop(ctx)
	require.NoError(t, err)
	hitCount := 0
	for _, thread := range cluster.WaitForCompleteStop(build).Threads {
		if thread.Hit {
			hitCount++
		}
	}
	require.Equal(t, 200, hitCount)
	cluster.RunAllstop("resume", build).RequireSuccess(t)
	require.Equal(t, "succeeded", cluster.WaitForBuild(build).State)
}

// A cached command stays traced between the breakpoints.
func TestBreakpointIsRemovedAtItsHitAndSetAgain(t *testing.T) {
	t.Parallel()
	directory, ctx := writeParserProject(t), harness.NewContext(t)
	e := launchParser(t, harness.BorrowCluster(t), directory, dapclient.Object{"program": directory + "/build.star", "params": dapclient.Object{"arguments": ""}}, dap.SourceBreakpoint{Line: 9})
	stop, _ := e.waitForHit(9, -1)
	for range 3 {
		e.replaceBreakpoints()
		e.continueBuild()
		for isSleeping := false; !isSleeping; {
			require.NoError(t, e.CallAdapter(ctx, "pause", dapclient.Object{"threadId": stop.ThreadId}, nil))
			_, err := e.WaitForStop(ctx)
			require.NoError(t, err)
			frames, err := e.GetStack(ctx, stop.ThreadId)
			require.NoError(t, err)
			if isSleeping = strings.Contains(fmt.Sprint(frames), "usleep"); isSleeping {
				e.replaceBreakpoints(dap.SourceBreakpoint{Line: 9})
			}
			e.continueBuild()
		}
		e.waitForHit(9, -1)
	}
}
