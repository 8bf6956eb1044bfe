package ninjabuild

import "sync"

// Slots limits the commands on this machine as Ninja does: by -j or its default, by -l, and by the jobserver of a
// parent make. It is safe for concurrent use.
type Slots struct {
	mutex            sync.Mutex
	limit, usedCount int
}

// TryAcquire takes a slot if one is free, which is always so while none is taken. After a refusal, try again after a Release.
func (s *Slots) TryAcquire() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.usedCount > 0 && s.usedCount >= s.limit {
		return false
	}
	s.usedCount++
	return true
}

// Release returns a slot.
func (s *Slots) Release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.usedCount--
}
