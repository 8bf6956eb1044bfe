package command

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"

	"allstop/internal/limits"
)

// crashRecorder writes the core files of a command's crashes where the kernel would not put them in its directory.
type crashRecorder struct {
	tracer    *tracer
	directory commandDirectory
	ctx       context.Context
	cancel    context.CancelFunc
	writers   sync.WaitGroup

	// mutex is held while a crash is saved.
	mutex   sync.Mutex
	crashes []savedProcess
	// failure is the last reason why a crash may have no core file.
	failure error
}

func newCrashRecorder(t *tracer, directory commandDirectory) *crashRecorder {
	r := &crashRecorder{tracer: t, directory: directory}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	return r
}

// handleSignal runs on the tracer's thread. If the signal is a crash, it returns true, and later calls releaseStops.
func (r *crashRecorder) handleSignal(stop traceStop) (isCrash bool) {
	signal := stop.status.StopSignal()
	if !slices.Contains(crashSignals, signal) {
		return false
	}
	status := readThreadStatus(stop.tid)
	if status == nil || hasSignal(status, "SigIgn:", signal) || hasSignal(status, "SigCgt:", signal) {
		return false
	}
	r.writers.Go(func() {
		defer r.tracer.releaseStops()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if err := r.saveCrashLocked(int(parseField(status, "Tgid:")), stop); err != nil {
			r.failure = err
		}
	})
	return true
}

func (r *crashRecorder) saveCrashLocked(pid int, stop traceStop) error {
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
	registers := readRegisters(r.tracer, threads, r.ctx.Done())
	threads = slices.DeleteFunc(threads, func(thread threadStatus) bool { return readThreadStatus(thread.tid) == nil })
	processes, err := captureThreads(threads, registers, &stableState{}, "smaps")
	if err != nil || len(processes) == 0 {
		return err
	}
	process := processes[0]
	// Several threads of a process can crash at once.
	if slices.ContainsFunc(r.crashes, func(crash savedProcess) bool { return crash.image.PID == process.image.PID }) {
		return nil
	}
	process.image.Signal = int(stop.status.StopSignal())
	process.summary = summarizeImage(process.image)
	if err := process.writeCore(r.ctx, r.directory); err != nil {
		return err
	}
	if r.crashes = append(r.crashes, process.savedProcess); len(r.crashes) <= maxCoreCount {
		return nil
	}
	oldest := r.crashes[0]
	r.crashes = r.crashes[1:]
	root, err := os.OpenRoot(string(r.directory))
	if err != nil {
		return err
	}
	defer root.Close()
	return root.Remove(oldest.corePath)
}

// listCrashes returns the newest crashes, and why one may be missing.
func (r *crashRecorder) listCrashes() ([]savedProcess, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.crashes, r.failure
}

// recordFailure does nothing if r is nil.
func (r *crashRecorder) recordFailure(err error) {
	if r != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.failure = err
	}
}

// close must follow that of the tracer.
func (r *crashRecorder) close() {
	r.cancel()
	r.writers.Wait()
}
