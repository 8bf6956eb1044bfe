package main

import (
	"context"
	"maps"
	"slices"
	"time"

	"allstop/internal/base/pb"
)

// Random plans rarely make a failover coincide with a particular state of a stop, so each seed ends with these four.

// nodeSilenceDuration is below both the silence of a dead node and a successor's wait for thread lists.
const nodeSilenceDuration = 3500 * time.Millisecond

// checkFailovers runs each scenario on a new build of a repaired pool.
func (d *driver) checkFailovers() {
	scenarios := []func(coordinator *member){d.failOverAtPartialStop, d.failOverBesideSilentNodes, d.failOverBesideSilentHits, d.failOverBeforeMainStarts}
	if *hasGroups {
		scenarios = append(scenarios, d.failZoneDuringAStop)
	}
	for _, runScenario := range scenarios {
		d.waitForHealthyPool()
		runScenario(d.launchBuildAndFindCoordinator())
		d.finishBuild()
	}
}

func (d *driver) launchBuildAndFindCoordinator() (coordinator *member) {
	d.build = launchBuild(d.pool, func(*pb.BuildStatus) {})
	retryUntilSuccess("the request for the status", func(ctx context.Context) error {
		status, err := d.pool.client.GetBuild(ctx, d.build.id)
		coordinator = d.pool.findMember(status.GetCoordinator())
		return err
	})
	return coordinator
}

func (d *driver) waitForHealthyPool() {
	d.activeFaults.Wait()
	d.pool.waitForMembers()
	time.Sleep(max(time.Until(d.pool.controlRecoveryTime), failureDetectionTimeout))
}

// beginFault returns once the fault is in effect.
func (d *driver) beginFault(kind faultKind, target *member, duration time.Duration) {
	d.activeFaults.Go(func() { d.pool.injectFault(kind, target, duration) })
	time.Sleep(time.Millisecond)
}

// failOverAtPartialStop kills the coordinator as it announces a stop that one node has missed. That node goes on printing.
func (d *driver) failOverAtPartialStop(coordinator *member) {
	b := d.build
	b.startBuild()
	for !b.waitUntil(pollInterval, func() bool { return len(b.streamedLines) > 0 && !b.isStopped() }) {
		b.resumeBuild()
	}
	delayDirectives := func(f *fault) { extendTime(&coordinator.GetRoute(f.target.Host).ResumeTime, f.endTime) }
	d.beginFault(faultKind{"delay directives", delayDirectives}, drawElement(d.pool.nodes), maxDisturbanceDuration)
	b.pauseBuild()
	d.beginFault(findFailure("kill"), coordinator, failureDetectionTimeout)
	for range 2 {
		b.repeatRequest("log", b.inspectLog)
		b.repeatRequest("refresh", b.refreshStop)
	}
}

// failOverBesideSilentNodes requires that a stop keeps all its threads if its coordinator fails while their nodes and backups are briefly silent.
func (d *driver) failOverBesideSilentNodes(coordinator *member) {
	b := d.build
	for b.startBuild(); !b.hasEnded(); b.resumeBuild() {
		b.waitUntil(time.Duration(b.workload.roundMs)*time.Millisecond, b.isStopped)
		if b.pauseBuild(); b.isStopped() && b.stop.revision.GetSnapshot().Complete && len(b.stop.stoppedThreads) > 1 {
			break
		}
	}
	if time.Sleep(logRepairDuration); b.hasEnded() { // The backups now have the spawns of all those threads.
		return
	}
	b.requiredThreadNames = slices.Sorted(maps.Keys(b.stop.stoppedThreads))
	for _, node := range d.pool.nodes {
		d.beginFault(findFailure("pause"), node, nodeSilenceDuration)
	}
	d.beginFault(findFailure("kill"), coordinator, maxFailureDuration)
	d.activeFaults.Wait()
	counts["check: failover beside a silent node"]++
	b.requiredThreadNames = nil
}

// failOverBesideSilentHits resumes a successor's stop that lacks the hits of its predecessor's, because their nodes are silent. They must not return.
func (d *driver) failOverBesideSilentHits(coordinator *member) {
	b := d.build
	b.setPassBreakpoints()
	b.isStarted = true
	b.repeatRequest("start", b.session.StartBuild)
	for b.waitUntil(hangTimeout, b.isStopped) && !b.hasEnded() && len(b.stop.revision.GetSnapshot().Hits) == 0 {
		b.resumeBuild()
	}
	if b.hasEnded() {
		return
	}
	b.repeatRequest("inspect hits", b.inspectHits)
	epoch := b.stop.revision.GetSnapshot().Epoch
	for _, node := range d.pool.nodes {
		d.beginFault(findFailure("pause"), node, 2*failureDetectionTimeout)
	}
	d.beginFault(findFailure("kill"), coordinator, failureDetectionTimeout)
	if b.waitUntil(hangTimeout, func() bool { return b.isStopped() && b.session.GetStop().GetSnapshot().Epoch != epoch }); len(b.session.GetStop().GetSnapshot().Hits) == 0 {
		counts["check: failover beside silent hits"]++
	}
	b.resumeBuild()
	d.activeFaults.Wait()
}

// failOverBeforeMainStarts gives a successor no answer from any node. Its stop must still list main.
func (d *driver) failOverBeforeMainStarts(coordinator *member) {
	for _, node := range d.pool.nodes {
		d.beginFault(findFailure("pause"), node, 3*failureDetectionTimeout)
	}
	d.beginFault(findFailure("kill"), coordinator, failureDetectionTimeout)
	d.build.pauseBuild()
	d.activeFaults.Wait()
	d.build.startBuild()
}
