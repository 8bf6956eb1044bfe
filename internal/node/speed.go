package node

import (
	"math/rand/v2"
	"slices"
	"time"
)

// measureSpeed returns pb.NodeRecord.Speed. The work resembles a compiler's: unpredictable branches and lookups in a hash table.
// The fastest of several short runs is the one that no other process has interrupted.
func measureSpeed() (speed uint32) {
	const runCount, keyCount = 5, 8192
	keys, counts := make([]uint32, keyCount), make(map[uint32]int, keyCount)
	for range runCount {
		random, start := rand.New(rand.NewPCG(1, 1)), time.Now()
		for index := range keys {
			keys[index] = random.Uint32()
			counts[keys[index]]++
		}
		slices.Sort(keys)
		speed = max(speed, uint32(time.Second/max(time.Since(start), time.Microsecond)))
	}
	return speed
}
