package command

import (
	"errors"
	"fmt"
	"log/slog"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/inspector"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
	"allstop/internal/exec/command/tracing"
	"allstop/internal/exec/intercept"
)

// watcher keeps every thread of a command traced, in order to save its crashes, to hide the interception of its calls,
// or to see the shortages that affect it. The agent is outside the command's PID namespace, so there TracerPid reads 0.
// journal/failed-commands.md and journal/transparent-recording.md have the alternatives.
type watcher struct {
	tracer *tracing.Tracer
	// launcherTID is the supervisor's thread that forks the first process.
	launcherTID int
	server      *intercept.Server
	// isObserved is set if the command has an Observer. Without hasListener, the command's
	// system calls arrive as ptrace stops, so no thread may be detached.
	isObserved, hasListener bool
	// answersCalls is set if server performs some calls instead of the kernel.
	answersCalls bool
	// crashes is nil for a session, and for an in-place command without Process.RecordsCrashes.
	crashes      *inspector.CrashRecorder
	checkReports func(tid int) func()
	// shortages is nil unless the command has a Process.HandleRefusal.
	shortages *shortageWatch
}

// watchOptions make the kernel trace the children of a traced thread, and stop each thread after an execve and before its exit.
const watchOptions = unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK | unix.PTRACE_O_TRACECLONE | unix.PTRACE_O_TRACEEXEC | unix.PTRACE_O_TRACEEXIT |
	unix.PTRACE_O_TRACESYSGOOD

// startWatcher follows the preparation of a command, and serves its calls until its launcher thread has exited.
func (t *supervisedTree) startWatcher(reply supervisor.Reply, workPath string, observer intercept.Handler) error {
	w := &watcher{tracer: t.tracer, launcherTID: t.supervisor.findThread(reply.LauncherTID), isObserved: observer != nil, hasListener: reply.HasListener}
	w.checkReports = t.newReportCheck()
	config := intercept.Config{WorkingDirectory: workPath, Handler: observer, ReleaseThread: w.releaseThread, Test: t.test, Identity: t.identity, LauncherTID: w.launcherTID}
	config.UnifiesDevices = t.overlay != nil && t.overlay.UnifiesDevices
	config.Layers, _ = observer.(intercept.LayerInspector)
	config.TimeZones, _ = observer.(intercept.TimeZoneHandler)
	if w.answersCalls = t.test != nil || config.UnifiesDevices; t.test != nil {
		config.Statuses, _ = observer.(intercept.StatusTranslator)
	}
	config.InterruptThread = w.interruptThread
	watch := &tracing.Watch{LauncherTID: w.launcherTID, KeepsStoppedProcesses: w.isObserved, Options: w.getOptions(), HandleEvent: w.handleEvent, HandleStop: w.handleStop}
	watch.AnswersListings = config.Statuses != nil || config.UnifiesDevices
	if w.shortages = t.shortages; w.shortages != nil {
		w.shortages.extendWatch(watch, &config, w.hasListener)
	}
	w.server = intercept.NewServer(config)
	if reply.NeedsCrashRecorder {
		t.createCrashRecorder()
		w.crashes = t.crashes
	}
	if w.hasListener {
		listener := t.supervisor.socket.TakeLastFile()
		if listener == nil {
			t.isSupervisorBroken = true
			return fmt.Errorf("the seccomp listener has not arrived: %w", unix.EMFILE)
		}
		handleError := func(err error) {
			if err != nil && observer != nil {
				slog.Error("cannot observe a command", "program", t.program, "error", errors.Join(err, observer.HandleUnobservable(err)))
			}
		}
		var err error
		if !t.platform.isInPlace {
			go func() { handleError(w.server.ServeListener(listener)) }()
		} else if t.listenerLease, err = leaseListener(w.server, listener, handleError); err != nil {
			t.isSupervisorBroken = true
			return err
		}
	}
	t.server = w.server
	t.tracer.SetWatch(watch)
	var err error
	<-t.tracer.SubmitOperation(func() { err = tracing.CallPtrace(unix.PTRACE_SEIZE, w.launcherTID, w.getOptions()) })
	if err == nil {
		t.breakpoints.config.WatchOptions, t.watchedLauncherTID = w.getOptions(), w.launcherTID
		return nil
	}
	t.tracer.SetWatch(nil)
	w.shortages.recordUntracedThread()
	err = fmt.Errorf("the agent may not trace the command: %w", err)
	if w.crashes.RecordFailure(err); w.isObserved {
		t.isSupervisorBroken = true
		return fmt.Errorf("%w: %w", intercept.ErrUnavailable, err)
	}
	return nil
}

func (w *watcher) getOptions() int {
	if w.hasListener {
		return watchOptions
	}
	return watchOptions | unix.PTRACE_O_TRACESECCOMP
}

// handleEvent implements tracing.Watch.HandleEvent.
func (w *watcher) handleEvent(stop tracing.Stop) (isHeld bool) {
	if stop.GetEvent() == unix.PTRACE_EVENT_EXEC {
		return runWhileHeld(w.tracer, w.checkReports(stop.TID))
	}
	return stop.GetEvent() == unix.PTRACE_EVENT_EXIT && stop.TID != w.launcherTID && w.crashes.HandleExit(stop)
}

// handleStop implements tracing.Watch.HandleStop.
func (w *watcher) handleStop(stop tracing.Stop) (isHeld bool) {
	if w.shortages != nil && w.shortages.handleStop(stop) {
		return true // The command never sees the refusal.
	}
	switch event := stop.GetEvent(); {
	case stop.IsSystemCall():
		// The stop at the exit of a call replaces that of the PTRACE_INTERRUPT for its reply.
		if w.server.HasPendingReply(stop.TID) {
			w.server.UndoInterruption(stop.TID, func() bool { return false })
		}
	case event == unix.PTRACE_EVENT_SECCOMP:
		report := w.server.PrepareStoppedCall(stop.TID)
		go func() {
			defer w.tracer.ReleaseStops()
			if report() != nil && stop.TID != w.launcherTID {
				_ = unix.Kill(stop.TID, unix.SIGKILL) // It may have been killed already.
			} else if w.answersCalls {
				<-w.tracer.SubmitOperation(func() { w.server.CompleteStoppedCall(stop.TID) })
			}
		}()
		return true
	case stop.TID == w.launcherTID:
	case event == unix.PTRACE_EVENT_STOP:
		// Threads cannot inherit PTRACE_O_EXITKILL from the launcher thread, because the supervisor must outlive the agent.
		_ = unix.PtraceSetOptions(stop.TID, w.getOptions()|unix.PTRACE_O_EXITKILL)
		if !stop.IsGroupStop() {
			w.server.UndoInterruption(stop.TID, func() bool { return true })
		}
	case event == 0:
		w.server.UndoInterruption(stop.TID, func() bool {
			return !kernel.HasSignal(kernel.ReadThreadStatus(stop.TID), "SigCgt:", stop.Status.StopSignal())
		})
		return w.crashes.HandleSignal(stop)
	}
	return false
}

// interruptThread implements intercept.Config.InterruptThread.
func (w *watcher) interruptThread(tid int) (isTraced bool) {
	<-w.tracer.SubmitOperation(func() { isTraced = unix.PtraceInterrupt(tid) == nil })
	return isTraced
}

// releaseThread implements intercept.Config.ReleaseThread. A thread can have only one tracer, so the agent detaches from it.
func (w *watcher) releaseThread(callerTID, innerTID int) error {
	if !w.hasListener {
		return errors.New("it called ptrace, which the agent needs itself on a host that has a seccomp listener already")
	}
	w.crashes.RecordFailure(errors.New("the command has used ptrace, so the agent has stopped watching the traced processes"))
	w.shortages.recordUntracedThread()
	w.tracer.LendThreads(callerTID, func(tid int) bool {
		if innerTID == 0 {
			return tid == callerTID
		}
		return kernel.ParseInnermostID(kernel.ReadThreadStatus(tid)) == innerTID
	})
	return nil
}
