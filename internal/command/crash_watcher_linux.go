package command

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"allstop/internal/intercept"
	"allstop/internal/limits"
)

// crashWatcher writes the core files of a command's crashes where the kernel would not put them in its directory.
// It keeps every thread traced. The agent is outside the command's PID namespace, so there TracerPid reads 0.
// journal/failed-commands.md has the alternatives.
type crashWatcher struct {
	tracer    *tracer
	directory commandDirectory
	// launcherTID is the supervisor's thread that forks the first process.
	launcherTID int
	ctx         context.Context
	cancel      context.CancelFunc
	writers     sync.WaitGroup

	// mutex is held while a crash is saved.
	mutex   sync.Mutex
	crashes []savedProcess
	// failure is the last reason why a crash may have no core file.
	failure error
}

// watchOptions make the kernel trace the children of a traced thread.
const watchOptions = unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK | unix.PTRACE_O_TRACECLONE

// watchCrashes must precede the start. innerTID is the launcher thread in the supervisor's PID namespace.
func watchCrashes(t *tracer, directory commandDirectory, innerTID int) *crashWatcher {
	w := &crashWatcher{tracer: t, directory: directory}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	tids, _ := listThreadIDs(t.supervisorPID)
	for _, tid := range slices.Backward(tids) {
		if parseInnerID(readThreadStatus(tid), "NSpid:") == innerTID {
			w.launcherTID = tid
			break
		}
	}
	t.setWatcher(w)
	<-t.submitOperation(func() {
		if err := callPtrace(unix.PTRACE_SEIZE, w.launcherTID, watchOptions); err != nil {
			w.failure = fmt.Errorf("the agent may not trace the command: %w", err)
			t.setWatcher(nil)
		}
	})
	return w
}

func (t *tracer) setWatcher(w *crashWatcher) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watcher = w
}

// readThreadStatus returns nil if the thread has exited.
func readThreadStatus(tid int) []byte {
	status, _ := readKernelFile(threadStatus{pid: tid, tid: tid}.getPath() + "status")
	return status
}

// handleStop runs on the tracer's thread. If the stop is a crash, it returns true, and later calls releaseStops.
func (w *crashWatcher) handleStop(stop traceStop) (isCrash bool) {
	if stop.getEvent() == unix.PTRACE_EVENT_STOP {
		// The launcher thread cannot pass this option on, because its supervisor must outlive the agent.
		_ = unix.PtraceSetOptions(stop.tid, watchOptions|unix.PTRACE_O_EXITKILL)
	}
	signal := stop.status.StopSignal()
	if stop.getEvent() != 0 || !slices.Contains(crashSignals, signal) {
		return false
	}
	status := readThreadStatus(stop.tid)
	if status == nil || hasSignal(status, "SigIgn:", signal) || hasSignal(status, "SigCgt:", signal) {
		return false
	}
	w.writers.Go(func() {
		defer w.tracer.releaseStops()
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if err := w.saveCrashLocked(int(parseField(status, "Tgid:")), stop); err != nil {
			w.failure = err
		}
	})
	return true
}

func (w *crashWatcher) saveCrashLocked(pid int, stop traceStop) error {
	tids, err := listThreadIDs(pid)
	if err != nil {
		return err
	}
	threads := []threadStatus{{pid: pid, tid: stop.tid}}
	for _, tid := range tids[:min(len(tids), limits.NativeThreadCount)] {
		thread := threadStatus{pid: pid, tid: tid}
		if thread.state, err = readThreadState(thread.getPath()); err == nil && thread.state != stateExited && tid != stop.tid {
			threads = append(threads, thread)
		}
	}
	if privateSize, sharedSize := readProcessMemory(threads[0], false); privateSize+sharedSize > limits.CoreFileSize {
		return fmt.Errorf("the process had %d bytes of memory, which exceeds the limit of %d", privateSize+sharedSize, int64(limits.CoreFileSize))
	}
	registers := readRegisters(w.tracer, threads, w.ctx.Done())
	threads = slices.DeleteFunc(threads, func(thread threadStatus) bool { return readThreadStatus(thread.tid) == nil })
	processes, err := captureThreads(threads, registers, &stableState{}, "smaps")
	if err != nil || len(processes) == 0 {
		return err
	}
	process := processes[0]
	// Several threads of a process can crash at once.
	if slices.ContainsFunc(w.crashes, func(crash savedProcess) bool { return crash.image.PID == process.image.PID }) {
		return nil
	}
	process.image.Signal = int(stop.status.StopSignal())
	process.summary = summarizeImage(process.image)
	if err := process.writeCore(w.ctx, w.directory); err != nil {
		return err
	}
	if w.crashes = append(w.crashes, process.savedProcess); len(w.crashes) <= maxCoreCount {
		return nil
	}
	oldest := w.crashes[0]
	w.crashes = w.crashes[1:]
	root, err := os.OpenRoot(string(w.directory))
	if err != nil {
		return err
	}
	defer root.Close()
	return root.Remove(oldest.corePath)
}

// listCrashes returns the newest crashes, and why one may be missing.
func (w *crashWatcher) listCrashes() ([]savedProcess, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.crashes, w.failure
}

// watchedObserver adds intercept.TraceHandler to the observer of a command, which may be nil.
type watchedObserver struct {
	intercept.Handler
	// detachThreads has an effect once.
	detachThreads func()
}

func (o watchedObserver) HandleTraceCall() { o.detachThreads() }

// detachThreads ends the watch before the command's first call of ptrace, because a thread has only one tracer.
func (w *crashWatcher) detachThreads() {
	w.tracer.setWatcher(nil)
	w.tracer.detachThreads()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.failure = errors.New("the command has used ptrace, so the agent has stopped watching it")
}

// close must follow that of the tracer.
func (w *crashWatcher) close() {
	w.cancel()
	w.writers.Wait()
}
