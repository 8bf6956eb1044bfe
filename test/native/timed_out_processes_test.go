package native_test

import (
	"fmt"
	"strings"
	"testing"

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
