package fileview

import (
	"sync"
	"time"
)

// waitMeter measures the time during which at least one of several operations is in progress. The zero value is ready for concurrent use.
type waitMeter struct {
	mutex     sync.Mutex
	waitCount int
	// total leaves out the time since startTime, when waitCount has last left 0.
	total     time.Duration
	startTime time.Time
}

// beginWait returns the function that ends the operation.
func (m *waitMeter) beginWait() (endWait func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.waitCount++; m.waitCount == 1 {
		m.startTime = time.Now()
	}
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.waitCount--; m.waitCount == 0 {
			m.total += time.Since(m.startTime)
		}
	}
}

// GetWaitDuration returns how long the command has waited for the user's files so far.
func (u *UserFiles) GetWaitDuration() time.Duration {
	m := &u.waits
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.waitCount > 0 {
		return m.total + time.Since(m.startTime)
	}
	return m.total
}
