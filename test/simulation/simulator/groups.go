package main

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	groupZoneCount = 3
	groupCutName   = "cut off with its group"
	// maxGroupSpread exceeds the time to detect and repair a failure, so that later members of a group fail during that repair.
	maxGroupSpread = 6 * time.Second
)

// drawGroup returns two nodes that begin with node, the zone of node or of coordinator, or all spot nodes.
func (p *pool) drawGroup(node, coordinator *member) []*member {
	switch rand.N(3) {
	case 0:
		counts["group: two nodes"]++
		return []*member{node, drawElement(slices.DeleteFunc(slices.Clone(p.nodes), func(m *member) bool { return m == node }))}
	case 1:
		counts["group: zone"]++
		zone := drawElement([]*member{node, coordinator}).zone
		return slices.DeleteFunc(p.listMembers(), func(m *member) bool { return m.zone != zone })
	}
	counts["group: spot nodes"]++
	return slices.DeleteFunc(p.listMembers(), func(m *member) bool { return !m.isSpot })
}

func drawGroupFailure(group []*member) (faultKind, time.Duration) {
	cutOff := faultKind{groupCutName, func(f *fault) { f.isolateGroup(group) }}
	kind := drawElement([]faultKind{findFailure("kill"), findFailure("power loss"), findFailure("pause"), findFailure("empty disk"), cutOff})
	if rand.N(6) == 0 {
		return kind, lastingFailureDuration
	}
	return kind, rand.N(maxFailureDuration)
}

// failGroup returns once the faults of all members have ended.
func (d *driver) failGroup(planned plannedFault) {
	var spread time.Duration
	// A node that is cut off first would still reach the client through its zone's coordinator.
	if rand.N(3) == 0 && planned.kind.name != groupCutName {
		spread = rand.N(maxGroupSpread)
	}
	endTime := time.Now().Add(spread + planned.duration)
	extendTime(&d.pool.groupRepairTime, endTime.Add(spread+planned.duration+failureDetectionTimeout))
	// Copies that were made meanwhile could not be spread.
	d.repairDuration = max(d.repairDuration, artifactRepairDuration)
	var faults sync.WaitGroup
	for position, index := range rand.Perm(len(planned.group)) {
		if position > 0 {
			time.Sleep(spread / time.Duration(len(planned.group)-1))
		}
		faults.Go(func() { d.runFault(planned.kind, planned.group[index], time.Until(endTime)) })
	}
	faults.Wait()
}

// failZoneDuringAStop cuts the power of one node of the coordinator's zone, then of the coordinator, and then of the other
// members, so that each new failure falls into the recovery from the last. Their threads must still be listed in time.
func (d *driver) failZoneDuringAStop(coordinator *member) {
	const interval = 1800 * time.Millisecond
	b, nodes := d.build, slices.DeleteFunc(slices.Clone(d.pool.nodes), func(m *member) bool { return m.zone != coordinator.zone })
	index := -1
	for b.startBuild(); index < 0; {
		if b.resumeBuild(); b.hasEnded() {
			return
		}
		b.waitUntil(time.Duration(b.workload.roundMs)*time.Millisecond, b.isStopped)
		if b.pauseBuild(); b.isStopped() {
			for _, thread := range b.stop.stoppedThreads {
				index = max(index, slices.Index(nodes, d.pool.findMember(string(thread.Node))))
			}
		}
	}
	nodes[0], nodes[index] = nodes[index], nodes[0]
	counts["check: zone fails during a stop"]++
	time.Sleep(logRepairDuration)
	endTime := time.Now().Add(2 * maxFailureDuration)
	extendTime(&d.pool.groupRepairTime, endTime.Add(hangTimeout))
	for _, m := range slices.Insert(nodes, 1, coordinator) {
		d.activeFaults.Go(func() { d.runFault(findFailure("power loss"), m, time.Until(endTime)) })
		time.Sleep(interval)
	}
	d.activeFaults.Wait()
}

// checkSpread takes the arguments of checkDurability, and the nodes that have the artifact, while all nodes are in service.
func checkSpread(kind, digest string, holders []*member) {
	counts["check: spread of copies"]++
	hasOtherZone := slices.ContainsFunc(holders, func(m *member) bool { return m.zone != holders[0].zone })
	hasStableNode := slices.ContainsFunc(holders, func(m *member) bool { return !m.isSpot })
	if !hasOtherZone || !hasStableNode || len(holders) < 3 {
		reportViolation("P4 not spread", "a thread has observed the %s of %s, which %d nodes have; in two zones: %v, on a node that is no spot node: %v",
			kind, digest, len(holders), hasOtherZone, hasStableNode)
	}
}
