package breakpoints

import (
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// A thread can have only one tracer. This file decides which processes are followed: it attaches to those that already run, and
// releases one before the command traces it itself. A released process has no traps, and passes all breakpoints.

// The functions at which every process stops, whatever the breakpoints are.
const (
	// hookLoader is called by the dynamic linker before and after it changes the set of libraries.
	hookLoader = "_dl_debug_state"
	hookPtrace = "ptrace"
	hookPrctl  = "prctl"
	// LeakSanitizer makes its system calls without the C library, at some time after one of the next three.
	hookExit                 = "exit"
	hookLeakCheck            = "__lsan_do_leak_check"
	hookRecoverableLeakCheck = "__lsan_do_recoverable_leak_check"
)

var hooks = append([]string{hookLoader, hookPtrace, hookPrctl, hookInheritingCall, hookCloneCall, hookSignalCall, hookExit, hookLeakCheck, hookRecoverableLeakCheck,
	hookRaceReport, hookUndefinedBehaviorReport}, jumpHooks...)

const tracedProcessProblem = "a process that has another tracer, or forbids tracing, passes all breakpoints"

// needsHook reports whether p must stop at hook, which may be empty.
func (p *process) needsHook(hook string) bool {
	return hook != "" && (p.isStepping || !slices.Contains(jumpHooks, hook)) && (hook != hookExit || p.hasLeakChecker) && (hook != hookInheritingCall || p.trapSignal.action.handler != defaultHandler)
}

// AttachThreads brings a frozen command up to date with the table and with step, which may be nil: each of its threads stops before it runs again.
func (f *Follower) AttachThreads(step *Step) {
	tracer := f.config.Tracer
	<-tracer.SubmitOperation(func() {
		defer f.findSteppingThread()
		if f.setStep(step); f.isAttached || f.getVersion() == nil {
			for tid, t := range f.threads {
				if t.process != nil {
					tracer.InterruptTracedThread(tid) // The thread may have been killed.
				}
			}
			return
		}
		threads, err := kernel.ListDescendantThreads(tracer.SupervisorPID)
		if err != nil {
			f.getVersion().reportProblem("cannot list the processes of a command: " + err.Error())
			return
		}
		threads = slices.DeleteFunc(threads, func(thread kernel.ThreadStatus) bool { return thread.State == kernel.StateExited || thread.IsExiting() })
		isExcluded := findLeakChecks(threads)
		threads = slices.DeleteFunc(threads, func(thread kernel.ThreadStatus) bool {
			if isExcluded[thread.PID] {
				return false
			}
			isInterrupted, exists := tracer.SeizeThread(thread.TID)
			if exists && !isInterrupted {
				isExcluded[thread.PID] = true
				f.getVersion().reportProblem(tracedProcessProblem)
			}
			return !exists
		})
		for _, status := range threads {
			if t := f.threads[status.TID]; isExcluded[status.PID] {
				f.ExcludeThread(status.TID)
				continue
			} else if t != nil && t.process == nil {
				f.removeThread(status.TID)
			}
			t := f.getThread(status.TID)
			t.mayCheckLeaks, t.process.isReleased, t.process.isOutdated = true, f.usesUnfollowedMemory(status.PID, status.ParentPID), true
		}
		f.isAttached = true
		tracer.SetFollower(f)
	})
}

// These are KCMP_VM and KCMP_FILES.
const sharedMemory, sharedDescriptors = 1, 2

func sharesResource(pid, otherPID, resource int) bool {
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(pid), uintptr(otherPID), uintptr(resource), 0, 0, 0)
	return errno == 0 && order == 0
}

// findLeakChecks returns the pids of the processes that share their memory and descriptors, as LeakSanitizer's tracer and its parent do.
// A child of vfork has its own descriptors.
func findLeakChecks(threads []kernel.ThreadStatus) map[int]bool {
	isChecking := map[int]bool{}
	for _, thread := range threads {
		if sharesResource(thread.PID, thread.ParentPID, sharedMemory) && sharesResource(thread.PID, thread.ParentPID, sharedDescriptors) {
			isChecking[thread.PID], isChecking[thread.ParentPID] = true, true
		}
	}
	return isChecking
}

// usesUnfollowedMemory reports whether a trap in process pid would also be in a parent that is not followed, as after vfork.
func (f *Follower) usesUnfollowedMemory(pid, parentPID int) bool {
	parent := f.processes[parentPID]
	return (parent == nil || parent.isReleased) && sharesResource(pid, parentPID, sharedMemory)
}

// handleHook runs when t enters the function hook.
func (f *Follower) handleHook(t *thread, hook string, registers *unix.PtraceRegs) {
	switch request := int32(registers.Rdi); {
	case hook == hookLoader:
		t.process.isOutdated = true
	case hook == hookExit:
		t.mayCheckLeaks = true
	case hook == hookLeakCheck, hook == hookRecoverableLeakCheck:
		t.mayCheckLeaks = true
		f.getVersion().reportProblem("a process passes all breakpoints after its call of " + hook)
	// The children of a process that is not dumpable would inherit traps which only root can remove.
	case hook == hookPtrace && request == unix.PTRACE_TRACEME, hook == hookPrctl && request == unix.PR_SET_DUMPABLE && registers.Rsi == 0:
		f.releaseProcess(t.process)
		f.getVersion().reportProblem(tracedProcessProblem)
	case hook == hookPtrace && (request == unix.PTRACE_ATTACH || request == unix.PTRACE_SEIZE):
		threads, _ := kernel.ListDescendantThreads(f.config.Tracer.SupervisorPID) // The call fails if its target stays traced.
		for _, target := range threads {
			if kernel.ParseInnermostID(kernel.ReadThreadStatus(target.TID)) == int(int32(registers.Rsi)) && unix.PtraceInterrupt(target.TID) == nil {
				t.awaitedPID = target.PID
				f.releaseProcess(f.getThread(target.TID).process)
				f.getVersion().reportProblem(tracedProcessProblem)
			}
		}
	}
}

// readCloneFlags returns 0 unless a thread of p has stopped with registers in clone or clone3.
func (p *process) readCloneFlags(registers *unix.PtraceRegs) uint64 {
	var flags [8]byte
	switch registers.Orig_rax {
	case unix.SYS_CLONE:
		return registers.Rdi
	case unix.SYS_CLONE3:
		_, _ = p.memory.ReadAt(flags[:], int64(registers.Rdi)) // The call then fails too.
	}
	return binary.LittleEndian.Uint64(flags[:])
}

// handleSystemCall releases the process of t if it is about to create an untraced child, such as LeakSanitizer's tracer,
// or to forbid the calls of the follower.
func (f *Follower) handleSystemCall(t *thread) {
	var registers unix.PtraceRegs
	switch {
	case unix.PtraceGetRegs(t.tid, &registers) != nil:
	case t.process.readCloneFlags(&registers)&unix.CLONE_UNTRACED != 0:
		t.awaitedPID = t.process.pid
		f.releaseProcess(t.process)
	case t.process.hasTraps() && t.process.forbidsTransfers(&registers):
		f.releaseProcess(t.process)
		f.getVersion().reportProblem(filteredProcessProblem)
	}
}

// releaseProcess makes each thread of p, which may be nil, stop. The first one removes the traps, and then they are no longer followed.
func (f *Follower) releaseProcess(p *process) {
	if p != nil && !p.isReleased {
		p.isReleased, p.isOutdated, f.hasReleasedProcess = true, true, true
		f.interruptThreads(p.pid, 0)
	}
}

// awaitsRelease reports whether t must wait until other threads have been detached. A watch detaches them itself, at the call of ptrace.
func (f *Follower) awaitsRelease(t *thread) bool {
	if t.awaitedPID != 0 && (f.config.WatchOptions != 0 || !f.interruptThreads(t.awaitedPID, t.tid)) {
		t.awaitedPID = 0
	}
	return t.awaitedPID != 0
}

// interruptThreads requests a stop of the traced threads of process pid other than skippedTID, and reports whether there are any.
func (f *Follower) interruptThreads(pid, skippedTID int) (isAnyTraced bool) {
	tids, _ := kernel.ListThreadIDs(pid) // The process may have been killed.
	for _, tid := range tids {
		isAnyTraced = tid != skippedTID && f.config.Tracer.InterruptTracedThread(tid) || isAnyTraced
	}
	return isAnyTraced
}

// hasPendingTrap reports whether the stopped thread tid will receive SIGTRAP next. It may have executed a trap just before that was removed.
func hasPendingTrap(tid int) bool {
	status := kernel.ReadThreadStatus(tid)
	return kernel.HasSignal(status, "SigPnd:", unix.SIGTRAP) && !kernel.HasSignal(status, "SigBlk:", unix.SIGTRAP)
}
