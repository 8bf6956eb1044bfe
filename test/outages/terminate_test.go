//go:build linux

package outages_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// The editor kills the adapter once that has answered, as VS Code does.
func TestTerminationOfAnAttachedBuildOutlastsItsAdapterAndAnOutage(t *testing.T) {
	t.Parallel()
	pool := harness.StartPool(t, nil, make([][]string, 2))
	build := pool.Client.SubmitProgram("def main():\n    print('started')\n    sleep_ms(3600000)\n")
	pool.Client.WaitForLog(build, "started")
	adapter := pool.Client.StartAdapter()
	arguments := dapclient.Object{"build": build, "config": pool.Client.ConfigPath}
	require.NoError(t, adapter.BeginSession(harness.NewContext(t), "attach", arguments, func() error { return nil }))
	restart := killMajority(pool)
	pool.Controllers[2].KillProcess()
	require.NoError(t, adapter.CallAdapter(harness.NewContext(t), "disconnect", dapclient.Object{"terminateDebuggee": true}, nil))
	require.NoError(t, adapter.GetProcess().Kill())
	pool.Controllers[2].StartProcess()
	restart()
	require.Equal(t, "cancelled", pool.Client.WaitForBuild(build).State)
}
