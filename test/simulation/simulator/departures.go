package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
	"allstop/internal/node"
	"allstop/test/simulation/kernel"
)

// maxCrashDelay covers the usual duration of a handover, from SIGTERM.
const maxCrashDelay = 300 * time.Millisecond

var (
	completeDeparture = faultKind{"departure", func(f *fault) { f.departNode(node.DefaultLeaveTimeout + failureDetectionTimeout) }}
	abortedDeparture  = faultKind{"departure, then kill", func(f *fault) { f.departNode(kernel.DrawDuration(maxCrashDelay)) }}
)

// departure stands for SIGTERM in one run of a node, and for the exit that follows.
type departure struct{ leave, hasExited chan struct{} }

func newDeparture() *departure { return &departure{make(chan struct{}), make(chan struct{})} }

// runNode keeps the data directory of a node that has left until its process is killed.
func (m *member) runNode(ctx context.Context, config node.Config) error {
	d := m.departure
	config.Leave, config.LeaveTimeout = d.leave, node.DefaultLeaveTimeout
	err := node.RunDaemon(ctx, config)
	select {
	case <-d.leave:
		if err == nil {
			close(d.hasExited)
			<-ctx.Done()
		}
	default:
	}
	return err
}

func isDeparture(planned plannedFault) bool {
	return strings.HasPrefix(planned.kind.name, completeDeparture.name)
}

// planDeparture adds the departure of a node other than those whose failure the plan may have. Only without that may it end in a crash.
func (d *driver) planDeparture(failingNode *member, addFault func(faultKind, *member, time.Duration)) {
	kind, target := completeDeparture, failingNode
	switch {
	case d.repairDuration > 0:
		target = drawElement(slices.DeleteFunc(slices.Clone(d.pool.nodes), func(m *member) bool { return m == failingNode || slices.Contains(d.plan[0].group, m) }))
	case rand.N(3) == 0:
		kind = abortedDeparture
	default:
		// The links of an earlier failure can stay down for as long again, and then get a node evicted.
		d.pool.isDepartureAlone = !slices.ContainsFunc(d.pool.nodes, (*member).mayBeFenced)
	}
	addFault(kind, target, kernel.DrawDuration(maxFailureDuration))
	d.repairDuration = logRepairDuration
}

// departNode kills the node once it has exited or after timeout, and starts it again after the fault's duration.
func (f *fault) departNode(timeout time.Duration) {
	m := f.target
	extendTime(&f.pool.groupRepairTime, time.Now().Add(timeout+f.duration+failureDetectionTimeout))
	close(m.departure.leave)
	select {
	case <-m.departure.hasExited:
	case <-time.After(timeout):
		if timeout > node.DefaultLeaveTimeout {
			reportViolation("P0 hang", "%s has not exited %v after SIGTERM", m.Name, timeout)
		}
	}
	f.endTime = time.Now().Add(f.duration)
	f.restartDaemon(m.getDataDirectory(m.runCount))
}

// checkStopsBesideDepartures requires of a healthy pool whose nodes leave and return, one after another, what checkStopsWithoutFaults does.
func (d *driver) checkStopsBesideDepartures() {
	d.pool.isDepartureAlone = true
	d.activeFaults.Go(func() {
		for d.pool.isDepartureAlone {
			d.pool.injectFault(completeDeparture, drawElement(d.pool.nodes), 0)
			d.pool.waitForMembers()
		}
	})
	d.checkCompleteStops("check: stop beside a departure")
	d.pool.isDepartureAlone = false
	d.activeFaults.Wait()
}

const (
	handoverCheck = "check: revision of a handover"
	// maxHandoverBuildCount is far more than the builds that end or have a partial stop before the departure.
	maxHandoverBuildCount = 20
)

// checkHandoverInAStop makes the node of main leave during a stop of new builds, until checkHandover has compared two revisions.
func (d *driver) checkHandoverInAStop() {
	for buildCount := 0; counts[handoverCheck] == 0 && buildCount < maxHandoverBuildCount; buildCount++ {
		d.waitForHealthyPool()
		d.build = launchBuild(d.pool, func(*pb.BuildStatus) {})
		b := d.build
		b.startBuild()
		b.waitUntil(kernel.DrawDuration(300*time.Millisecond), b.isStopped)
		if b.pauseBuild(); b.isStopped() {
			d.pool.isDepartureAlone = true
			if thread, err := b.stop.revision.GetThread(uint32(ids.MainThread)); err == nil {
				d.pool.injectFault(completeDeparture, d.pool.findMember(string(thread.Node)), 0)
			}
			d.pool.waitForMembers()
			d.pool.isDepartureAlone = false
		}
		d.finishBuild()
	}
}

// checkHandover compares revision with previous, which may be nil, while a departure is the only cause for a change of nodes.
// The client agent has faults of its own, so its threads do not count.
func (b *build) checkHandover(previous, revision *debugger.Stop) {
	if !b.pool.isDepartureAlone {
		return
	}
	unreachable := map[uint32]bool{}
	for _, thread := range revision.ListThreads(debugger.Filter{}) {
		if thread.State == pb.ThreadState_THREAD_STATE_LOST && thread.Node != ids.ClientNode {
			reportViolation("P3 lost in a handover", "%s on %s is lost, and no node has failed", thread.Name, thread.Node)
		}
		if thread.State == pb.ThreadState_THREAD_STATE_UNREACHABLE {
			// The retransmissions after a short partition can take that long.
			unreachable[thread.ID] = true
		}
	}
	if previous == nil || !previous.GetSnapshot().Complete || previous.GetSnapshot().Epoch != revision.GetSnapshot().Epoch {
		return
	}
	counts[handoverCheck]++
	if expected, actual := describeWithoutNodes(previous, unreachable), describeWithoutNodes(revision, unreachable); !slices.Equal(expected, actual) {
		reportViolation("P1 handover changed a thread", "%q became %q", expected, actual)
	}
	for _, thread := range revision.ListThreads(debugger.Filter{}) {
		if before, err := previous.GetThread(thread.ID); err == nil && thread.Node != ids.ClientNode && !unreachable[thread.ID] {
			if hasMovedCommand := thread.Node != before.Node && thread.Activity == pb.Activity_ACTIVITY_COMMAND; thread.WaitsForSlot != (before.WaitsForSlot || hasMovedCommand) {
				reportViolation("P1 handover changed a thread", "%s on %s had WaitsForSlot %t, and on %s has %t", thread.Name, before.Node, before.WaitsForSlot, thread.Node, thread.WaitsForSlot)
			}
		}
	}
}

// describeWithoutNodes omits the unreachable threads. If there are any, it also omits the pending counts, which include the messages that their nodes hold.
func describeWithoutNodes(revision *debugger.Stop, unreachable map[uint32]bool) (descriptions []string) {
	snapshot := revision.GetSnapshot()
	for _, thread := range snapshot.Threads {
		if snapshot.Nodes[thread.Node].Name == ids.ClientNode || unreachable[thread.Info.Id] {
			continue
		}
		pendingCount := thread.PendingCount
		if len(unreachable) > 0 {
			pendingCount = 0
		}
		descriptions = append(descriptions, fmt.Sprint(thread.Info.Name, thread.State, thread.Activity, thread.Hit, thread.Attempt, pendingCount, snapshot.Stacks[thread.Stack].Frames))
	}
	return descriptions
}
