package health

import (
	"sync"
	"time"
)

// recoveryAftermath is the longest time that the samples of a saturationMeter cover, and so still include work that has ended.
const recoveryAftermath = (usageCheckCount + 1) * resourceCheckInterval * 3 / 2

// RecoveryTracker knows whether the node works on the consequences of another node's failure or departure: it restores a shard, replays its
// threads, or copies a log to new backups. No delay in that time counts as lag. The zero value is ready, and safe for concurrent use.
type RecoveryTracker struct {
	mutex       sync.Mutex
	activeCount int
	endTime     time.Time
}

// BeginWork returns a function that ends the work. Its further calls do nothing.
func (r *RecoveryTracker) BeginWork() (endWork func()) {
	r.addActiveCount(1)
	return sync.OnceFunc(func() { r.addActiveCount(-1) })
}

// RecordWork records work that has just ended.
func (r *RecoveryTracker) RecordWork() { r.addActiveCount(0) }

func (r *RecoveryTracker) addActiveCount(delta int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.activeCount, r.endTime = r.activeCount+delta, time.Now()
}

// HasRecentWork reports whether a measurement that ends now may include such work.
func (r *RecoveryTracker) HasRecentWork() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.activeCount > 0 || time.Since(r.endTime) < recoveryAftermath
}
