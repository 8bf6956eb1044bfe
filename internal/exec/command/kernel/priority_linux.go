package kernel

import (
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A process stops only when the scheduler next runs it, so priorities decide how long a freeze takes on a
// busy machine. journal/freeze-confirmation.md has the measurements behind these values.
const (
	// commandNice gives a command a ninth of the agent's weight. At 19, an unprivileged agent would wait
	// hundreds of milliseconds for a command to stop beside one busy process of normal priority.
	commandNice = 10
	// earlyNice gives a command 75% of a core that it shares with one at commandNice.
	earlyNice = 5
	// lightUserNice gives a command the weight of one thread of the agent.
	lightUserNice = 0
	// commandSlice shortens the round of the run queue. Kernels before Linux 6.12 ignore it.
	commandSlice = 500 * time.Microsecond
	// BoostNice applies between the request to stop a thread and its stop, when it runs no user code.
	BoostNice = -20
)

// AgentNice is the nice value of this process at its start. Any one of its threads may have BoostNice later.
var AgentNice = ReadNice(os.Getpid())

// GetCommandNice never returns a higher priority than the agent's, which would need privilege.
func GetCommandNice() int { return max(commandNice, AgentNice) }

// ReadNice returns the nice value of thread tid, or 20 if it has exited.
func ReadNice(tid int) int {
	// The system call returns 20 minus the nice value.
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, tid)
	return 20 - max(priority, 0)
}

// LowerPriority gives thread tid the nice value that corresponds to priority, unless the thread's nice value is already higher.
func LowerPriority(tid int, priority Priority) error {
	niceValues := [...]int{PriorityNormal: commandNice, PriorityEarly: earlyNice, PriorityLightUser: lightUserNice}
	nice := max(niceValues[priority], ReadNice(tid))
	attributes := unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: int32(nice), Runtime: uint64(commandSlice)}
	// Some sandboxes lack sched_setattr.
	if unix.SchedSetAttr(tid, &attributes, 0) == nil {
		return nil
	}
	if err := unix.Setpriority(unix.PRIO_PROCESS, tid, nice); err != nil {
		return fmt.Errorf("lower the priority of thread %d: %w", tid, err)
	}
	return nil
}

// BoostThread gives thread tid of the agent BoostNice until restore is called, so that it runs ahead of the agent's other
// threads. It does nothing if tid is 0, or without the privilege that PriorityBoost needs.
func BoostThread(tid int) (restore func()) {
	nice := ReadNice(tid)
	if tid == 0 || unix.Setpriority(unix.PRIO_PROCESS, tid, BoostNice) != nil {
		return func() {}
	}
	return func() { _ = unix.Setpriority(unix.PRIO_PROCESS, tid, nice) } // Lowering a priority needs no privilege.
}

// BoostGoroutine is BoostThread for the calling goroutine, which stays locked to its thread and must call restore itself.
// It should wait only in system calls meanwhile, since a thread of normal priority has to end each wait in the Go runtime.
func BoostGoroutine() (restore func()) {
	// The runtime also has another thread create new ones for a locked thread, so none inherits the priority.
	runtime.LockOSThread()
	restoreThread := BoostThread(unix.Gettid())
	return func() {
		restoreThread()
		runtime.UnlockOSThread()
	}
}

// PriorityBoost moves threads that must stop to the front of the run queue. It does nothing unless the
// agent has CAP_SYS_NICE or an RLIMIT_NICE of 40. It serves one freeze or one start.
type PriorityBoost struct {
	// Nice is the value to which threads are raised.
	Nice int
	// originalNiceValues maps each raised thread to the nice value that it had.
	originalNiceValues map[int]int
}

// IsActive reports whether any priority has been raised.
func (b *PriorityBoost) IsActive() bool {
	return len(b.originalNiceValues) > 0
}

// RaisePriorities raises those of tids that have not been raised yet.
func (b *PriorityBoost) RaisePriorities(tids []int) {
	if b.originalNiceValues == nil {
		b.originalNiceValues = make(map[int]int, len(tids))
	}
	for _, tid := range tids {
		// A thread that already has b.Nice has been raised, or has inherited it.
		nice := ReadNice(tid)
		if nice <= b.Nice {
			continue
		}
		if err := unix.Setpriority(unix.PRIO_PROCESS, tid, b.Nice); err == nil {
			b.originalNiceValues[tid] = nice
		} else if !isProcessGone(err) {
			return
		}
	}
}

// RestorePriorities undoes RaisePriorities, also for the descendants of
// supervisorPID that have inherited b.Nice through a concurrent fork.
func (b *PriorityBoost) RestorePriorities(supervisorPID int, isInPlace bool) {
	if !b.IsActive() {
		return
	}
	// If the listing fails, only the threads that RaisePriorities has raised are restored.
	threads, _ := ListDescendantThreads(supervisorPID)
	processNiceValues := map[int]int{supervisorPID: GetCommandNice()}
	if isInPlace {
		processNiceValues[supervisorPID] = ReadNice(supervisorPID)
	}
	for _, thread := range threads {
		if _, isKnown := processNiceValues[thread.PID]; !isKnown {
			processNiceValues[thread.PID] = processNiceValues[thread.ParentPID]
		}
		if nice, isRaised := b.originalNiceValues[thread.TID]; isRaised {
			processNiceValues[thread.PID] = nice
		} else {
			b.originalNiceValues[thread.TID] = processNiceValues[thread.PID]
		}
	}
	for tid, nice := range b.originalNiceValues {
		if ReadNice(tid) == b.Nice {
			// An agent that could raise the priority fails to lower it only if the thread has exited.
			_ = unix.Setpriority(unix.PRIO_PROCESS, tid, nice)
		}
	}
}
