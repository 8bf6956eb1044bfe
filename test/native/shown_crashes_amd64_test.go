//go:build linux

package native_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// crashSession is a build that has stopped at the first crash of a command on node.
type crashSession struct {
	cluster     *harness.Cluster
	adapter     *dapclient.Client
	build, node string
	threadID    int
}

// stopAtCrash runs script with bash. Its function is_first_run succeeds only until stopAtCrash returns.
func stopAtCrash(t *testing.T, script string) crashSession {
	t.Helper()
	harness.SkipWithoutPrograms(t, "bash")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	script = fmt.Sprintf("is_first_run() { true </dev/tcp/127.0.0.1/%d; } 2>/dev/null\n%s", listener.Addr().(*net.TCPAddr).Port, script)
	program := harness.WriteProgram(t, fmt.Sprintf("def main():\n    run_command([\"bash\", \"-c\", %s])\n", strconv.Quote(script)))
	return launchUntilCrash(t, dapclient.Object{"program": program}, "main", func() {})
}

// launchUntilCrash returns at the stop for a crash of the thread threadName on a node.
func launchUntilCrash(t *testing.T, arguments dapclient.Object, threadName string, causeCrash func()) crashSession {
	t.Helper()
	cluster, ctx := harness.StartCluster(t, 4, "--controllers", "1"), harness.NewContext(t)
	adapter := cluster.StartAdapter()
	require.NoError(t, adapter.BeginSession(ctx, "launch", arguments, func() error { return nil }))
	causeCrash()
	stop, err := adapter.WaitForStop(ctx)
	require.NoError(t, err)
	require.Equal(t, "exception", stop.Reason)
	snapshot := harness.WaitForCompleteSnapshot(t, adapter)
	return crashSession{cluster, adapter, snapshot.Build, e2e.FindThread(t, snapshot, threadName).Node, stop.ThreadId}
}

// resumeBuild turns off further stops at failures.
func (s crashSession) resumeBuild(t *testing.T) {
	t.Helper()
	ctx := harness.NewContext(t)
	require.NoError(t, s.adapter.CallAdapter(ctx, "setExceptionBreakpoints", dapclient.Object{"filters": []string{}}, nil))
	require.NoError(t, s.adapter.ContinueBuild(ctx, s.threadID))
}

func (s crashSession) finishBuild(t *testing.T) dapclient.Build {
	t.Helper()
	s.resumeBuild(t)
	return s.cluster.WaitForBuild(s.build)
}

// startDrain returns once the drain of the node waits.
func (s crashSession) startDrain(t *testing.T) (waitForDrain func()) {
	t.Helper()
	drain := s.cluster.NewCommand("drain", s.node)
	progress, err := drain.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, drain.Start())
	_, err = progress.Read(make([]byte, 1)) // The drain says what it waits for.
	require.NoError(t, err)
	return func() { require.NoError(t, drain.Wait()) }
}

const intermittentCrashScript = "if is_first_run; then echo last words; kill -SEGV $$; fi"

func TestDrainKeepsTheVerdictOfACrashThatHasStoppedTheDebugger(t *testing.T) {
	t.Parallel()
	session := stopAtCrash(t, intermittentCrashScript)
	waitForDrain := session.startDrain(t)
	e2e.RequireFailure(t, session.finishBuild(t), "exit code 139", "last words")
	waitForDrain()
}

func TestLostRunKeepsTheVerdictOfACrashThatHasStoppedTheDebugger(t *testing.T) {
	t.Parallel()
	const compileOverflow = `echo 'int main(int n, char **v) { int sum = 0x7ffffffe; sum += n; return 0; }' | cc -fsanitize=undefined -x c - -o overflow; `
	for _, test := range []struct {
		name, script string
		signal       os.Signal
		// expectedTexts is nil if the build must succeed.
		expectedTexts []string
	}{
		{"intermittent crash", intermittentCrashScript, os.Kill, []string{"exit code 139", "last words", "did not repeat the crash"}},
		{"intermittent crash and SIGTERM", intermittentCrashScript, syscall.SIGTERM, []string{"exit code 139", "last words"}},
		{"crash that the script expects", "sh -c 'kill -ABRT $$'; test $? = 134", os.Kill, nil},
		{"report after which the process goes on", compileOverflow + "./overflow argument", os.Kill, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			harness.SkipWithoutPrograms(t, "cc")
			if test.signal == syscall.SIGTERM {
				harness.SkipUnlessLong(t)
			}
			session := stopAtCrash(t, test.script)
			session.cluster.SendSignal(session.node, test.signal)
			harness.WaitUntil(t, session.node+" is down", func() bool { return !session.cluster.GetMember(session.node).Running })
			if build := session.finishBuild(t); test.expectedTexts == nil {
				require.Equal(t, "succeeded", build.State, build.Error)
			} else {
				e2e.RequireFailure(t, build, test.expectedTexts...)
			}
		})
	}
}

// signalSleep sends signal to each process whose command line is `sleep duration`, and reports whether there was one.
func signalSleep(t *testing.T, duration string, signal syscall.Signal) (isFound bool) {
	paths, err := filepath.Glob("/proc/[0-9]*/cmdline")
	require.NoError(t, err)
	for _, path := range paths {
		if pid, err := strconv.Atoi(filepath.Base(filepath.Dir(path))); err == nil && e2e.ReadFile(path) == "sleep\x00"+duration+"\x00" {
			isFound = syscall.Kill(pid, signal) == nil || isFound
		}
	}
	return isFound
}

func TestLostRunOfAnEdgeOrTestKeepsTheVerdictOfItsCrash(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "bash", "ctest")
	// No file may decide whether a run crashes, since an edit of it rightly repeats the command. The signal that ends the sleep does.
	const script = `#!/usr/bin/env bash
test -d /allstop || exit $1
sleep %s
if test $? = 143; then echo last words; kill -SEGV $$; fi
test -z "$2" || echo result >$2
`
	for _, test := range []struct{ name, program, repeat, expectedText string }{
		// An edge that fails on a node runs on the client, where this one fails too.
		{"edge", "build.ninja", "", "exited with code 3"},
		{"test", "", "", "signal 11"},
		{"repeated test", "", "until-fail:1", "signal 11"},
	} {
		for _, fault := range []string{"none", "drain", "death"} {
			t.Run(test.name+"/"+fault, func(t *testing.T) {
				t.Parallel()
				duration := fmt.Sprint("600.", rand.Uint64())
				directory := writeFiles(t, map[string]string{
					"program": fmt.Sprintf(script, duration), ".allstopremote": "program", "CTestTestfile.cmake": "add_test(subject ./program 0)",
					"build.ninja": "rule generate\n  command = ./program 3 $out\nbuild subject: generate\n",
				})
				require.NoError(t, os.Chmod(directory+"/program", 0o755))
				arguments := dapclient.Object{"program": filepath.Join(directory, test.program)}
				if test.repeat != "" {
					arguments["repeat"] = test.repeat
				}
				session := launchUntilCrash(t, arguments, "subject", func() {
					harness.WaitUntil(t, "the first run sleeps", func() bool { return signalSleep(t, duration, syscall.SIGTERM) })
				})
				switch fault {
				case "drain":
					defer session.startDrain(t)()
				case "death":
					session.cluster.KillMember(session.node)
				}
				session.resumeBuild(t)
				harness.WaitUntil(t, "the build has ended", func() bool {
					signalSleep(t, duration, syscall.SIGKILL)
					return len(session.adapter.TakeEvents("terminated")) > 0
				})
				build := session.cluster.WaitForBuild(session.build)
				e2e.RequireFailure(t, build, test.expectedText)
			})
		}
	}
}
