//go:build linux

package outages_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func attachToSleepingBuild(t *testing.T) (pool *harness.Pool, build string, adapter *dapclient.Client) {
	pool = harness.StartPool(t, nil, make([][]string, 2))
	build = pool.Client.SubmitProgram("def main():\n    print('started')\n    sleep_ms(3600000)\n")
	pool.Client.WaitForLog(build, "started")
	adapter = pool.Client.StartAdapter()
	arguments := dapclient.Object{"build": build, "config": pool.Client.ConfigPath}
	require.NoError(t, adapter.BeginSession(harness.NewContext(t), "attach", arguments, func() error { return nil }))
	return pool, build, adapter
}

func killControllers(pool *harness.Pool) (restart func()) {
	restartMajority := killMajority(pool)
	pool.Controllers[2].KillProcess()
	return func() {
		pool.Controllers[2].StartProcess()
		restartMajority()
	}
}

// The editor kills the adapter once that has answered, as VS Code does.
func TestTerminationOfAnAttachedBuildOutlastsItsAdapterAndAnOutage(t *testing.T) {
	t.Parallel()
	pool, build, adapter := attachToSleepingBuild(t)
	restart := killControllers(pool)
	require.NoError(t, adapter.CallAdapter(harness.NewContext(t), "disconnect", dapclient.Object{"terminateDebuggee": true}, nil))
	require.NoError(t, adapter.GetProcess().Kill())
	restart()
	require.Equal(t, "cancelled", pool.Client.WaitForBuild(build).State)
}

func TestAttachedBuildOutlastsItsAdapterAfterAFailedTerminate(t *testing.T) {
	t.Parallel()
	pool, build, adapter := attachToSleepingBuild(t)
	restart := killControllers(pool)
	require.Error(t, adapter.CallAdapter(harness.NewContext(t), "terminate", dapclient.Object{}, nil))
	restart()
	require.NoError(t, adapter.GetProcess().Kill())
	type buildList struct {
		Builds []struct {
			State     string
			Debuggers []string
		}
	}
	var list buildList
	harness.WaitUntil(t, "the watchdog has ended the session of "+build, func() bool {
		list = harness.DecodeJSON[buildList](t, pool.Client.RunAllstop("ps", "--json").RequireSuccess(t))
		return len(list.Builds) == 0 || len(list.Builds[0].Debuggers) == 0
	})
	require.Len(t, list.Builds, 1)
	require.Equal(t, "running", list.Builds[0].State)
}
