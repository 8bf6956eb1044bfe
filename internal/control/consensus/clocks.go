package consensus

import (
	"slices"
	"time"
)

// TimeBounds is the wall time according to the voters. The clocks of a minority can neither raise
// Earliest above the true time nor lower Latest below it.
type TimeBounds struct {
	// Earliest is a time that the clocks of a majority have reached, or zero if too few clocks are known.
	Earliest time.Time
	// Latest is a time that neither this member's clock nor those of a majority have passed.
	Latest time.Time
}

// clockReading is the wall time in a peer's status, and the local monotonic time of its arrival.
type clockReading struct {
	wallTime, arrivalTime time.Time
}

// GetTimeBounds combines this member's clock with the last readings of the other voters' clocks.
func (n *Node) GetTimeBounds() TimeBounds {
	status, _ := n.GetStatus()
	ownTime := n.config.GetWallTime().Round(0) // Comparisons must ignore the monotonic reading.
	var times []time.Time
	voterCount := 0
	for _, member := range status.Members {
		if member.Learner {
			continue
		}
		voterCount++
		if member.Name == n.config.Name {
			times = append(times, ownTime)
		} else if stored, found := n.clockReadings.Load(member.Name); found {
			reading := stored.(clockReading)
			times = append(times, reading.wallTime.Add(time.Since(reading.arrivalTime)))
		}
	}
	return computeTimeBounds(ownTime, times, voterCount/2+1)
}

// computeTimeBounds returns the bounds for the known times of the voters, which it sorts.
func computeTimeBounds(ownTime time.Time, times []time.Time, quorumSize int) TimeBounds {
	slices.SortFunc(times, time.Time.Compare)
	lowestTimes := append([]time.Time{ownTime}, times[:min(quorumSize, len(times))]...)
	bounds := TimeBounds{Latest: slices.MaxFunc(lowestTimes, time.Time.Compare)}
	if len(times) >= quorumSize {
		bounds.Earliest = times[len(times)-quorumSize]
	}
	return bounds
}
