package debugserver

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"allstop/internal/base/pb"
)

const (
	// collectionDelay lets a snapshot reach the sessions before a collection competes with it.
	collectionDelay = 5 * time.Millisecond
	// A stop allocates about this much for each thread, and for each ordered pair of nodes.
	threadAllocationSize = 1024
	linkAllocationSize   = 16
	// earliestTriggerPercent is how far from the live heap to its goal Go's pacer may start a cycle.
	earliestTriggerPercent = 70
)

var isCollectionScheduled atomic.Bool

// scheduleCollection runs the garbage collector soon, if another stop like shown could
// start a cycle. The cycle then delays no stop. See journal/controller-memory.md.
func scheduleCollection(shown *pb.Snapshot) {
	stopSize := uint64(threadAllocationSize*len(shown.Threads) + linkAllocationSize*len(shown.Nodes)*len(shown.Nodes))
	if isCollectionScheduled.Swap(true) {
		return
	}
	time.AfterFunc(collectionDelay, func() {
		defer isCollectionScheduled.Store(false)
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
		metrics.Read(samples)
		live, goal, used := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
		if used+stopSize > live+(goal-live)/100*earliestTriggerPercent {
			runtime.GC()
		}
	})
}
