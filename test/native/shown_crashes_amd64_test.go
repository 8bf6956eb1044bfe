//go:build linux

package native_test

import (
	"fmt"
	"net"
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// crashSession is a build that has stopped at the first crash of the command of main.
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
	cluster, ctx := harness.StartCluster(t, 4, "--controllers", "1"), harness.NewContext(t)
	adapter := cluster.StartAdapter()
	require.NoError(t, adapter.BeginSession(ctx, "launch", dapclient.Object{"program": program}, func() error { return nil }))
	stop, err := adapter.WaitForStop(ctx)
	require.NoError(t, err)
	require.Equal(t, "exception", stop.Reason)
	snapshot := harness.WaitForCompleteSnapshot(t, adapter)
	return crashSession{cluster, adapter, snapshot.Build, e2e.FindThread(t, snapshot, "main").Node, stop.ThreadId}
}

// finishBuild resumes the build without further stops at failures.
func (s crashSession) finishBuild(t *testing.T) dapclient.Build {
	t.Helper()
	ctx := harness.NewContext(t)
	require.NoError(t, s.adapter.CallAdapter(ctx, "setExceptionBreakpoints", dapclient.Object{"filters": []string{}}, nil))
	require.NoError(t, s.adapter.ContinueBuild(ctx, s.threadID))
	return s.cluster.WaitForBuild(s.build)
}

const intermittentCrashScript = "if is_first_run; then echo last words; kill -SEGV $$; fi"

func TestDrainKeepsTheVerdictOfACrashThatHasStoppedTheDebugger(t *testing.T) {
	t.Parallel()
	session := stopAtCrash(t, intermittentCrashScript)
	drain := session.cluster.NewCommand("drain", session.node)
	progress, err := drain.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, drain.Start())
	_, err = progress.Read(make([]byte, 1)) // The drain says what it waits for.
	require.NoError(t, err)
	e2e.RequireFailure(t, session.finishBuild(t), "exit code 139", "last words")
	require.NoError(t, drain.Wait())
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
