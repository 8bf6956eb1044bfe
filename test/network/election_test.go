//go:build linux

package network_test

import (
	"path/filepath"
	"slices"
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
