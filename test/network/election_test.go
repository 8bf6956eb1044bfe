//go:build linux

package network_test

import (
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestDebuggerDoesNotWaitForAnElection(t *testing.T) {
	const source = `
def main():
    while True:
        sleep_ms(10)  # loop
`
	pool, ctx := harness.StartPool(t, nil, make([][]string, 3)), harness.NewContext(t)
	leader, path := findLeader(t, pool), harness.WriteProgram(t, source)
	var build string
	harness.WaitUntil(t, "a follower coordinates a build", func() bool {
		build = harness.DecodeJSON[dapclient.Build](t, pool.Client.RunAllstop("run", path, "--detach", "--json").RequireSuccess(t)).Build
		return pool.GetCoordinator(build).Name != leader
	})
	client := pool.Client.StartAdapter()
	require.NoError(t, client.BeginSession(ctx, "attach", dapclient.Object{"build": build, "config": pool.Client.ConfigPath, "workspace": filepath.Dir(path)}, func() error { return nil }))
	var durations []time.Duration
	measureCall := func(call func() error) {
		start := time.Now()
		require.NoError(t, call())
		durations = append(durations, time.Since(start))
	}
	waitForStop := func() error {
		_, err := client.WaitForStop(ctx)
		return err
	}
	pauseBuild := func() error { return client.CallAdapter(ctx, "pause", dapclient.Object{"threadId": 1}, nil) }
	resumeBuild := func() error { return client.ContinueBuild(ctx, 1) }
	setBreakpoint := func() error {
		return client.SetBreakpoints(ctx, path, dap.SourceBreakpoint{Line: dapclient.FindLine(source, "# loop")})
	}

	pool.GetDaemon(leader).SendSignal(syscall.SIGSTOP)
	for _, call := range []func() error{pauseBuild, waitForStop, resumeBuild, pauseBuild, waitForStop, setBreakpoint, resumeBuild, waitForStop} {
		measureCall(call)
	}
	t.Log(durations)
	require.Less(t, slices.Max(durations), 400*time.Millisecond, "an election takes longer")
}

// The coordinator is killed right after the calls, and usually before there is a leader to which it could send their audit records.
func TestPauseAndResumeDoNotWaitForAnElection(t *testing.T) {
	pool := harness.StartPool(t, nil, make([][]string, 3))
	path := harness.WriteProgram(t, "def main():\n    print('started')\n    sleep_ms(1000000)\n")
	configPaths := map[*harness.Daemon]string{}
	for _, controller := range pool.Controllers {
		configPaths[controller] = pool.WriteControllerConfig(controller)
	}
	var durations []time.Duration
	// An overloaded host can delay an attempt, and an election would delay every one.
	for len(durations) == 0 || slices.Min(durations) >= 500*time.Millisecond {
		require.Less(t, len(durations), 20, "the slower call of each attempt took %v", durations)
		pool.WaitUntilHealthy()
		var build string
		var leader, coordinator *harness.Daemon
		harness.WaitUntil(t, "a follower coordinates a build", func() bool {
			build = harness.DecodeJSON[dapclient.Build](t, pool.Client.RunAllstop("run", path, "--detach", "--json").RequireSuccess(t)).Build
			leader, coordinator = pool.GetDaemon(findLeader(t, pool)), pool.GetCoordinator(build)
			return coordinator != leader
		})
		pool.Client.WaitForLog(build, "started")
		pool.Client.RunAllstop("share", build, "user-of-"+coordinator.Name).RequireSuccess(t)

		leader.SendSignal(syscall.SIGSTOP)
		var longestDuration time.Duration
		for _, action := range []string{"pause", "resume"} {
			start := time.Now()
			harness.RunAllstop(t, action, build, "--config", configPaths[coordinator]).RequireSuccess(t)
			longestDuration = max(longestDuration, time.Since(start))
		}
		durations = append(durations, longestDuration)
		coordinator.KillProcess()
		leader.SendSignal(syscall.SIGCONT)
		hasEachRecordOnce := func() bool {
			records := pool.Client.RunAllstop("audit", build).RequireSuccess(t)
			return strings.Count(records, "pause") == 1 && strings.Count(records, "resume") == 1
		}
		harness.WaitUntil(t, "both records are listed", hasEachRecordOnce)
		coordinator.StartProcess()
		pool.WaitUntilHealthy()
		require.True(t, hasEachRecordOnce())
	}
	t.Log(durations)
}
