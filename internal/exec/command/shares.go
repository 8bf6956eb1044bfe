package command

import (
	"cmp"
	"math"
	"time"
)

// usageHalfLife is the time after which a use of slots counts half.
const usageHalfLife = 30 * time.Second

// slotShare estimates how many of the pool's slots one user or one build uses: the slots of each build on this node,
// multiplied by the build's number of nodes. Nodes can therefore share fairly without communicating.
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

// slotClaim is a slotShare whose usage includes one more slot-second on each node of a build.
type slotClaim struct {
	activeCount int
	usage       float64
}

// getClaim adds the cost of the next command of account. Without it, a large build that has just
// started would tie with a small one, because neither has used this node yet.
func (s *slotShare) getClaim(account *slotAccount) slotClaim {
	return slotClaim{s.activeCount, s.recentUsage + float64(max(account.nodeCount, 1))}
}

// compareClaims orders first the claim that should get the next slot. The shares of both must have the same updateTime.
func compareClaims(left, right slotClaim) int {
	return cmp.Or(cmp.Compare(left.activeCount, right.activeCount), cmp.Compare(left.usage, right.usage))
}
