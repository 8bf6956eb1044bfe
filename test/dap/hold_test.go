package dap_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestHoldOutlastsSteps(t *testing.T) {
	cluster := borrowCluster(t)
	for source, stepEnds := range map[string]bool{
		"def main():\n    print('started')\n    while True:\n        pass\n": true,
		"def main():\n    print('started')\n    sleep_ms(3600000)\n":         false,
	} {
		build := cluster.SubmitProgram(source)
		cluster.WaitForLog(build, "started")
		cluster.PauseBuild(build)
		e := attachEditor(t, cluster, "dape", build)
		e.waitForStop()
		if e.sendRequest("next", object{"threadId": 1}); stepEnds {
			e.waitForStop()
		}
		e.sendRequest("disconnect", object{"terminateDebuggee": false})
		harness.WaitUntil(t, "the build is stopped without a session", func() bool {
			return cluster.RunAllstop("inspect", build, "summary").ExitCode == 0
		})
		cluster.RunAllstop("resume", build).RequireSuccess(t)
		require.Equal(t, "cancelled", killBuild(t, cluster, build).State)
	}
}
