package executor

import (
	"sync"
	"time"
)

// stallSampleInterval is the time between two samples of a stallMeter. A gap of twice as long is a stall.
const stallSampleInterval = 250 * time.Millisecond

// stallMeter measures how long the agent has not run. Its commands wait for it meanwhile, since it traces them.
type stallMeter struct {
	mutex      sync.Mutex
	sampleTime time.Time
	total      time.Duration
}

// takeSample returns the sum of all stalls.
func (m *stallMeter) takeSample() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if gap := time.Since(m.sampleTime); gap > 2*stallSampleInterval {
		m.total += gap
	}
	m.sampleTime = time.Now()
	return m.total
}

// startTimeout is Host.StartTimeout for the timeout of job. It leaves out the stalls of the agent, the command's yields, and the waits for a user's files.
func (e *Executor) startTimeout(job *Job, getYieldDuration func() time.Duration, expire func()) (stop func() (hasExpired bool)) {
	stalls := stallMeter{sampleTime: time.Now()}
	getWaitDuration := func() time.Duration { return stalls.takeSample() + getYieldDuration() }
	if run := job.userRun; run != nil {
		getWaitDuration = func() time.Duration { return stalls.takeSample() + getYieldDuration() + run.files.GetWaitDuration() }
	}
	remaining, waited, isExtended := time.Duration(job.Request.TimeoutNs), getWaitDuration(), make(chan bool, 1)
	// handleAlarm calls expire itself, so that no stop can begin in between.
	handleAlarm := func() {
		// A wait also lasts through a stop, unlike the build clock.
		previous := waited
		waited = getWaitDuration()
		if remaining = min(waited-previous, remaining); remaining <= 0 {
			expire()
		}
		isExtended <- remaining > 0
	}
	stopAlarm, stopped, hasExpired := e.Host.StartTimeout(int64(remaining), handleAlarm), make(chan struct{}), make(chan bool, 1)
	go func() {
		ticker := time.NewTicker(stallSampleInterval)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				stalls.takeSample()
			case isRunning := <-isExtended:
				if !isRunning {
					hasExpired <- true
					return
				}
				stopAlarm = e.Host.StartTimeout(int64(remaining), handleAlarm)
			case <-stopped:
				hasExpired <- stopAlarm() && !<-isExtended
				return
			}
		}
	}()
	return func() bool {
		close(stopped)
		return <-hasExpired
	}
}
