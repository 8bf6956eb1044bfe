package membership

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"allstop/internal/base/pb"
)

// journal/fair-shares.md has the measurements behind these values.
const (
	// heavyUserFactor is how many times a light user's demand the largest one must be, so that users with similar demands do not pass each other.
	heavyUserFactor = 2
	// demandHalfLife is the time after which half of a rise in a user's demand counts.
	demandHalfLife = 10 * time.Second
	// maxBurstShare is the part of the pool's slots by which a demand may be above what counts of it.
	maxBurstShare = 0.5
)

// shareTracker divides the pool's users into light and heavy ones. It has no lock, clock or I/O.
type shareTracker struct {
	// meanDemands has the exponential moving average of each user's demand.
	meanDemands map[string]float64
}

// updateShares takes the loads of nodes, elapsed after the previous ones. It returns nil if no user has a demand, unless the pool is overloaded.
func (t *shareTracker) updateShares(nodes []*pb.NodeStatus, elapsed time.Duration) *pb.PoolShares {
	const negligibleDemand = 0.01
	var slotCount float64
	demands := map[string]float64{}
	for _, node := range nodes {
		if node.Load != nil && !node.Record.Draining {
			slotCount += float64(node.Record.Slots)
		}
		for user, demand := range node.Load.GetUserDemands() {
			demands[user] += float64(demand)
		}
	}
	decay, means := math.Exp2(-float64(elapsed)/float64(demandHalfLife)), map[string]float64{}
	for user, mean := range t.meanDemands {
		if mean > negligibleDemand {
			means[user] = mean * decay
		}
	}
	for user, demand := range demands {
		means[user] += demand * (1 - decay)
		// A rise counts slowly, so that a small build with one wide step stays light. A fall counts at once, so that the last edges of a large build pass.
		demands[user] = min(max(means[user], demand-maxBurstShare*slotCount), demand)
	}
	t.meanDemands = means
	shares := divideSlots(demands, slotCount)
	if isOverloaded(nodes) {
		shares = cmp.Or(shares, &pb.PoolShares{})
		shares.IsOverloaded = true
	}
	return shares
}

// divideSlots takes a user to be light if max-min fairness satisfies the whole demand: the slots are divided equally,
// and what one user leaves of that goes to the others.
func divideSlots(demands map[string]float64, slotCount float64) *pb.PoolShares {
	if len(demands) == 0 {
		return nil
	}
	ascending := slices.Sorted(maps.Values(demands))
	limit := ascending[len(ascending)-1] / heavyUserFactor
	for index, demand := range ascending {
		if equalShare := slotCount / float64(len(ascending)-index); demand > equalShare {
			limit = min(limit, equalShare)
			break
		}
		slotCount -= demand
	}
	shares := &pb.PoolShares{LightDemandLimit: float32(limit)}
	for user, demand := range demands {
		if demand > limit {
			shares.HeavyUsers = append(shares.HeavyUsers, user)
		}
	}
	slices.Sort(shares.HeavyUsers)
	return shares
}
