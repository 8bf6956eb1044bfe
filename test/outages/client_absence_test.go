//go:build linux

package outages_test

import (
	"flag"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// The default outlasts the keepalive of the connections, which takes 50 s.
var absenceDuration = flag.Duration("absence", time.Minute, "how long the client or the controllers are absent")

const outageNotice = "Waiting up to 2h0m0s for the cluster: "

// suspendLaptop freezes the processes with pids and cuts the client's network. Once during has returned, they wake at another address.
func suspendLaptop(t *testing.T, pool *harness.Pool, pids []int, during func()) {
	pool.Network.CutTraffic("client", "* !client")
	signalProcesses(t, pids, syscall.SIGSTOP)
	defer signalProcesses(t, pids, syscall.SIGCONT)
	startTime := time.Now()
	during()
	require.NoError(t, pool.Network.ChangeAddress("client"))
	pool.Network.HealFaults()
	t.Log("the client has slept for", time.Since(startTime))
}

func listProcesses(stops []heldStop) (pids []int) {
	for _, stop := range stops {
		pids = slices.Concat(pids, stop.pids)
	}
	return pids
}

func killMajority(pool *harness.Pool) (restart func()) {
	pool.Controllers[0].KillProcess()
	pool.Controllers[1].KillProcess()
	return func() {
		pool.Controllers[0].StartProcess()
		pool.Controllers[1].StartProcess()
		pool.WaitUntilHealthy()
	}
}

func TestStopsOutlastTheSleepOfTheirClients(t *testing.T) {
	t.Parallel()
	pool := harness.StartNetworkPool(t, nil, make([][]string, 4))
	stops := holdStops(t, pool.Client)
	suspendLaptop(t, pool, listProcesses(stops), func() { time.Sleep(*absenceDuration) })
	wakeTime := time.Now()
	finishStops(t, stops)
	t.Log("all builds have ended", time.Since(wakeTime), "after the wake")
}

func TestStopsOutlastTheLossOfTheClientsNetwork(t *testing.T) {
	t.Parallel()
	pool := harness.StartNetworkPool(t, nil, make([][]string, 4))
	stops := holdStops(t, pool.Client)
	suspendLaptop(t, pool, nil, func() {
		time.Sleep(*absenceDuration)
		for _, stop := range stops {
			stop.requireNotice(outageNotice)
		}
	})
	finishStops(t, stops)
}

func TestStopsOutlastAnOutageOfTheMajority(t *testing.T) {
	t.Parallel()
	pool := harness.StartPool(t, nil, make([][]string, 4))
	stops := holdStops(t, pool.Client)
	restart := killMajority(pool)
	time.Sleep(*absenceDuration)
	for _, stop := range stops {
		stop.requireNotice(outageNotice)
	}
	restart()
	for _, stop := range stops {
		stop.requireNotice("The cluster is available again")
	}
	finishStops(t, stops)
}

func TestStopsOutlastAFailoverDuringTheSleep(t *testing.T) {
	t.Parallel()
	pool := harness.StartNetworkPool(t, nil, make([][]string, 4))
	stops := holdStops(t, pool.Client)
	suspendLaptop(t, pool, listProcesses(stops), func() {
		restart := killMajority(pool)
		time.Sleep(10 * time.Second)
		restart()
		time.Sleep(*absenceDuration)
	})
	finishStops(t, stops)
}

func TestRefreshCompletesAStopOnceItsClientHasWoken(t *testing.T) {
	t.Parallel()
	pool, w := harness.StartPool(t, nil, make([][]string, 4)), newNinjaWorkload(t)
	client, build := startWorkload(t, pool.Client, w)
	pool.Client.PauseBuild(build)
	debugger := startProcess(t, pool.Client, "debug", "--attach", build)
	debugger.waitForOutput("Paused")
	pids := listClientProcesses(t, client.command.Process.Pid)
	signalProcesses(t, pids, syscall.SIGSTOP)
	harness.WaitUntil(t, "the stop is partial", func() bool { return !pool.Client.InspectBuild(build).Complete })
	signalProcesses(t, pids, syscall.SIGCONT)
	debugger.waitForOutput("The client of the build has confirmed the stop late")
	require.False(t, pool.Client.InspectBuild(build).Complete, "the return of a member makes no revision")
	pool.Client.WaitForCompleteStop(build)
}

// runningClient is a build that waits for the file "open".
type runningClient struct {
	*process
	workload *workload
	build    string
}

func startWorkloads(t *testing.T, cluster *harness.Cluster) (clients map[string]runningClient, pids []int) {
	clients = map[string]runningClient{}
	for name, newWorkload := range workloadConstructors {
		w := newWorkload(t)
		client, build := startWorkload(t, cluster, w)
		clients[name], pids = runningClient{client, w, build}, append(pids, listClientProcesses(t, client.command.Process.Pid)...)
	}
	return clients, pids
}

func TestRunningBuildsOutlastASleepAndAnOutage(t *testing.T) {
	t.Parallel()
	pool := harness.StartNetworkPool(t, nil, make([][]string, 4))
	clients, pids := startWorkloads(t, pool.Client)
	suspendLaptop(t, pool, pids, func() { time.Sleep(*absenceDuration) })
	restart := killMajority(pool)
	time.Sleep(*absenceDuration)
	restart()
	for _, client := range clients {
		client.workload.writeFile("open", "")
		require.Contains(t, client.requireExit(0), outageNotice)
		require.Equal(t, "succeeded", pool.Client.WaitForBuild(client.build).State)
		client.workload.requireOutputs()
	}
}

func TestInterruptDuringAnOutageEndsTheClientAndLaterItsBuild(t *testing.T) {
	t.Parallel()
	pool := harness.StartPool(t, nil, make([][]string, 4))
	clients, _ := startWorkloads(t, pool.Client)
	followers := []*process{startProcess(t, pool.Client, "wait", clients["starlark"].build), startProcess(t, pool.Client, "logs", "-f", clients["starlark"].build)}
	debugged := newStarlarkWorkload(t)
	debugger := startProcess(t, pool.Client, "debug", debugged.program, "--param", "gate="+debugged.getPath("open"))
	debugger.writeInput("run\nquit\n")
	debuggedBuild := debugger.waitForOutput(`as build (b-\d+)`)
	for _, p := range append(followers, debugger) {
		p.waitForOutput("begun")
	}
	restart := killMajority(pool)
	expectedExitCodes := map[*process]int{clients["starlark"].process: 3, clients["ninja"].process: 130, clients["test"].process: 130, followers[0]: 130, followers[1]: 130, debugger: 3}
	for p := range expectedExitCodes {
		p.waitForOutput(outageNotice)
		harness.SignalProcess(t, p.command.Process, syscall.SIGINT)
	}
	for p, exitCode := range expectedExitCodes {
		p.requireExit(exitCode)
	}
	restart()
	for _, build := range []string{clients["starlark"].build, clients["ninja"].build, clients["test"].build, debuggedBuild} {
		require.Equal(t, "killed by operator, whose client has exited", pool.Client.WaitForBuild(build).Error)
	}
}

func TestBuildOfAClientThatStaysSilentIsCancelledWithTheReason(t *testing.T) {
	t.Parallel()
	pool := harness.StartNetworkPool(t, []string{"--max-client-silence", "20s"}, make([][]string, 4))
	clients, pids := startWorkloads(t, pool.Client)
	debugger := startProcess(t, pool.Client, "debug", newStarlarkWorkload(t).program)
	debugger.writeInput("break target\nrun\n")
	debugger.waitForOutput("Breakpoint 1: ")
	detachedBuild := pool.Client.SubmitProgram("def main(): receive_message()")
	suspendLaptop(t, pool, append(pids, listClientProcesses(t, debugger.command.Process.Pid)...), func() {
		harness.WaitUntil(t, "the attached builds are cancelled", func() bool {
			var count float64
			for _, controller := range pool.Controllers {
				count += controller.ReadMetric(`allstop_builds_ended_total{state="cancelled"}`)
			}
			return count == float64(len(clients)+1)
		})
	})
	for _, client := range clients {
		require.Contains(t, client.requireExit(1), "the client of the build has been silent for 20s")
	}
	debugger.waitForOutput("the debugger that launched the build has been silent for 20s")
	pool.Client.PauseBuild(detachedBuild)
}

// The end of a container kills the watchdog too.
func TestClosedConnectionEndsABuildLongBeforeSilenceWould(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3)
	client, build := startWorkload(t, cluster, newNinjaWorkload(t))
	cluster.PauseBuild(build)
	pids := listClientProcesses(t, client.command.Process.Pid)
	slices.Reverse(pids)
	signalProcesses(t, pids, syscall.SIGKILL)
	require.Equal(t, "the client of the build has closed its connection, and opened no other for 30s", cluster.WaitForBuild(build).Error)
}

func TestClientsGiveTheReasonOfACancellation(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3)
	clients, _ := startWorkloads(t, cluster)
	for _, client := range clients {
		cluster.RunAllstop("kill", client.build).RequireSuccess(t)
		require.Contains(t, client.requireExit(1), "killed by ")
	}
}
