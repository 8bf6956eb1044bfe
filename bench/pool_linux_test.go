package main

import (
	"context"
	"errors"
	"flag"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestIncompleteAndMissingStopsRankAsMisses(t *testing.T) {
	figures := newPoolFigures()
	for index := range 98 {
		figures.recordStop(pauseLabel, dapclient.Stopped{Complete: true}, time.Duration(98-index)*time.Millisecond)
	}
	figures.recordStop(pauseLabel, dapclient.Stopped{}, time.Millisecond)
	figures.recordMissingStop()
	require.Equal(t, "50.0 ms", figures.formatStopQuantile(0.5))
	require.Equal(t, "98.0 ms", figures.formatStopQuantile(0.98))
	require.Equal(t, "miss", figures.formatStopQuantile(0.99))
}

func TestDeliveryQuantilesWeighAllReports(t *testing.T) {
	figures := newPoolFigures()
	figures.recordMessages(messageReport{DeliveryMs: histogram{{900, 1}, {2, 40}}})
	figures.recordMessages(messageReport{DeliveryMs: histogram{{2, 10}, {30, 49}}})
	require.Equal(t, []int{2, 30, 900}, []int{figures.getDeliveryQuantile(0.5), figures.getDeliveryQuantile(0.99), figures.getDeliveryQuantile(1)})
}

func TestFailedBuildsAndSessionsFailTheRun(t *testing.T) {
	figures := newPoolFigures()
	figures.recordResult(&poolBuild{id: "b-2", traffic: "hung"}, errors.New("wrong result"))
	figures.recordSessionError(errors.New("attach: refused"))
	require.EqualError(t, figures.printFigures(nil, time.Second, time.Second),
		"build b-2 (hung): wrong result\n1 session errors; distinct ones: 1; \"attach: refused\" 1 times")
}

func TestPoolNamesDeadNodeAndKillsUnfinishedBuilds(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 4)
	flags := flag.NewFlagSet("pool", flag.ContinueOnError)
	env, run := defineEnvironment(flags), newPoolRun(flags)
	arguments := "--builds 1 --traffic hung --threads-per-node 10 --stop-interval 100ms --duration 1h --timeout 2h --operation-timeout 1m"
	require.NoError(t, flags.Parse(append(strings.Fields(arguments), "--allstop", harness.GetBinary(), "--config", cluster.ConfigPath)))
	ctx, cancel := context.WithCancel(harness.NewContext(t))
	defer cancel()
	require.NoError(t, env.openEnvironment(ctx))
	defer env.close()
	run.env = env
	result := make(chan error, 1)
	go func() { result <- run.measurePool(ctx) }()

	waitForFigures := func(description string, condition func() bool) {
		harness.WaitUntil(t, description, func() (isMet bool) {
			run.figures.updateFigures(func() { isMet = condition() })
			return isMet
		})
	}
	waitForFigures("five complete stops", func() bool { return len(run.figures.completeStops) >= 5 })
	cluster.SendSignal("node-3", syscall.SIGSTOP)
	waitForFigures("node-3 is listed as dead", func() bool { return run.figures.deadNodes["node-3"] > 0 })
	cluster.SendSignal("node-3", syscall.SIGCONT)
	cancel()
	require.ErrorContains(t, <-result, "build b-1 (hung): has not ended")
	require.Equal(t, "cancelled", cluster.WaitForBuild("b-1").State)
}

func TestThreadTableYieldsDistinctNodes(t *testing.T) {
	const table = "ID  NAME        NODE    PENDING  POSITION\n7   run_sender  node-3  0        unconfirmed\n8   main        node-1  0        lost\n9   run_sender  node-3  0        unconfirmed\n"
	require.Equal(t, []string{"node-3", "node-1"}, parseThreadNodes(table))
}
