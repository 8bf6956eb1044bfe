package command

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/inspector"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/tracing"
	"allstop/internal/exec/intercept"
)

// maxFollowedCallCount bounds the time that the stops at its system calls add to one thread, at a few seconds. The thread is then released.
const maxFollowedCallCount = 100_000

// localWatcher traces a command that has neither a PID namespace nor a seccomp filter, in order to see its crashes or programs. A filter would
// need no_new_privs, under which sudo fails. The watcher instead releases a process before it could notice its tracer:
//
//   - A program that gains privileges is executed again without the tracer.
//   - A program that has inspector.MentionsTracing, in its file, arguments or environment, stops at each system call. The target of
//     its ptrace is lent to it, and a process whose status file it opens is released.
//   - A thread without breakpoints is released at its next signal once the command has exhausted its stopBudget.
//
// Only the tracer's thread uses it, except for isFollowed.
type localWatcher struct {
	tracer *tracing.Tracer
	// crashes is nil for an in-place command without Process.RecordsCrashes.
	crashes      *inspector.CrashRecorder
	programs     *programReporter
	server       *intercept.Server
	checkReports func(tid int) func()
	launcherTID  int
	testGroup    *testGroup
	// outlivesAgent is Process.DeletesPartialOutputs. The supervisor ends such a command after the agent's death.
	outlivesAgent bool
	// shortages is nil unless the command has a Process.HandleRefusal. All of its threads then stop at system calls.
	shortages *shortageWatch
	// isFollowed has the tids that stop at system calls, and callCounts the number of their calls.
	isFollowed sync.Map
	callCounts map[int]int
	// isCreatingTracer has the threads that are in a clone with CLONE_UNTRACED.
	isCreatingTracer map[int]bool
	// reexecutions is indexed by tid.
	reexecutions map[int]*reexecution
	stopBudget   stopBudget
}

// startLocalWatcher must precede the start of the command by the supervisor's thread launcherTID.
func (t *supervisedTree) startLocalWatcher(launcherTID int, process Process) {
	if process.RecordsCrashes || !t.platform.isInPlace {
		t.createCrashRecorder()
	}
	w := &localWatcher{
		tracer: t.tracer, crashes: t.crashes, server: intercept.NewServer(intercept.Config{}), launcherTID: launcherTID, checkReports: t.newReportCheck(),
		callCounts: map[int]int{}, isCreatingTracer: map[int]bool{}, reexecutions: map[int]*reexecution{}, testGroup: &t.testGroup,
		programs: newProgramReporter(process.ProgramObserver, t.tracer), outlivesAgent: process.DeletesPartialOutputs,
		stopBudget: stopBudget{timeout: process.Timeout},
	}
	watch := &tracing.Watch{
		LauncherTID: launcherTID, Options: watchOptions, FollowsSystemCalls: w.followsSystemCalls, HandleEvent: w.handleEvent, HandleStop: w.handleStop,
		KeepsStoppedProcesses: process.ProgramObserver != nil,
	}
	if w.shortages = t.shortages; w.shortages != nil {
		w.shortages.extendUnfilteredWatch(watch)
	}
	t.tracer.SetWatch(watch)
	var err error
	<-t.tracer.SubmitOperation(func() { err = tracing.CallPtrace(unix.PTRACE_SEIZE, launcherTID, watchOptions) })
	if err != nil {
		t.tracer.SetWatch(nil)
		w.recordFailure(fmt.Errorf("the agent may not trace the command: %w", err))
		return
	}
	t.breakpoints.config.WatchOptions, t.watchedLauncherTID = watchOptions, launcherTID
}

func (w *localWatcher) followsSystemCalls(tid int) bool {
	_, isFollowed := w.isFollowed.Load(tid)
	return isFollowed || w.reexecutions[tid] != nil || w.programs.followsSystemCalls(tid)
}

// recordFailure precedes the first instruction of a process that is not watched.
func (w *localWatcher) recordFailure(cause error) {
	w.crashes.RecordFailure(cause)
	w.programs.reportUnobservable(cause)
	w.shortages.recordUntracedThread()
}

// handleStop implements tracing.Watch.HandleStop.
func (w *localWatcher) handleStop(stop tracing.Stop) (isHeld bool) {
	if w.shortages != nil && w.shortages.handleStop(stop) {
		return true // The command never sees the refusal.
	}
	if !stop.IsSystemCall() {
		w.stopBudget.recordStop()
	}
	if stop.GetPendingSignal() == 0 || stop.TID == w.launcherTID {
		return false
	}
	w.server.UndoInterruption(stop.TID, func() bool {
		return !kernel.HasSignal(kernel.ReadThreadStatus(stop.TID), "SigCgt:", stop.Status.StopSignal())
	})
	if w.crashes.HandleSignal(stop) || runWhileHeld(w.tracer, w.testGroup.findInterruptDelay(stop)) {
		return true
	}
	// The exit of a child is a signal too, so this also releases a thread that starts very many.
	if w.stopBudget.isExhausted() && !w.tracer.IsFollowed(stop.TID) {
		w.recordFailure(errors.New("the agent has stopped watching a thread that has had too many signals or children for the timeout of its command"))
		w.tracer.ReleaseStoppedThread(stop.TID)
	}
	return false
}

// handleEvent implements tracing.Watch.HandleEvent.
func (w *localWatcher) handleEvent(stop tracing.Stop) (isHeld bool) {
	switch tid, event := stop.TID, stop.GetEvent(); {
	case tid == w.launcherTID:
	case event == unix.PTRACE_EVENT_EXEC:
		return w.handleExecution(tid)
	case event == unix.PTRACE_EVENT_EXIT:
		w.isFollowed.Delete(tid)
		delete(w.reexecutions, tid)
		w.programs.forgetThread(tid)
		return w.crashes.HandleExit(stop)
	case event == unix.PTRACE_EVENT_STOP && !stop.IsGroupStop():
		// Threads cannot inherit PTRACE_O_EXITKILL from the launcher thread, because the supervisor must outlive the agent.
		if !w.outlivesAgent {
			_ = unix.PtraceSetOptions(tid, watchOptions|unix.PTRACE_O_EXITKILL)
		}
		w.server.UndoInterruption(tid, func() bool { return true })
		// This is also the first stop of a new thread, which can precede the event in its parent.
		if w.programs.handleFork(tid); len(w.callCounts) > 0 && !w.followsSystemCalls(tid) {
			return runWhileHeld(w.tracer, w.classifyProgram(tid))
		}
	case stop.IsSystemCall():
		return runWhileHeld(w.tracer, w.handleSystemCall(stop))
	}
	return false
}

func (w *localWatcher) handleExecution(tid int) (isHeld bool) {
	// The next command of an in-place supervisor has the same launcher thread.
	w.tracer.LendThread(w.launcherTID, w.launcherTID)
	w.isFollowed.Delete(tid)
	delete(w.programs.tracings, tid)
	// The command of a node has no_new_privs.
	if w.shortages == nil && mayGainPrivileges(fmt.Sprintf("/proc/%d/exe", tid)) {
		w.reexecutions[tid] = newReexecution(tid)
		return false
	}
	task := w.programs.reportExecution(tid)
	return runWhileHeld(w.tracer, task, w.classifyProgram(tid), w.checkReports(tid))
}

// mayGainPrivileges is also true for a program that cannot be read, since the kernel then hides its file.
func mayGainPrivileges(path string) bool {
	info, err := os.Stat(path)
	if err != nil {
		return errors.Is(err, fs.ErrPermission)
	}
	_, err = unix.Getxattr(path, "security.capability", nil)
	return err == nil || info.Mode()&(fs.ModeSetuid|fs.ModeSetgid) != 0
}

// classifyProgram adds tid to isFollowed if that applies. If that needs a search of its program, it returns the function that does it.
func (w *localWatcher) classifyProgram(tid int) (search func()) {
	directory := fmt.Sprintf("/proc/%d/", tid)
	info, err := os.Stat(directory + "exe")
	if err != nil || w.programs.hasSelectedTracing(tid) {
		return nil
	}
	// These reads fail if the thread has been killed.
	arguments, _ := kernel.ReadFile(directory + "cmdline")
	environment, _ := kernel.ReadFile(directory + "environ")
	_, preload, _ := bytes.Cut(environment, []byte("LD_PRELOAD="))
	preload, _, _ = bytes.Cut(preload, []byte{0})
	applyMentions := func(found inspector.Mentions) {
		if (found|inspector.FindMentions(arguments)|inspector.FindMentions(preload))&inspector.MentionsTracing != 0 {
			w.isFollowed.Store(tid, true)
		}
	}
	if found, isKnown := inspector.LookUpMentions(info); isKnown {
		applyMentions(found)
		return nil
	}
	return func() {
		if file, err := os.Open(directory + "exe"); err == nil {
			defer file.Close()
			applyMentions(inspector.ReadMentions(file))
		}
	}
}

// handleSystemCall returns the task of the ProgramObserver, or nil.
func (w *localWatcher) handleSystemCall(stop tracing.Stop) (task func()) {
	tid := stop.TID
	call, isKnown := stop.ReadSystemCall()
	if pending := w.reexecutions[tid]; pending != nil {
		if !isKnown || pending.advanceCalls(call) {
			delete(w.reexecutions, tid)
			// The process has only now become readable.
			task = w.programs.reportExecution(tid)
			w.programs.forgetThread(tid)
			w.releaseThread(tid, tid, "gains privileges")
		}
		return task
	}
	if task, isHandled := w.programs.handleCall(tid, call, isKnown); isHandled {
		return task
	}
	if w.followsSystemCalls(tid) {
		w.handleFollowedCall(tid, call, isKnown)
	}
	return nil
}

// handleFollowedCall takes a call of a program that may notice its tracer.
func (w *localWatcher) handleFollowedCall(tid int, call tracing.SystemCall, isKnown bool) {
	if !isKnown || w.callCounts[tid] >= maxFollowedCallCount && w.shortages == nil {
		w.releaseProcess(tid, tid, "may use ptrace, and has made too many system calls")
		return
	}
	if !call.IsEntry {
		if w.isCreatingTracer[tid] && call.NumberOrResult > 0 {
			// LeakSanitizer's tracer waits for its parent.
			w.tracer.AdoptThread(w.findThread(tid, int(call.NumberOrResult)))
		}
		delete(w.isCreatingTracer, tid)
		return
	}
	w.callCounts[tid]++
	switch arguments := call.Arguments; call.NumberOrResult {
	case unix.SYS_CLONE:
		w.isCreatingTracer[tid] = arguments[0]&unix.CLONE_UNTRACED != 0
	case unix.SYS_PTRACE:
		switch arguments[0] {
		case unix.PTRACE_TRACEME:
			w.releaseThread(tid, tid, "has another tracer")
		case unix.PTRACE_ATTACH, unix.PTRACE_SEIZE:
			w.releaseThread(w.findThread(tid, int(int32(arguments[1]))), tid, "has another tracer")
		}
	case unix.SYS_OPEN:
		w.handleOpen(tid, arguments[0])
	case unix.SYS_OPENAT:
		w.handleOpen(tid, arguments[1])
	}
}

var statusPathPattern = regexp.MustCompile(`^/proc/(?:self|thread-self|(\d+))/status\x00`)

func (w *localWatcher) handleOpen(tid int, pathAddress uint64) {
	path := make([]byte, 32)
	size, _ := unix.PtracePeekData(tid, uintptr(pathAddress), path) // The path may end just before an unmapped page.
	if match := statusPathPattern.FindSubmatch(path[:size]); match != nil {
		target := tid
		if innerPID, err := strconv.Atoi(string(match[1])); err == nil {
			target = w.findThread(tid, innerPID)
		}
		w.releaseProcess(target, tid, "has been asked whether it is traced")
	}
}

// findThread returns the thread of the command that callerTID knows as innerTID, or 0.
func (w *localWatcher) findThread(callerTID, innerTID int) int {
	if kernel.ParseInnermostID(kernel.ReadThreadStatus(callerTID)) == callerTID {
		return innerTID
	}
	threads, _ := kernel.ListDescendantThreads(w.tracer.SupervisorPID) // After an error, the call of the command fails.
	for _, thread := range threads {
		if kernel.ParseInnermostID(kernel.ReadThreadStatus(thread.TID)) == innerTID {
			return thread.TID
		}
	}
	return 0
}

// releaseThread detaches tid before callerTID continues. reason completes a sentence about the process of tid.
func (w *localWatcher) releaseThread(tid, callerTID int, reason string) {
	w.recordFailure(errors.New("the agent has stopped watching a process that " + reason))
	w.tracer.LendThread(tid, callerTID)
}

// releaseProcess is releaseThread for all threads of the process of tid.
func (w *localWatcher) releaseProcess(tid, callerTID int, reason string) {
	tids, _ := kernel.ListThreadIDs(tid) // The process may have exited.
	for _, tid := range tids {
		// A thread in vfork cannot stop until its child, which may be the caller, has executed a program.
		if state, err := kernel.ReadThreadState(kernel.ThreadStatus{PID: tid, TID: tid}.GetPath()); err == nil && state != kernel.StateInVfork && state != kernel.StateExited {
			w.releaseThread(tid, callerTID, reason)
		}
	}
}
