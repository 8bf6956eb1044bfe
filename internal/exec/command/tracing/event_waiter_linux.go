package tracing

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// pollDuration exceeds the time between two passes of a breakpoint in a loop, including the wakeup of an idle processor.
	pollDuration = 200 * time.Microsecond
	// skippedPollCount is the number of waits without polling after a poll has failed, as it does if the thread needs this processor.
	skippedPollCount = 64
	// waitFlags select the tracees of the calling thread, and exclude the agent's own children.
	waitFlags = unix.WCLONE | unix.WNOTHREAD
)

// eventWaiter waits for the events of the calling thread's tracees. While traps follow each other closely, it polls, which saves
// one of the two wakeups of each. journal/native-breakpoints.md has the gain.
type eventWaiter struct {
	// quickTrapCount is the number of consecutive events that were traps within pollDuration. A failed poll makes it negative.
	quickTrapCount int
}

func (w *eventWaiter) waitForEvent() (stop Stop, err error) {
	startTime := time.Now()
	for w.quickTrapCount > 2 && stop.TID == 0 && err == nil {
		if stop.TID, err = unix.Wait4(-1, &stop.Status, waitFlags|unix.WNOHANG, nil); stop.TID == 0 && time.Since(startTime) > pollDuration {
			w.quickTrapCount = -skippedPollCount
		}
	}
	if stop.TID == 0 && err == nil {
		stop.TID, err = unix.Wait4(-1, &stop.Status, waitFlags, nil)
	}
	if err == nil && stop.GetPendingSignal() == int(unix.SIGTRAP) && time.Since(startTime) <= pollDuration {
		w.quickTrapCount++
	} else {
		w.quickTrapCount = min(w.quickTrapCount, 0)
	}
	return stop, err
}
