package heaplimit

import (
	"cmp"
	"slices"
)

// minFailedThreadSize is the memory below which the failure of one thread is no remedy.
const minFailedThreadSize = 4 << 20

// BuildCharge is the memory that one build holds on the node.
type BuildCharge struct {
	// Size is the total, including the threads.
	Size int
	// PendingSize is the part for messages, arguments and records, of which the runtime has temporary copies.
	PendingSize int
	// Fail fails the whole build, which holds size bytes.
	Fail func(size, limit int)
	// threads lists those whose failure would be a remedy, or whose allocations may be.
	threads []ThreadCharge
}

// ThreadCharge is the memory of one thread.
type ThreadCharge struct {
	// Size is what the thread holds and asks for. AllocatedSize is what its unfinished operation may hold in addition.
	Size, AllocatedSize int
	// Fail is nil if the thread has failed already, and a debugger keeps it from ending.
	Fail func(size, limit int)
}

// AddThread charges the build for thread.
func (c *BuildCharge) AddThread(thread ThreadCharge) {
	if c.Size += thread.Size; max(thread.Size, thread.AllocatedSize) >= minFailedThreadSize {
		c.threads = append(c.threads, thread)
	}
}

// failureTarget is a thread or a build to fail.
type failureTarget struct {
	fail func(size, limit int)
	size int
}

// findFloodingBuilds returns the builds that hold mostly pending data, if together they hold more than all others.
// Each may be smaller than a build that has no part in the flood.
func findFloodingBuilds(charges []*BuildCharge) (flooding []*BuildCharge) {
	excessSize := 0
	for _, charge := range charges {
		if charge.PendingSize > charge.Size/2 {
			flooding, excessSize = append(flooding, charge), excessSize+charge.Size
		} else {
			excessSize -= charge.Size
		}
	}
	if excessSize <= 0 {
		return nil
	}
	return flooding
}

// selectFailureTargets repeatedly chooses a target in the largest charge, until usedSize is safely within limit. It
// prefers a thread to its build. Beyond capacity the agent itself is at risk.
func selectFailureTargets(charges []*BuildCharge, usedSize, limit, capacity int) (targets []failureTarget) {
	isCritical, chargedSize := usedSize > capacity, 0
	for _, charge := range charges {
		chargedSize += charge.Size
	}
	// What no heap scan finds belongs to the agent, or to the unfinished results of builtins.
	isUnexplained := chargedSize < usedSize/3 || chargedSize < usedSize/2 && isRankingUncertain(charges)
	if isUnexplained && !isCritical {
		return nil
	} else if isUnexplained {
		for _, charge := range charges {
			for index := range charge.threads {
				guessedSize := min(charge.threads[index].AllocatedSize, usedSize)
				charge.threads[index].Size += guessedSize
				charge.Size += guessedSize
			}
		}
	}
	for _, charge := range charges {
		slices.SortFunc(charge.threads, func(a, b ThreadCharge) int { return b.Size - a.Size })
	}
	if flooding := findFloodingBuilds(charges); flooding != nil {
		charges = flooding
	}
	firstSize := 0
	for charges = slices.Clone(charges); usedSize > limit/8*7 && len(charges) > 0; {
		largest := slices.MaxFunc(charges, func(a, b *BuildCharge) int { return a.Size - b.Size })
		// Charges are estimates, so a far smaller build is considered only after the memory of the first is free.
		if firstSize = cmp.Or(firstSize, largest.Size); largest.Size < max(firstSize/2, minFailedThreadSize) {
			break
		}
		freedSize := largest.Size
		if thread, found := largest.takeThread(); found && (thread.Fail != nil || !isCritical) {
			if freedSize = thread.Size; thread.Fail != nil {
				targets = append(targets, failureTarget{thread.Fail, thread.Size})
			}
		} else {
			targets = append(targets, failureTarget{largest.Fail, largest.Size})
		}
		usedSize, largest.Size = usedSize-freedSize, largest.Size-freedSize
	}
	return targets
}

// isRankingUncertain reports whether temporary values could make another of charges the largest.
func isRankingUncertain(charges []*BuildCharge) bool {
	upperBound := slices.MaxFunc(charges, func(a, b *BuildCharge) int { return a.Size - b.Size }).getUpperBound()
	return slices.ContainsFunc(charges, func(charge *BuildCharge) bool { return charge.getUpperBound() > upperBound })
}

// getUpperBound returns Size plus the most that the temporary values of the threads can take.
func (c *BuildCharge) getUpperBound() int {
	size := c.Size
	for _, thread := range c.threads {
		size += thread.AllocatedSize
	}
	return size
}

// takeThread removes the largest thread from c, if large threads hold at least half of it.
func (c *BuildCharge) takeThread() (largest ThreadCharge, found bool) {
	totalSize := 0
	for _, thread := range c.threads {
		if thread.Size >= minFailedThreadSize {
			totalSize += thread.Size
		}
	}
	if totalSize < c.Size/2 {
		return largest, false
	}
	largest, c.threads = c.threads[0], c.threads[1:]
	return largest, true
}
