package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"go.starlark.net/starlark"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/client"
	"allstop/internal/client/clientagent"
	"allstop/internal/debug/debugger"
	"allstop/internal/exec/command"
	"allstop/test/simulation/kernel"
)

// This file has the client agents of the builds. They share one process, on another host than the debugger.

// agentTimeout is the time after which, by docs/guarantees.md, a client that is cut off from the coordinator ends.
const agentTimeout = 30 * time.Second

const maxSuspensionDuration = 2 * time.Minute

// agentFaults may coincide with any other fault, since the client is no part of the pool.
var agentFaults = []faultKind{
	{"client: pause", (*fault).pauseProcess},
	{"client: isolate", (*fault).isolateMember},
	{"client: cut from random members", (*fault).cutRandomRoutes},
	{"client: stall connections", (*fault).stallConnections},
	{"client: reset connections", func(f *fault) { f.resetConnections(); f.endTime = time.Now() }},
	{"client: stall disk", func(f *fault) { extendTime(&f.target.DiskResumeTime, f.endTime) }},
	{"client: slow process", (*fault).slowProcess},
}

var agentKill = faultKind{"client: kill", (*fault).killAgents}

// agentObservations is what the client agent of a build has really done.
type agentObservations struct {
	process *kernel.Process
	// callCounts counts the runs of the handler by payload, and restartCounts the debugger's restarts by thread.
	callCounts, restartCounts map[string]int
	// activeThreads holds the threads whose handler has not returned.
	activeThreads map[string]bool
	hasTimedOut   bool
}

// submitWithAgent submits prepared, with a client agent if the workload of b has local threads.
func (b *build) submitWithAgent(ctx context.Context, prepared *client.PreparedBuild) (*pb.BuildStatus, error) {
	if b.workload.localCount == 0 {
		return b.pool.client.SubmitBuild(ctx, prepared)
	}
	b.agent = &agentObservations{process: b.pool.agentHost.process, callCounts: map[string]int{}, restartCounts: map[string]int{}, activeThreads: map[string]bool{}}
	digests, statuses := make(chan []byte), make(chan *pb.BuildStatus, 1)
	b.agent.process.StartGoroutine(func() { b.runAgent(digests, statuses) })
	prepared.Options.ClientKeyDigest = <-digests
	status, err := b.pool.client.SubmitBuild(ctx, prepared)
	statuses <- status
	return status, err
}

// runAgent sends its key digest, and joins the build of the status that follows, unless that is nil.
func (b *build) runAgent(digests chan<- []byte, statuses <-chan *pb.BuildStatus) {
	runner := requireValue(command.NewInPlaceRunner(command.FreezerAuto))
	defer runner.Close()
	var agent *clientagent.Agent
	agent = requireValue(clientagent.New(clientagent.Config{
		Pool: b.pool.client, Commands: runner.NewGroup("client"),
		HandleCall: func(ctx context.Context, call *clientagent.Call) (starlark.Value, error) {
			return b.handleCall(ctx, agent, call)
		},
	}))
	defer agent.Close()
	digests <- agent.GetKeyDigest()
	status := <-statuses
	if status == nil {
		return
	}
	agent.JoinBuild(status.Build)
	watchdogCtx, stopWatchdog := context.WithCancel(context.Background())
	defer stopWatchdog()
	b.pool.agentHost.NewProcess().StartGoroutine(func() {
		pool := requireValue(b.pool.client.Clone())
		defer pool.Close()
		pool.ReportSuspensions(watchdogCtx, status.Build, b.agent.process.IsPaused)
	})
	// A client also has effects that belong to no thread, such as printing.
	for !wakeup.IsClosed(agent.Done()) && !b.agent.process.IsKilled {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		_ = agent.RunEffect(ctx, func() { b.runEffect(agent) }) // After a timeout, the loop checks whether the process is killed.
		cancel()
		time.Sleep(commandTickInterval)
	}
	if err := agent.Err(); err != nil && !b.agent.process.IsKilled {
		b.agent.hasTimedOut = true
		b.pool.clientProcess.StartGoroutine(func() { b.checkAgentTimeout(status.Build, err) })
	}
	if b.hasDeadAgent() {
		// This is the job of the client's watchdog.
		b.pool.clientProcess.StartGoroutine(func() {
			time.Sleep(rand.N(2 * failureDetectionTimeout))
			retryUntilSuccess("the kill of a dead client's build", func(ctx context.Context) error {
				_, err := b.pool.client.KillBuild(ctx, status.Build)
				return err
			})
		})
	}
}

// checkAgentTimeout is called when a live agent of build has ended with agentError. The agent or the coordinator must have reached agentTimeout.
func (b *build) checkAgentTimeout(build ids.Build, agentError error) {
	counts["check: client timeout"]++
	endTime := time.Now()
	var status *pb.BuildStatus
	retryUntilSuccess("the request for the coordinator of a client that has left", func(ctx context.Context) (err error) {
		status, err = client.CallMethod(ctx, b.pool.client, pb.NewPoolServiceClient, pb.PoolServiceClient.GetBuild, &pb.BuildRequest{Build: build})
		return err
	})
	namesTimeout := strings.Contains(agentError.Error(), fmt.Sprint("unavailable for ", agentTimeout)) && endTime.Sub(b.launchTime) >= agentTimeout
	if isPermitted := namesTimeout && b.hasBlockedCoordinator(status, endTime) || b.isCancelledByAgentTimeout(status); !isPermitted {
		reportViolation("P0 client", "%v, %v after the launch, with the coordinator %s", agentError, endTime.Sub(b.launchTime), status.Coordinator)
	}
}

// isCancelledByAgentTimeout reports whether the coordinator has ended the build of status because the agent could not connect for agentTimeout.
func (b *build) isCancelledByAgentTimeout(status *pb.BuildStatus) bool {
	return status.End.GetError() == fmt.Sprint("the client of the build has closed its connection, and opened no other for ", agentTimeout) &&
		b.hasBlockedCoordinator(status, time.UnixMilli(status.End.EndTimeUnixMs))
}

// hasBlockedCoordinator reports whether the coordinator in status has blocked dials for the agentTimeout before endTime, which the pool does not repair.
// A fault of the client can begin that outage, and its last attempt can outlast the block.
func (b *build) hasBlockedCoordinator(status *pb.BuildStatus, endTime time.Time) bool {
	coordinator := b.pool.findMember(status.Coordinator)
	return coordinator != nil && endTime.Sub(coordinator.dialBlockStart) >= agentTimeout-maxFailureDuration &&
		endTime.Before(coordinator.AcceptResumeTime.Add(failureDetectionTimeout))
}

// runEffect takes as long as a write to the disk, and is checked at its end.
func (b *build) runEffect(agent *clientagent.Agent) {
	if time.Sleep(kernel.DrawDiskDelay()); !wakeup.IsClosed(agent.Done()) {
		b.checkAgentMayRun("", "has an effect")
	}
}

// handleCall answers with the compiled text of the payload.
func (b *build) handleCall(ctx context.Context, agent *clientagent.Agent, call *clientagent.Call) (_ starlark.Value, err error) {
	label, name, truth := string(call.Payload.(starlark.String)), call.ThreadName, b.agent
	counts["client calls"]++
	if truth.callCounts[label]++; truth.callCounts[label] > 1+truth.restartCounts[name] || truth.activeThreads[name] {
		reportViolation("P5 repeated call", "the client got %s %d times after %d restarts; an earlier call is active: %t",
			label, truth.callCounts[label], truth.restartCounts[name], truth.activeThreads[name])
	}
	truth.activeThreads[name] = true
	defer delete(truth.activeThreads, name)
	if call.IsCommand {
		duration := time.Duration(b.workload.drawNumber(label, uint32(6*b.workload.roundMs))) * time.Millisecond
		_, err = agent.RunCommand(ctx, call, command.Process{Argv: []string{"local", fmt.Sprint(b.workload.nonce), name, label, duration.String()}})
	} else {
		err = agent.RunEffect(ctx, func() { b.runEffect(agent) })
	}
	return starlark.String(b.workload.compileText("", label)), err
}

// checkAgentMayRun is called whenever the client has an effect, or its command of the named thread makes progress.
func (b *build) checkAgentMayRun(name, action string) {
	if b.stop == nil || b.agent.process.IsKilled {
		return
	}
	counts["check: client runs during a stop"]++
	if b.stop.revision.GetSnapshot().Complete {
		reportViolation("P1 stopped client ran", "the stop is complete, and the client %s", action)
	}
	// The command of an earlier attempt runs until the client has heard of the restart.
	if thread, isStopped := b.stop.stoppedThreads[name]; isStopped && (thread.Node == ids.ClientNode || b.agent.restartCounts[name] == 0) {
		reportViolation("P1 stopped command ran", "%s is shown as stopped on %s, and the client %s", name, thread.Node, action)
	}
}

// hasDeadAgent reports whether the build may end as cancelled.
func (b *build) hasDeadAgent() bool {
	return b.agent != nil && (b.agent.process.IsKilled || b.agent.hasTimedOut)
}

// hasTimedOutAgent reports whether the build's agent has ended with an error, which checkAgentTimeout checks.
func (b *build) hasTimedOutAgent() bool { return b.agent != nil && b.agent.hasTimedOut }

// killAgents is SIGKILL for the present agents. Later builds get a new process.
func (f *fault) killAgents() {
	f.target.process.KillProcess()
	f.target.process = f.target.NewProcess()
}

// drawAgentFault returns a fault of the client, with a duration long enough to be detected if isFailure is set.
func drawAgentFault(isFailure bool) (faultKind, time.Duration) {
	if !isFailure {
		return drawElement(agentFaults), kernel.DrawDuration(maxDisturbanceDuration)
	}
	return drawElement(append(slices.Clone(agentFaults), agentKill)), rand.N(maxFailureDuration)
}

// checkAgentSuspension runs new builds until suspendAgent has checked one, unless a schedule has done that.
func (d *driver) checkAgentSuspension() {
	for counts[suspensionCheck] == 0 {
		d.waitForHealthyPool()
		d.build = launchBuild(d.pool, func(*pb.BuildStatus) {})
		if d.build.startBuild(); d.build.agent != nil && !d.hasUndebuggedBuild {
			d.build.pauseBuild()
			d.suspendAgent()
		}
		d.finishBuild()
	}
}

const suspensionCheck = "check: stop after a suspension of the client"

// suspendAgent stops the build at some time around a suspension of its client, which may outlast the keepalive timeout of gRPC and is
// followed by further faults of the client. Once they have ended, the client must confirm that stop.
func (d *driver) suspendAgent() {
	b := d.build
	d.activeFaults.Wait()
	b.resumeBuild()
	duration := rand.N(maxSuspensionDuration)
	var faults sync.WaitGroup
	faults.Go(func() {
		time.Sleep(kernel.DrawDuration(time.Second))
		d.pool.injectFault(agentFaults[0], d.pool.agentHost, duration)
		for range rand.N(3) {
			d.pool.injectFault(drawElement(agentFaults), d.pool.agentHost, kernel.DrawDuration(maxFailureDuration))
		}
	})
	time.Sleep(drawElement([]time.Duration{0, rand.N(duration + 1), duration}) + kernel.DrawDuration(2*time.Second))
	b.pauseBuild()
	faults.Wait()
	for deadline := time.Now().Add(agentTimeout); b.lacksOnlyAgent(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			reportViolation("P0 client", "the stop still lacks the client, %v after the end of its faults", agentTimeout)
		}
		_ = sendRequest("refresh", b.refreshStop) // sendRequest has logged and counted any error.
	}
	counts[suspensionCheck]++
}

// lacksOnlyAgent reports whether the build has a partial stop, in which every thread that is not on the client and every node is stopped.
func (b *build) lacksOnlyAgent() bool {
	if !b.isStopped() || b.hasDeadAgent() || b.stop.revision.GetSnapshot().Complete {
		return false
	}
	return !slices.ContainsFunc(b.stop.revision.GetSnapshot().Nodes, func(node *pb.SnapshotNode) bool {
		return node.Name != ids.ClientNode && node.State != pb.ThreadState_THREAD_STATE_STOPPED
	}) && !slices.ContainsFunc(b.stop.revision.ListThreads(debugger.Filter{}), func(thread *debugger.Thread) bool {
		return thread.Node != ids.ClientNode && !thread.IsStopped()
	})
}
