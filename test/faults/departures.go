package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"allstop/test/faults/record"
)

// maxCrashDelay covers the usual duration of a handover, from SIGTERM.
const maxCrashDelay = 100 * time.Millisecond

func drawDeparturePlans(random *rand.Rand, count int) []plan {
	drawKind := createShuffledCycle(random, record.KindLeave, record.KindLeave, record.KindLeave, record.KindLeaveThenKill, record.KindLeaveKillOther)
	drawTarget, drawPhase := createShuffledCycle(random, targetNode, targetMainNode), createShuffledCycle(random, phases...)
	plans := make([]plan, count)
	for index := range plans {
		plans[index] = plan{kind: drawKind(), target: drawTarget(), phase: drawPhase(), delay: drawDelay(random), outage: drawDuration(random, maxCrashDelay)}
	}
	return plans
}

// departNode sends the node SIGTERM, waits for its exit, and starts it again. plan.outage is the time until the crash, if the kind has one.
func (i *injector) departNode(ctx context.Context, armed *trigger, fault *record.Fault) error {
	plan, leaving := armed.plan, armed.getMember()
	if err := syscall.Kill(leaving.PID, syscall.SIGTERM); err != nil {
		return fmt.Errorf("send SIGTERM to %s: %w", leaving.Name, err)
	}
	close(armed.applied)
	if plan.kind != record.KindLeave {
		victim := leaving
		if plan.kind == record.KindLeaveKillOther {
			victim = drawElement(i.random, slices.DeleteFunc(slices.Clone(armed.members), func(m member) bool { return m.Role != "node" || m.Name == leaving.Name }))
		}
		sleepFor(ctx, plan.outage)
		_ = haltProcess(victim.PID, syscall.SIGKILL) // The leaving node may have exited.
	}
	if !waitUntil(ctx, hangTimeout, func() bool {
		members, err := i.cluster.listMembers(ctx)
		return err == nil && !slices.ContainsFunc(members, func(m member) bool { return m.Name == leaving.Name && m.Running })
	}) {
		return i.recordTimeout(ctx, "", leaving.Name+" has exited after SIGTERM")
	}
	fault.DownStart = time.Now()
	if plan.kind == record.KindLeave {
		if err := wipeDirectory(leaving.DataDirectory); err != nil {
			return err
		}
	}
	i.downloadAffectedArtifacts(ctx, leaving.Name)
	fault.DownEnd = time.Now()
	return i.cluster.startMembers(ctx)
}
