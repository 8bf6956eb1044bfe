package coordinator

import (
	"cmp"
	"fmt"
	"time"

	"allstop/internal/membership"
	"allstop/internal/pb"
)

// Repairs wait for up to massSilenceTimeout once more than minMassSilenceCount nodes, and more than
// one in massSilenceDivisor, have fallen silent within massSilenceWindow.
const (
	minMassSilenceCount = 8
	massSilenceDivisor  = 20
	massSilenceTimeout  = 30 * time.Second
	// massSilenceWindow is the time in which an unreachable node is declared dead, with a margin for one placement round.
	massSilenceWindow = membership.DeadTimeout - membership.UnreachableTimeout + placementInterval
)

// silenceTracker tells nodes that have just fallen silent from those that failed earlier.
type silenceTracker struct {
	// startTimes holds, for each silent node, when the planner first saw that. It is zero for an earlier failure.
	startTimes map[string]time.Time
	// massStartTime is when the present mass silence was detected; zero if there is none.
	massStartTime time.Time
}

// isMassSilence reports whether many nodes have recently fallen silent together. The cause is then
// more often overload or the network than the nodes, and moving their shards would add to both.
func (p *plan) isMassSilence(now time.Time) bool {
	t := &p.silences
	if now.Sub(t.massStartTime) >= massSilenceTimeout {
		t.massStartTime = time.Time{}
	}
	detectionTime := cmp.Or(t.massStartTime, now)
	startTimes, recentCount := map[string]time.Time{}, 0
	for name, node := range p.nodes.byName {
		if node.Health == pb.NodeHealth_NODE_HEALTH_ALIVE {
			continue
		}
		startTime, isKnown := t.startTimes[name]
		// A node that is dead in the first round has failed earlier, unless it still has shards of this build.
		if !isKnown && (t.startTimes != nil || node.Health != pb.NodeHealth_NODE_HEALTH_DEAD || p.shardCounts[name] > 0) {
			startTime = now
		}
		if startTimes[name] = startTime; detectionTime.Sub(startTime) <= massSilenceWindow {
			recentCount++
		}
	}
	t.startTimes, t.massStartTime = startTimes, time.Time{}
	if recentCount <= max(minMassSilenceCount, len(p.nodes.all)/massSilenceDivisor) {
		return false
	}
	t.massStartTime = detectionTime
	p.waitingReason = fmt.Sprintf("waiting for %d nodes that fell silent together", recentCount)
	return true
}
