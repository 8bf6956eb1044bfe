package main

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	groupZoneCount = 3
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
	cutOff := faultKind{"cut off with its group", func(f *fault) { f.isolateGroup(group) }}
	kind := drawElement([]faultKind{findFailure("kill"), findFailure("power loss"), findFailure("pause"), findFailure("empty disk"), cutOff})
	if rand.N(6) == 0 {
		return kind, lastingFailureDuration
	}
	return kind, rand.N(maxFailureDuration)
}

// failGroup returns once the faults of all members have ended.
func (d *driver) failGroup(planned plannedFault) {
	var spread time.Duration
	if rand.N(3) == 0 {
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
		if len(planned.group) == 2 {
			d.pool.recordPairLosses(planned.group)
		}
		faults.Go(func() { d.runFault(planned.kind, planned.group[index], time.Until(endTime)) })
	}
	faults.Wait()
}

// recordPairLosses notes the artifacts that both nodes of pair have, and no other.
func (p *pool) recordPairLosses(pair []*member) {
	for _, path := range requireValue(filepath.Glob(pair[0].getArtifactPath("*"))) {
		digest := filepath.Base(path)
		if !slices.ContainsFunc(p.nodes, func(node *member) bool {
			_, err := os.Stat(node.getArtifactPath(digest))
			return (err == nil) != slices.Contains(pair, node)
		}) {
			p.pairLosses[digest] = true
		}
	}
}

// isPairLoss reports whether buildError is the one failure that the guarantees allow after a group failure: an output had its two
// copies on two nodes that failed together, and its command has given another digest.
func (p *pool) isPairLoss(buildError string) bool {
	for digest := range p.pairLosses {
		if strings.Contains(buildError, digest[:12]) && strings.Contains(buildError, "lost") {
			return true
		}
	}
	return false
}

// checkSpread takes the arguments of checkDurability, and the nodes that have the artifact, while all nodes are in service.
func checkSpread(kind, digest string, holders []*member) {
	counts["check: spread of copies"]++
	hasOtherZone := slices.ContainsFunc(holders, func(m *member) bool { return m.zone != holders[0].zone })
	hasStableNode := slices.ContainsFunc(holders, func(m *member) bool { return !m.isSpot })
	if !hasOtherZone || !hasStableNode || kind == "sync" && len(holders) < 3 {
		reportViolation("P4 not spread", "a thread has observed the %s of %s, which %d nodes have; in two zones: %v, on a node that is no spot node: %v",
			kind, digest, len(holders), hasOtherZone, hasStableNode)
	}
}
