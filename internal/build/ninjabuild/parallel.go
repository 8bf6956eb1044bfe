package ninjabuild

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// forEachChunk calls process for consecutive ranges of indexes below count, on all processors.
func forEachChunk(count int, process func(start, end int)) {
	const chunkSize = 256
	var next atomic.Int64
	work := func() {
		for end := int(next.Add(chunkSize)); end-chunkSize < count; end = int(next.Add(chunkSize)) {
			process(end-chunkSize, min(end, count))
		}
	}
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), count/chunkSize) - 1 {
		workers.Go(work)
	}
	work()
	workers.Wait()
}
