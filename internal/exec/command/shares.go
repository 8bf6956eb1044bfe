package command

import (
	"cmp"
	"math"
	"time"
)

// usageHalfLife is the time after which a use of slots counts half.
const usageHalfLife = 30 * time.Second

// slotShare estimates what one user or one build takes of the pool's slots: what each build takes of this node,
// times the number of its nodes. Nodes are therefore fair without talking to each other.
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

// slotClaim is a share whose usage includes one more command of a second on each node of a build.
type slotClaim struct {
	activeCount int
	usage       float64
}

// getClaim includes the next command, because a large build that has just begun has had no more of this node than a small one.
func (s *slotShare) getClaim(account *slotAccount) slotClaim {
	return slotClaim{s.activeCount, s.recentUsage + float64(max(account.nodeCount, 1))}
}

// compareClaims orders the claim that deserves the next slot first. Their shares must have been updated at the same time.
func compareClaims(left, right slotClaim) int {
	return cmp.Or(cmp.Compare(left.activeCount, right.activeCount), cmp.Compare(left.usage, right.usage))
}
