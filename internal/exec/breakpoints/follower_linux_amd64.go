package breakpoints

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/tracing"
)

const (
	launcherOptions = unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK
	threadOptions   = launcherOptions | unix.PTRACE_O_TRACECLONE | unix.PTRACE_O_TRACEEXEC | unix.PTRACE_O_TRACEVFORKDONE |
		unix.PTRACE_O_TRACEEXIT | unix.PTRACE_O_TRACESYSGOOD | unix.PTRACE_O_EXITKILL
)

// Follower applies the breakpoints of a Table to one command. It implements tracing.Follower, and only the tracer's thread uses its state.
//
// Invariants:
//   - All threads of a process are traced for as long as its memory has a trap.
//   - A thread leaves a stop only once the traps of its process are those of the table.
//   - A stopped thread has the registers and the signal mask that it would have without breakpoints.
type Follower struct {
	config Config
	// ctx ends with the tracer.
	ctx    context.Context
	cancel context.CancelFunc

	threads   map[int]*thread
	processes map[int]*process
	modules   moduleCache
	// step is nil unless a thread executes a displaced instruction. There is one for the whole command, since processes can share memory.
	step *displacedStep
	// stepping is nil unless a debugger steps a thread. stepVersion then has no breakpoints, and keeps the command followed if the table has none.
	stepping    *activeStep
	stepVersion *version
	// ownReportVersion replaces Table.reportVersion. It is nil without Config.ReportsAllCrashes.
	ownReportVersion *version

	// unsettledHitCount is the number of calls of the HitHandler that have neither returned nor begun to wait.
	unsettledHitCount atomic.Int64

	// launcherTID is the supervisor's thread that starts the command, until the first program has been executed.
	launcherTID int
	// tracedLauncherTID is that thread for as long as it is traced on behalf of the follower.
	tracedLauncherTID atomic.Int64
	// isAttached is set while every process that has not been released is followed.
	isAttached bool
	// hasReleasedProcess is set once the traps of any process have been removed for good.
	hasReleasedProcess bool
}

type thread struct {
	tid int
	// process is nil for a thread that is traced for another purpose.
	process    *process
	hasOptions bool
	// isRunning is unset in a stop. isInterrupted is set in one after which the thread gets no signal, and isInExecution if that is within execve.
	isRunning, isInterrupted, isInExecution bool
	trapSignal                              threadSignalState
	// hasPendingTrap is the function of that name, which it calls at most once in each stop.
	hasPendingTrap func() bool
	// passedTrap is the address of the thread if it has dealt with the trap there, and must now execute the original instruction. Otherwise it is 0.
	passedTrap uint64
	slotPass   slotPass
	// hasDeferredSignal is set if a signal has arrived before that instruction. A displaced step then blocks it, and the kernel queues it again.
	hasDeferredSignal bool
	// expectsStepTrap is set while the SIGTRAP that ends a displaced step has been raised, and not yet handled.
	expectsStepTrap bool
	// isAtHit is set while the HitHandler runs.
	isAtHit bool
	// holdingStep is set while the stepper of that step examines the thread or reports its hit.
	holdingStep *activeStep
	// hasTakenSingleStep is set from a single step of the instruction in place until its SIGTRAP.
	hasTakenSingleStep bool
	// passCount is the number of times that the thread has reached the site of a breakpoint.
	passCount int
	// awaitedPID is a process that the thread is about to trace, or 0.
	awaitedPID int
	// mayCheckLeaks is set once the thread may be on its way into a check of LeakSanitizer.
	mayCheckLeaks bool
}

// NewFollower traces nothing before FollowLauncher or AttachThreads. The follower ends with its tracer.
func NewFollower(config Config) *Follower {
	f := &Follower{config: config, threads: map[int]*thread{}, processes: map[int]*process{}, modules: newModuleCache()}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	if config.ReportsAllCrashes {
		f.ownReportVersion = &version{}
		f.ownReportVersion.startLocator(config.NewLocator)
		context.AfterFunc(f.ctx, f.ownReportVersion.closeLocator)
	}
	return f
}

// FollowLauncher must precede the start of the command by the supervisor's thread tid.
func (f *Follower) FollowLauncher(tid int) {
	<-f.config.Tracer.SubmitOperation(func() {
		if f.config.WatchOptions == 0 {
			if err := tracing.CallPtrace(unix.PTRACE_SEIZE, tid, launcherOptions); err != nil {
				f.getVersion().reportProblem(fmt.Sprint("the agent may not trace commands: ", err))
				return
			}
			f.tracedLauncherTID.Store(int64(tid))
		}
		f.launcherTID, f.isAttached = tid, true
		f.ExcludeThread(tid)
		f.config.Tracer.SetFollower(f)
	})
}

// IsTracingLauncher reports whether the supervisor would pass this command's tracer on to the next command.
func (f *Follower) IsTracingLauncher() bool { return f.tracedLauncherTID.Load() != 0 }

func (f *Follower) getVersion() *version {
	return cmp.Or(f.config.Table.current.Load(), f.stepVersion, f.getReportVersion())
}

// getThread registers a thread at its first stop, which can precede the event of its creation.
func (f *Follower) getThread(tid int) *thread {
	if f.threads[tid] == nil {
		status := kernel.ReadThreadStatus(tid)
		pid := int(kernel.ParseField(status, "Tgid:"))
		if f.processes[pid] == nil {
			f.processes[pid] = &process{pid: pid, isOutdated: true, stop: newProcessStop(), trapSignal: processSignalState{waiters: map[*thread]bool{}}}
			f.processes[pid].isReleased = f.usesUnfollowedMemory(pid, int(kernel.ParseField(status, "PPid:")))
		}
		f.threads[tid] = &thread{tid: tid, process: f.processes[pid], isRunning: true}
		f.threads[tid].forgetPendingTrap()
		f.processes[pid].threadCount++
		f.processes[pid].stop.recordResumption(f.threads[tid])
	}
	return f.threads[tid]
}

// IsFollowing implements tracing.Follower.
func (f *Follower) IsFollowing(tid int) bool {
	return f.threads[tid] != nil && f.threads[tid].process != nil
}

// ExcludeThread implements tracing.Follower.
func (f *Follower) ExcludeThread(tid int) {
	f.removeThread(tid)
	f.threads[tid] = &thread{tid: tid}
}

// ForgetThread implements tracing.Follower.
func (f *Follower) ForgetThread(tid int) {
	f.tracedLauncherTID.CompareAndSwap(int64(tid), 0)
	f.removeThread(tid)
}

func (f *Follower) removeThread(tid int) {
	t := f.threads[tid]
	if delete(f.threads, tid); t == nil || t.process == nil {
		return
	}
	if f.step != nil && f.step.thread == t {
		f.step = nil
	}
	t.process.trapSignal.forgetThread(t)
	t.process.stop.forgetThread(t)
	f.forgetSteppingThread(t, "has ended")
	if t.process.threadCount--; t.process.threadCount == 0 {
		t.process.memory.Close()
		delete(f.processes, t.process.pid)
	}
}

// Close implements tracing.Follower.
func (f *Follower) Close() {
	f.cancel()
	for tid := range f.threads {
		f.removeThread(tid)
	}
	f.setStep(nil)
	// A failed command outlives its build, to which these refer.
	f.config.HandleHit, f.modules = nil, moduleCache{}
}

// HandleStop implements tracing.Follower.
func (f *Follower) HandleStop(stop tracing.Stop) (isConsumed bool) {
	if stop.GetEvent() == unix.PTRACE_EVENT_EXEC {
		f.handleExecution(stop.TID)
		f.getThread(stop.TID).isInExecution = true
		return true
	}
	t := f.getThread(stop.TID)
	if t.process == nil {
		return false
	}
	f.RestoreRegisters(t.tid)
	t.forgetPendingTrap()
	if t.recordStop(stop); t.recordSignalState(stop) {
		return true
	}
	switch event, signal := stop.GetEvent(), stop.Status.StopSignal(); {
	case event == unix.PTRACE_EVENT_VFORK_DONE:
		// The release of the child has removed the traps from the memory that both shared.
		t.process.isOutdated = t.process.isOutdated || f.hasReleasedProcess && !t.process.isReleased
	case event == unix.PTRACE_EVENT_STOP:
		// The watch replaces the options at this event.
		if t.hasOptions = false; !stop.IsGroupStop() {
			f.config.UndoInterruption(t.tid, func() bool { return true })
		}
	case event != 0:
	case stop.IsSystemCall():
		f.handleSystemCall(t)
	case signal == unix.SIGTRAP && f.handleTrapSignal(t):
		return true
	case t.passedTrap != 0 && faultSignals&(1<<(signal-1)) == 0:
		t.hasDeferredSignal = true
	case signal != unix.SIGSTOP:
		// A displaced step admits only the signal of a fault. If its handler returns, the thread reaches the trap anew.
		t.passedTrap = 0
		f.config.UndoInterruption(t.tid, func() bool { return !kernel.HasSignal(kernel.ReadThreadStatus(t.tid), "SigCgt:", signal) })
	}
	return false
}

// handleExecution forgets the threads and the memory that process pid had before it executed a program.
func (f *Follower) handleExecution(pid int) {
	f.forgetSteppingThread(f.threads[pid], "has been replaced by another program")
	f.removeThread(pid)
	for tid, t := range f.threads {
		if t.process != nil && t.process.pid == pid {
			f.removeThread(tid)
		}
	}
	if f.launcherTID != 0 && f.IsTracingLauncher() {
		_ = unix.PtraceInterrupt(f.launcherTID) // The supervisor may have been killed.
	}
	f.launcherTID = 0
}

func (t *thread) forgetPendingTrap() {
	t.hasPendingTrap = sync.OnceValue(func() bool { return hasPendingTrap(t.tid) })
}

func (t *thread) recordStop(stop tracing.Stop) {
	t.isRunning, t.isInterrupted = false, stop.GetEvent() == unix.PTRACE_EVENT_STOP && !stop.IsGroupStop()
}

// PrepareResume implements tracing.Follower.
func (f *Follower) PrepareResume(stop tracing.Stop, isDetaching bool) tracing.Resumption {
	t := f.getThread(stop.TID)
	t.recordStop(stop)
	resumption := f.chooseResumption(t, stop, isDetaching)
	if resumption != tracing.ResumeLater && !stop.IsGroupStop() {
		if t.isRunning, t.isInExecution = true, false; t.process != nil {
			t.watchSignalMask(stop)
			t.process.stop.recordResumption(t)
		}
		// A watch keeps a released thread traced, so it can be followed again at another address.
		if t.process != nil && t.process.isReleased {
			t.passedTrap = 0
		}
	}
	return resumption
}

func (f *Follower) chooseResumption(t *thread, stop tracing.Stop, isDetaching bool) tracing.Resumption {
	p := t.process
	if p != nil && !t.hasOptions {
		t.hasOptions = unix.PtraceSetOptions(t.tid, threadOptions|f.config.WatchOptions) == nil
	}
	switch {
	case f.launcherTID != 0:
		// The first process still shares the memory of the supervisor.
		return tracing.ResumeTraced
	case p == nil:
		return tracing.ResumeUnfollowed
	}
	current := f.getVersion()
	if f.isAttached = f.isAttached && current != nil; isDetaching || current == nil {
		f.releaseProcess(p)
	}
	if t.passedTrap != 0 || t.trapSignal.hasResetAction {
		p.checkVDSO()
	}
	// The signal masks of all threads must be read before the first trap.
	if current != nil && !p.isReleased && !p.hasTraps() && p.version != current && !p.stop.stopOtherThreads(t, f.config.Tracer) {
		if t.hasUnreportedTrap() {
			return tracing.ResumeTraced
		}
		return tracing.ResumeLater
	}
	if f.planResumption(t, stop); !f.updateTraps(p, t.tid, current) {
		return tracing.ResumeLater
	}
	if resumption, isDecided := f.synchronizeAction(t, stop); isDecided {
		return resumption
	}
	switch {
	case t.isAtHit, t.holdingStep != nil, f.holdsThread(t):
		return tracing.ResumeLater
	case f.awaitsRelease(t):
		if f.stepping.isMoving(t) {
			go f.stepping.HandleWait()
		}
		return tracing.ResumeLater
	case p.isReleased && !hasPendingTrap(t.tid):
		return tracing.ResumeUnfollowed
	case p.isReleased, stop.IsGroupStop():
		return tracing.ResumeTraced
	case p.traps[t.passedTrap].isInserted && (f.takesSingleStep(t) || !t.enterSlot()):
		return f.beginStep(t)
	}
	if t.passedTrap = 0; f.takesSingleStep(t) {
		t.hasTakenSingleStep = true
		return tracing.ResumeOneInstruction
	} else if t.mayCheckLeaks && p.hasLeakChecker {
		return tracing.ResumeUntilSystemCall
	}
	return tracing.ResumeTraced
}
