package command

import (
	"cmp"
	"math"
	"time"
)

// usageHalfLife is the time after which a use of slots counts half.
const usageHalfLife = 30 * time.Second

// slotShare is what one user or one build takes of this node's slots. Large builds spread over all nodes,
// so that is a sample of what it takes of the pool, and nodes are fair without talking to each other.
type slotShare struct {
	// activeCount is the number of slots in use by commands that are not frozen.
	activeCount int
	// recentUsage is in slot-seconds, decayed until updateTime.
	recentUsage float64
	updateTime  time.Time
}

func (s *slotShare) addActiveSlots(count int, now time.Time) {
	decay := math.Exp2(-float64(now.Sub(s.updateTime)) / float64(usageHalfLife))
	s.recentUsage = s.recentUsage*decay + float64(s.activeCount)*(1-decay)*usageHalfLife.Seconds()/math.Ln2
	s.activeCount, s.updateTime = s.activeCount+count, now
}

// compareShares orders the share that must get the next slot first. Both must have been updated at the same time.
func compareShares(left, right *slotShare) int {
	return cmp.Or(cmp.Compare(left.activeCount, right.activeCount), cmp.Compare(left.recentUsage, right.recentUsage))
}
