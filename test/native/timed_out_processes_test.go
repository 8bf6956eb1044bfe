package native_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

func TestTimedOutProcessIsSavedAndKilledWhileItsThreadIsBusy(t *testing.T) {
	t.Parallel()
	const source = `
def main():
    result = run_command(["sh", "-c", get_param("script")], timeout_ms = %d, check = False)
    %s
    breakpoint()
    fail(result.stdout)
`
	for name, statement := range map[string]string{
		"computation": "for _ in range(3000000): pass",
		"sync":        `sync_artifact(write_artifact("report"))`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, 3, "--controllers", "1")
			script := "printf 'has %s' started; sleep 3600; : " + t.TempDir()
			var build dapclient.Build
			// A loaded host may not start the shell before the timeout.
			for timeoutMs := 1000; !strings.Contains(build.Error, "has started"); timeoutMs *= 3 {
				s := e2e.LaunchProgram(t, cluster, fmt.Sprintf(source, timeoutMs, statement), map[string]string{"script": script})
				s.RequireStop()
				require.Empty(t, e2e.ListProcesses("sh", "-c", script))
				require.NoError(t, s.CallAdapter(s.Context, "setExceptionBreakpoints", dapclient.Object{"filters": []string{}}, nil))
				s.ResumeBuild(1)
				build = s.RequireEnd()
			}
			output := cluster.RunAllstop("inspect", build.Build, "native", "1").RequireSuccess(t)
			t.Log(output)
			require.Contains(t, output, "libc")
		})
	}
}

// The buffer of dd prolongs the writing of the core files, so that the pause falls into it unless the host is loaded.
func TestTimedOutProcessIsNotKilledDuringAStop(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const source = `
def exceed_timeout():
    run_command(["sh", "-c", "dd if=/dev/zero bs=200M count=1 | sleep 3600"], timeout_ms = 2000, check = False)
    print("timed out")
    %s

def main():
    spawn_thread(exceed_timeout)
    sleep_ms(3600000)
`
	for name, statement := range map[string]string{"computation": "while True: pass", "failure": `fail("timeout")`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, 3, "--controllers", "1")
			build := cluster.SubmitProgram(fmt.Sprintf(source, statement))
			cluster.WaitForLog(build, "timed out")
			subcommand := "pause"
			harness.WaitUntil(t, "the stop is complete", func() bool {
				output := cluster.RunAllstop(subcommand, build, "--json").RequireSuccess(t)
				subcommand = "refresh"
				return harness.DecodeJSON[dapclient.Snapshot](t, output).Complete
			})
			expected := cluster.RunAllstop("inspect", build, "processes").RequireSuccess(t)
			time.Sleep(3 * time.Second) // The interval in which the processes must not change.
			require.Equal(t, expected, cluster.RunAllstop("inspect", build, "processes").RequireSuccess(t))
		})
	}
}
