package breakpoints

import (
	"fmt"
	"time"

	"allstop/internal/base/wakeup"
	"allstop/internal/exec/command/kernel"
)

const (
	// coalescingWindow is how much later than the first hit another one belongs to the same stop, in real time and in a thread's CPU time.
	coalescingWindow = time.Millisecond
	// coalescingTimeout bounds the wait for threads to get that CPU time. It leaves the freeze most of epoch.ReportTimeout.
	coalescingTimeout = 100 * time.Millisecond
)

// threadProgress follows one thread from the first poll that has seen it.
type threadProgress struct {
	initialPassCount int
	// cpuTime is the kernel's counter at the last poll, and creditedTime the part of its rise that counts for coalescingWindow.
	cpuTime, creditedTime time.Duration
}

// addSample reports whether the thread has neither reached a breakpoint nor used coalescingWindow. One rise of cpuTime is never enough: the kernel
// charges a thread, in one step, for a time in which the hypervisor has not run its processor. journal/native-breakpoints.md has the samples.
func (p *threadProgress) addSample(passCount int, cpuTime time.Duration) (isAwaited bool) {
	p.creditedTime += min(max(cpuTime-p.cpuTime, 0), coalescingWindow/2)
	p.cpuTime = cpuTime
	return passCount == p.initialPassCount && p.creditedTime < coalescingWindow
}

// AwaitConcurrentHits precedes a freeze. It lets each thread whose process has a breakpoint run for coalescingWindow, unless it waits or reaches one.
// Otherwise a thread that is just before its breakpoint would cause another stop directly after the resume. It ends early once abandoned closes.
// raisePriorities gets the threads that wait for a processor.
func (f *Follower) AwaitConcurrentHits(abandoned <-chan struct{}, raisePriorities func(tids []int)) {
	if f.config.Table.IsEmpty() {
		return
	}
	progress := map[int]*threadProgress{}
	// The polls become rarer, because they compete with those threads.
	for startTime := time.Now(); !wakeup.IsClosed(abandoned); time.Sleep(coalescingWindow + time.Since(startTime)/4) {
		passCounts, isAnyAwaited, isFirst := map[int]int{}, false, len(progress) == 0
		<-f.config.Tracer.SubmitOperation(func() {
			isAnyAwaited = f.unsettledHitCount.Load() > 0
			for tid, t := range f.threads {
				if t.isRunning && t.process != nil && t.process.hasBreakpoint {
					passCounts[tid] = t.passCount
				}
			}
		})
		for tid, passCount := range passCounts {
			directory, cpuTime := kernel.ThreadStatus{PID: tid, TID: tid}.GetPath(), time.Duration(0)
			statistics, _ := kernel.ReadFile(directory + "schedstat") // The thread may have ended, also before the next read.
			_, _ = fmt.Sscan(string(statistics), &cpuTime)
			letter, _ := kernel.ReadStateLetter(directory)
			hasTime := time.Since(startTime) < coalescingTimeout
			if progress[tid] == nil && (hasTime || isFirst) {
				progress[tid], isAnyAwaited = &threadProgress{initialPassCount: passCount, cpuTime: cpuTime}, true
			}
			// In the state t, the thread has a stop that the tracer is about to see.
			if progress[tid] != nil && progress[tid].addSample(passCount, cpuTime) {
				isAnyAwaited = isAnyAwaited || letter == 't' || letter == 'R' && hasTime
				if letter == 'R' && !hasTime {
					f.config.Table.HasCoalescingTimedOut.Store(true)
				} else if letter == 'R' && !isFirst {
					raisePriorities([]int{tid})
				}
			}
		}
		if !isAnyAwaited {
			return
		}
	}
}
