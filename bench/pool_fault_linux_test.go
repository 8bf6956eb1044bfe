package main

import (
	"context"
	"flag"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// startProbeTarget returns the address of a server that answers until isSilent is set.
func startProbeTarget(t *testing.T, isSilent *atomic.Bool) string {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if isSilent.Load() {
			panic(http.ErrAbortHandler)
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestFaultProbeFailsWithoutAFaultToDate(t *testing.T) {
	var isSilent atomic.Bool
	address, probe := startProbeTarget(t, &isSilent), newFaultProbe()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorContains(t, probe.waitForFault(ctx, address), "answered until the end of the run")
	isSilent.Store(true)
	require.ErrorContains(t, probe.waitForFault(t.Context(), address), "did not answer at the start of the run")
	require.False(t, probe.hasDetectedFault())
}

// Refreshes in the first seconds of a silence return complete revisions, which must not count as a recovery.
func TestHeldStopRecoversOnlyOnceItsThreadsHaveMoved(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, 4), harness.NewContext(t)
	build := cluster.SubmitProgram("def main():\n    print('started')\n    receive_message()\n")
	cluster.WaitForLog(build, "started")
	held := cluster.PauseBuild(build)
	run := newPoolRun(flag.NewFlagSet("pool", flag.ContinueOnError))
	session := &poolSession{poolRun: run, build: build, client: cluster.StartAdapter()}
	require.NoError(t, session.client.BeginSession(ctx, "attach", dapclient.Object{"build": build, "config": cluster.ConfigPath}, nil))
	_, err := session.client.WaitForStop(ctx)
	require.NoError(t, err)

	cluster.KillMember(held.Threads[0].Node)
	run.probe.faultTime = time.Now()
	require.NoError(t, session.refreshUntilComplete(ctx, held))
	require.Len(t, run.figures.samples[heldStopLabel], 1)
	require.NotEqual(t, held.Threads[0].Node, cluster.InspectBuild(build).Threads[0].Node)
}
