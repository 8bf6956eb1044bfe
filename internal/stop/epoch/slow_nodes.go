package epoch

import (
	"cmp"
	"slices"
	"time"
)

// A stop waits for its slowest node, and the same few machines are the slowest again and again. This file measures each node's
// transit time: from the opening of an epoch to the arrival of its report, less the time that the report spent behind the gate. That
// leaves out the work of the node's threads. journal/slow-outliers.md has the figures.

const (
	// minRankedCount is the number of nodes below which a broadcast is too short for its order to matter.
	minRankedCount = 32
	// transitSmoothing is the number of stops over which member.transitTime is averaged.
	transitSmoothing = 8
)

// transit is the transit time of one node's first report in a stop.
type transit struct {
	member   *member
	duration time.Duration
}

// findLongestDelay returns the most by which a node or its link can have shortened the coalescing of the stop.
func (c *Coordinator) findLongestDelay() (longest time.Duration) {
	for _, t := range c.stop.transits {
		if longest = max(longest, t.duration); t.member.report != nil {
			longest = max(longest, time.Duration(t.member.report.DirectiveDelayNs))
		}
	}
	return longest
}

// updateTransitTimes updates the members' means with the transits of one stop.
func updateTransitTimes(transits []transit) {
	if len(transits) < minRankedCount {
		return
	}
	for _, t := range transits {
		t.member.transitTime += (t.duration - t.member.transitTime) / transitSmoothing
	}
}

// sortSlowestFirst lets the delay of slow nodes overlap the rest of a broadcast. A node that is only late because it comes last thereby moves up.
func sortSlowestFirst(members []*member) []*member {
	slices.SortStableFunc(members, func(a, b *member) int { return cmp.Compare(b.transitTime, a.transitTime) })
	return members
}
