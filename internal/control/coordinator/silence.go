package coordinator

import (
	"cmp"
	"fmt"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
)

// Repairs wait for up to correlatedSilenceTimeout once more than minCorrelatedSilenceCount nodes, and more than
// one in correlatedSilenceDivisor, have fallen silent within correlatedSilenceWindow.
const (
	minCorrelatedSilenceCount = 8
	correlatedSilenceDivisor  = 20
	correlatedSilenceTimeout  = 30 * time.Second
	// correlatedSilenceWindow is the time in which an unreachable node is declared dead, with a margin for one placement round.
	correlatedSilenceWindow = membership.DeadTimeout - membership.UnreachableTimeout + placementInterval
)

// silenceTracker tells nodes that have just fallen silent from those that failed earlier.
type silenceTracker struct {
	// startTimes holds, for each silent node, when the planner first saw that. It is zero for an earlier failure.
	startTimes map[ids.Node]time.Time
	// correlatedStartTime is when the current correlated silence was detected; zero if there is none.
	correlatedStartTime time.Time
}

// isCorrelatedSilence reports whether many nodes have recently fallen silent together. The cause is then
// more often overload or the network than the nodes, and moving their shards would add to both.
func (p *plan) isCorrelatedSilence(now time.Time) bool {
	t := &p.silences
	if now.Sub(t.correlatedStartTime) >= correlatedSilenceTimeout {
		t.correlatedStartTime = time.Time{}
	}
	detectionTime := cmp.Or(t.correlatedStartTime, now)
	startTimes, recentCount := map[ids.Node]time.Time{}, 0
	for name, node := range p.nodes.byName {
		if node.Health == pb.NodeHealth_NODE_HEALTH_ALIVE {
			continue
		}
		startTime, isKnown := t.startTimes[name]
		// A node that is dead in the first round has failed earlier, unless it still has shards of this build.
		if !isKnown && (t.startTimes != nil || node.Health != pb.NodeHealth_NODE_HEALTH_DEAD || p.shardCounts[name] > 0) {
			startTime = now
		}
		if startTimes[name] = startTime; detectionTime.Sub(startTime) <= correlatedSilenceWindow {
			recentCount++
		}
	}
	t.startTimes, t.correlatedStartTime = startTimes, time.Time{}
	if recentCount <= max(minCorrelatedSilenceCount, len(p.nodes.all)/correlatedSilenceDivisor) {
		return false
	}
	t.correlatedStartTime = detectionTime
	p.waitingReason = fmt.Sprintf("waiting for %d nodes that fell silent together", recentCount)
	return true
}
