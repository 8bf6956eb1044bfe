package ninjabuild

import (
	"context"
	"sync"
)

// Slots limits the commands on this machine as Ninja does: by -j or its default, by -l, and by the jobserver of a
// parent make. It is safe for concurrent use.
type Slots struct {
	limit int
	// maxLoad is 0 for no limit.
	maxLoad float64
	// jobserver, if set, replaces limit. The first slot needs no token.
	jobserver *jobserver

	mutex     sync.Mutex
	usedCount int
	// waiters has a channel for each blocked Acquire, the oldest first.
	waiters []chan struct{}
}

func (s *Slots) takeSlot() bool {
	switch {
	case s.usedCount == 0:
	case s.maxLoad > 0 && s.maxLoad-readLoadAverage() < 1:
		return false
	case s.jobserver == nil && s.usedCount >= s.limit, s.jobserver != nil && !s.jobserver.acquireToken():
		return false
	}
	s.usedCount++
	return true
}

func (s *Slots) tryAcquire() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.waiters) == 0 && s.takeSlot()
}

// Acquire waits for a slot, ahead of the jobs in LocalQueue. It returns the error of ctx if it has taken none.
func (s *Slots) Acquire(ctx context.Context) error {
	granted := make(chan struct{})
	s.mutex.Lock()
	s.waiters = append(s.waiters, granted)
	s.grantSlots()
	s.mutex.Unlock()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
		go func() {
			<-granted
			s.Release()
		}()
		return ctx.Err()
	}
}

// Release returns a slot.
func (s *Slots) Release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.usedCount--; s.jobserver != nil {
		s.jobserver.releaseToken()
	}
	s.grantSlots()
}

func (s *Slots) grantSlots() {
	for len(s.waiters) > 0 && s.takeSlot() {
		close(s.waiters[0])
		s.waiters = s.waiters[1:]
	}
}
