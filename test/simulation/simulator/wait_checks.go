package main

import "time"

// timedWait is a sleep or a timeout in progress.
type timedWait struct {
	duration  time.Duration
	startTime time.Time
	// stoppedDuration is the part of the time from startTime to stoppedUntil in which the node is known not to have run the build.
	stoppedDuration time.Duration
	stoppedUntil    time.Time
}

func (r *threadRun) beginWait(duration time.Duration) {
	r.wait = timedWait{duration: duration, startTime: time.Now(), stoppedUntil: time.Now()}
}

// checkWaitDuration is called when the wait has expired. A replay repeats a wait at once, so only a thread's first run counts.
func (r *threadRun) checkWaitDuration() {
	if r.process.IsKilled || r != r.thread.runs[0] {
		return
	}
	if counts["check: timed wait"]++; r.wait.stoppedDuration > 0 {
		counts["check: timed wait across a stop"]++
	}
	if runningDuration := time.Since(r.wait.startTime) - r.wait.stoppedDuration; runningDuration < r.wait.duration {
		reportViolation("P1 early timeout", "a wait of %v in %s ended after at most %v of running time", r.wait.duration, r.thread.name, runningDuration)
	}
}

// recordStoppedTime precedes a request that ends b.stop. A node that is silent now cannot resume before its silence ends.
func (b *build) recordStoppedTime() {
	for _, thread := range b.stop.stoppedThreads {
		if thread.run == nil {
			continue
		}
		wait, startTime, endTime := &thread.run.wait, b.stop.revisionTime, time.Now()
		extendTime(&startTime, wait.stoppedUntil)
		extendTime(&endTime, b.pool.findMember(string(thread.Node)).silenceEnd)
		wait.stoppedDuration += max(endTime.Sub(startTime), 0)
		extendTime(&wait.stoppedUntil, endTime)
	}
}
