//go:build linux

package operations_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestConfirmedStepIsAuditedAfterACrashOfItsCoordinator(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	p := harness.StartNetworkPool(t, nil, [][]string{nil, nil})
	const build = "b-1"
	program := harness.WriteProgram(t, "def main():\n    print('started')\n    for _ in range(1000000):\n        sleep_ms(1)\n")
	p.Client.RunAllstop("run", program, "--detach").RequireSuccess(t)
	p.Client.WaitForLog(build, "started")
	p.Client.RunAllstop("pause", build).RequireSuccess(t)
	ctx, adapter := harness.NewContext(t), p.Client.StartAdapter()
	require.NoError(t, adapter.BeginSession(ctx, "attach", dapclient.Object{"build": build}, nil))
	_, err := adapter.WaitForStop(ctx)
	require.NoError(t, err)
	require.NoError(t, adapter.CallAdapter(ctx, "next", dapclient.Object{"threadId": 1}, nil))
	_, err = adapter.WaitForStop(ctx)
	require.NoError(t, err)
	countStepRecords := func() int { return strings.Count(p.Client.RunAllstop("audit", build).RequireSuccess(t), "step") }
	require.Equal(t, 1, countStepRecords())

	coordinator := p.GetCoordinator(build)
	p.Network.CutTraffic(coordinator.Name, "controller-* !"+coordinator.Name)
	// A coordinator that confirms the step without its record does so within this timeout.
	stepCtx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	confirmedCount := 1
	if adapter.CallAdapter(stepCtx, "next", dapclient.Object{"threadId": 1}, nil) == nil {
		confirmedCount++
	}
	coordinator.KillProcess()
	// The cut stays, because the kernel could still deliver what the killed process has sent.
	harness.WaitUntil(t, "each confirmed step has a record", func() bool { return countStepRecords() >= confirmedCount })
}
