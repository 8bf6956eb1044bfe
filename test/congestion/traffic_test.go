package congestion

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/test/dapclient"
	"allstop/test/harness"
)

const (
	// With 16 nodes, the failure of one takes the pool below the size at which it forwards messages.
	trafficNodeCount = 16
	workerCount      = 54
	faultsPerBuild   = 7
	// listingTimeout bounds the time until the threads of a silent node are unreachable or lost.
	listingTimeout = 5 * time.Second
)

var trafficFaults = []string{"restart node", "wipe node", "replace node", "stall node", "fence node", "add node", "kill coordinator"}

// counters is the result of get_counters: messages sent to each worker, and received from each.
type counters [2][]int

// traffic is one build of traffic.star under a debugger.
type traffic struct {
	t              *testing.T
	ctx            context.Context
	pool           *harness.Pool
	client         *dapclient.Client
	random         *rand.Rand
	build, program string
	breakpoint     dap.SourceBreakpoint
	log            logHistory
	// reportedEpoch is the newest epoch with a stopped event, and resumedEpoch the newest that has ended.
	reportedEpoch, resumedEpoch ids.Epoch
	totals                      map[string]int
}

// TestTrafficUnderFaults injects each fault before a stop, as one begins, or during one.
func TestTrafficUnderFaults(t *testing.T) {
	t.Parallel()
	pool := harness.StartCongestedPool(t, trafficNodeCount)
	random, totals := newRandom(), map[string]int{}
	defer func() { t.Logf("seed %d: %v", *seed, totals) }()
	for faults := range slices.Chunk(shuffleFaults(random, trafficFaults), faultsPerBuild) {
		r := &traffic{t: t, ctx: harness.NewContext(t), pool: pool, client: harness.StartAdapter(t), random: random, totals: totals}
		r.runBuild(faults)
		r.client.Close()
	}
	totals["delayed packets"] = int(pool.CountDelayedPackets())
	for _, name := range []string{"delayed packets", "pending in_flight", "links"} {
		assert.Positive(t, totals[name], name)
	}
}

func (r *traffic) runBuild(faults []string) {
	t, source, gate := r.t, readProgram(r.t, "traffic.star"), filepath.Join(r.t.TempDir(), "gate")
	r.program, r.breakpoint = harness.WriteProgram(t, source), dap.SourceBreakpoint{Line: dapclient.FindLine(source, "# breakpoint")}
	params := dapclient.Object{"workers": fmt.Sprint(workerCount), "seed": fmt.Sprint(r.random.IntN(1000)), "gate": gate}
	require.NoError(t, r.client.BeginSession(r.ctx, "launch", dapclient.Object{"program": r.program, "config": r.pool.Client.ConfigPath, "params": params}, nil))
	event, err := r.client.WaitForEvent(r.ctx, "allstop/build")
	require.NoError(t, err)
	r.build = harness.DecodeJSON[dapclient.Build](t, event.Body).Build
	var followed strings.Builder
	follower := r.pool.Client.NewCommand("logs", r.build, "--follow", "--json")
	follower.Stdout = &followed
	require.NoError(t, follower.Start())
	harness.WaitUntil(t, "all workers run", func() bool { return len(countLines(t, readLog(t, r.pool.Client, r.build))) == workerCount })

	for _, fault := range faults {
		r.runFault(fault, chooseElement(r.random, []string{"running", "stopping", "stopped"}))
		for _, controller := range r.pool.Controllers {
			require.Zero(t, controller.ReadMetric("allstop_cut_violations_total"))
		}
	}

	require.NoError(t, os.WriteFile(gate, nil, 0o644))
	lineCounts := r.checkResult()
	require.NoError(t, follower.Wait())
	require.Equal(t, lineCounts, countLines(t, parseLog(t, followed.String())), "logs --follow")
	r.log.checkNext(t, readLog(t, r.pool.Client, r.build), false)
	require.Equal(t, lineCounts, r.log.lineCounts)
}

// runFault injects one fault in the given phase of the build, and returns once the pool has repaired it.
func (r *traffic) runFault(fault, phase string) {
	node, coordinator := chooseElement(r.random, r.pool.ListRunningNodes()), r.pool.GetCoordinator(r.build)
	r.t.Logf("%s %s: %s while %s (node %s, coordinator %s)", time.Now().Format(time.TimeOnly), r.build, fault, phase, node.Name, coordinator.Name)
	r.totals[fault]++
	r.totals["faults while "+phase]++
	isSilent := fault == "replace node" || fault == "fence node"
	var faultTime time.Time
	var recovery sync.WaitGroup
	defer recovery.Wait()
	injectFault := func() {
		faultTime = time.Now()
		r.injectFault(fault, node, coordinator, &recovery)
	}

	r.log.checkNext(r.t, readLog(r.t, r.pool.Client, r.build), false)
	if phase == "running" {
		injectFault()
		r.log.checkNext(r.t, readLog(r.t, r.pool.Client, r.build), false)
		time.Sleep(time.Duration(r.random.IntN(600)) * time.Millisecond)
	}
	request := r.client.SendRequest("setBreakpoints", r.formatBreakpoints(r.breakpoint))
	if phase == "stopping" {
		time.Sleep(time.Duration(r.random.IntN(15000)) * time.Microsecond)
		injectFault()
	}
	require.NoError(r.t, request.WaitForResponse(r.ctx, nil))
	stopped := r.waitForStop()
	first := r.inspectStop()
	if phase == "stopped" {
		injectFault()
	}
	if isSilent && r.random.IntN(2) == 0 {
		time.Sleep(time.Until(faultTime.Add(listingTimeout)))
		for _, thread := range r.pool.Client.InspectBuild(r.build).Threads {
			if thread.Node == node.Name {
				require.Contains(r.t, []string{"unreachable", "lost"}, thread.State, "%+v after %v", thread, listingTimeout)
				r.totals["silent threads"]++
			}
		}
	}
	r.compareInspections(first, r.inspectStop())
	r.resumeBuild(stopped.ThreadId)

	recovery.Wait()
	switch fault {
	case "replace node":
		harness.WaitUntil(r.t, node.Name+" is dead", func() bool { return r.getNodeState(node) == "dead" })
		r.pool.AddNode()
	case "kill coordinator":
		coordinator.StartProcess()
	}
	r.pool.WaitUntilHealthy()
	time.Sleep(logRepairDuration)
	r.waitForCompleteStop()
}

// injectFault begins fault. recovery ends a pause in the background.
func (r *traffic) injectFault(fault string, node, coordinator *harness.Daemon, recovery *sync.WaitGroup) {
	switch fault {
	case "restart node", "wipe node":
		if node.KillProcess(); fault == "wipe node" {
			require.NoError(r.t, os.RemoveAll(node.DataDirectory))
		}
		node.StartProcess()
	case "replace node":
		node.KillProcess()
	case "stall node", "fence node":
		duration := listingTimeout + time.Second
		if fault == "stall node" {
			duration = time.Duration(100+r.random.IntN(3000)) * time.Millisecond
		}
		node.SendSignal(syscall.SIGSTOP)
		recovery.Go(func() {
			time.Sleep(duration)
			node.SendSignal(syscall.SIGCONT)
		})
	case "add node":
		r.pool.AddNode()
	case "kill coordinator":
		coordinator.KillProcess()
	}
}

func (r *traffic) getNodeState(node *harness.Daemon) string {
	type listing struct{ Name, State string }
	nodes := harness.DecodeJSON[struct{ Nodes []listing }](r.t, r.pool.Client.RunAllstop("nodes", "--json").RequireSuccess(r.t)).Nodes
	return nodes[slices.IndexFunc(nodes, func(listed listing) bool { return listed.Name == node.Name })].State
}

func (r *traffic) formatBreakpoints(breakpoints ...dap.SourceBreakpoint) dapclient.Object {
	return dapclient.Object{"source": dapclient.Object{"path": r.program}, "breakpoints": append([]dap.SourceBreakpoint{}, breakpoints...)}
}

// waitForStop skips the epochs that a failover opened during a stop that has since been resumed.
func (r *traffic) waitForStop() dapclient.Stopped {
	for {
		stopped, err := r.client.WaitForStop(r.ctx)
		require.NoError(r.t, err)
		require.NotEqual(r.t, "exception", stopped.Reason, "%+v", stopped)
		require.Greater(r.t, stopped.Epoch, r.reportedEpoch)
		r.client.TakeEvents("output", "thread", "continued", "allstop/revision")
		if r.reportedEpoch = stopped.Epoch; stopped.Epoch > r.resumedEpoch {
			r.totals["stops"]++
			return stopped
		}
	}
}

func (r *traffic) resumeBuild(threadID int) {
	require.NoError(r.t, r.client.SetBreakpoints(r.ctx, r.program))
	r.resumedEpoch = r.readSnapshot().Epoch
	require.NoError(r.t, r.client.ContinueBuild(r.ctx, threadID))
}

// waitForCompleteStop checks stops until all threads have recovered.
func (r *traffic) waitForCompleteStop() {
	for isComplete := false; !isComplete; time.Sleep(200 * time.Millisecond) {
		require.NoError(r.t, r.client.SetBreakpoints(r.ctx, r.program, r.breakpoint))
		stopped := r.waitForStop()
		inspection := r.inspectStop()
		if isComplete = inspection.snapshot.Complete; isComplete {
			require.Len(r.t, inspection.counters, workerCount, "workers whose variables are readable")
		}
		r.resumeBuild(stopped.ThreadId)
	}
}

// checkResult requires that each worker has received what each other has sent, and returns their numbers of log lines.
func (r *traffic) checkResult() map[string]int {
	ended, err := r.client.WaitForEnd(r.ctx)
	require.NoError(r.t, err)
	require.Equal(r.t, "succeeded", ended.State, ended.Error)
	results := harness.DecodeJSON[[workerCount]struct {
		Counters  counters
		LineCount int `json:"line_count"`
	}](r.t, ended.Result)
	lineCounts := map[string]int{}
	for sender, result := range results {
		for receiver, sentCount := range result.Counters[0] {
			require.Equal(r.t, sentCount, results[receiver].Counters[1][sender], "messages from worker %d to %d", sender, receiver)
			r.totals["messages"] += sentCount
		}
		lineCounts[fmt.Sprint("worker-", sender)] = result.LineCount
		r.totals["log lines"] += result.LineCount
	}
	return lineCounts
}
