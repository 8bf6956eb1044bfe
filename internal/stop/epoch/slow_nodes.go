package epoch

import (
	"cmp"
	"slices"
	"time"

	"allstop/internal/base/ids"
)

// A stop waits for its slowest node, and the same few machines are the slowest again and again. This file measures each node's
// transit time: from the opening of an epoch to the arrival of its report, less the time that the report spent behind the gate. That
// leaves out the work of the node's threads, which would follow them to another node. journal/slow-outliers.md has the figures.

const (
	// MinRankedCount is the number of nodes below which a broadcast is too short, and a rank says too little.
	MinRankedCount = 32
	// The outliers of a stop are its slowest node in outlierDivisor, if they exceed the median by minOutlierDelay.
	outlierDivisor  = 32
	minOutlierDelay = 10 * time.Millisecond
	// transitSmoothing is the number of stops over which member.transitTime is averaged.
	transitSmoothing = 8
)

// transit is the transit time of one node's first report in a stop.
type transit struct {
	member   *member
	duration time.Duration
}

// rankTransits updates the members' means with the transits of one stop, and returns its outliers.
func rankTransits(transits []transit) (outliers []ids.Node) {
	if len(transits) < MinRankedCount {
		return nil
	}
	slices.SortFunc(transits, func(a, b transit) int { return cmp.Compare(b.duration, a.duration) })
	for rank, t := range transits {
		t.member.transitTime += (t.duration - t.member.transitTime) / transitSmoothing
		if rank < (len(transits)+outlierDivisor/2)/outlierDivisor && t.duration >= transits[len(transits)/2].duration+minOutlierDelay {
			outliers = append(outliers, t.member.name)
		}
	}
	return outliers
}

// sortSlowestFirst lets the delay of slow nodes overlap the rest of a broadcast. A node that is only late because it comes last thereby moves up.
func sortSlowestFirst(members []*member) []*member {
	slices.SortStableFunc(members, func(a, b *member) int { return cmp.Compare(b.transitTime, a.transitTime) })
	return members
}
