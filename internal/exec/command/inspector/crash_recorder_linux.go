package inspector

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/base/limits"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/tracing"
)

// CrashRecorder writes the core files of a command's crashed processes, on hosts where
// the kernel would not write them into the command's directory.
type CrashRecorder struct {
	tracer    *tracing.Tracer
	directory string
	ctx       context.Context
	cancel    context.CancelFunc
	writers   sync.WaitGroup

	// mutex is held while a crash is saved.
	mutex   sync.Mutex
	crashes []SavedProcess
	// failure is the last reason why a crash may have no core file.
	failure error
}

// NewCrashRecorder returns a recorder that writes below directory. The caller must close it.
func NewCrashRecorder(t *tracing.Tracer, directory string) *CrashRecorder {
	r := &CrashRecorder{tracer: t, directory: directory}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	return r
}

// HandleSignal must run on the tracer's thread. If the signal of stop will dump core, it returns
// true, saves the process in the background, and then calls Tracer.ReleaseStops.
func (r *CrashRecorder) HandleSignal(stop tracing.Stop) (isCrash bool) {
	signal := stop.Status.StopSignal()
	if !IsCrashSignal(signal) {
		return false
	}
	status := kernel.ReadThreadStatus(stop.TID)
	if status == nil || kernel.HasSignal(status, "SigIgn:", signal) || kernel.HasSignal(status, "SigCgt:", signal) {
		return false
	}
	r.writers.Go(func() {
		defer r.tracer.ReleaseStops()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if err := r.saveCrashLocked(int(kernel.ParseField(status, "Tgid:")), stop); err != nil {
			r.failure = err
		}
	})
	return true
}

func (r *CrashRecorder) saveCrashLocked(pid int, stop tracing.Stop) error {
	tids, err := kernel.ListThreadIDs(pid)
	if err != nil {
		return err
	}
	threads := []kernel.ThreadStatus{{PID: pid, TID: stop.TID}}
	for _, tid := range tids[:min(len(tids), limits.NativeThreadCount)] {
		thread := kernel.ThreadStatus{PID: pid, TID: tid}
		if thread.State, err = kernel.ReadThreadState(thread.GetPath()); err == nil && thread.State != kernel.StateExited && tid != stop.TID {
			threads = append(threads, thread)
		}
	}
	if privateSize, sharedSize := kernel.ReadProcessMemory(threads[0], false); privateSize+sharedSize > limits.CoreFileSize {
		return fmt.Errorf("the process had %d bytes of memory, which exceeds the limit of %d", privateSize+sharedSize, int64(limits.CoreFileSize))
	}
	registers := tracing.ReadRegisters(r.tracer, threads, r.ctx.Done())
	threads = slices.DeleteFunc(threads, func(thread kernel.ThreadStatus) bool { return kernel.ReadThreadStatus(thread.TID) == nil })
	processes, err := CaptureThreads(threads, registers, func(time.Duration) time.Duration { return 0 }, "smaps")
	if err != nil || len(processes) == 0 {
		return err
	}
	process := processes[0]
	// Several threads of a process can crash at once.
	if slices.ContainsFunc(r.crashes, func(crash SavedProcess) bool { return crash.Image.PID == process.Image.PID }) {
		return nil
	}
	process.Image.Signal = int(stop.Status.StopSignal())
	process.Summary = SummarizeImage(process.Image)
	if err := process.WriteCore(r.ctx, r.directory); err != nil {
		return err
	}
	if r.crashes = append(r.crashes, process.SavedProcess); len(r.crashes) <= MaxCoreCount {
		return nil
	}
	oldest := r.crashes[0]
	r.crashes = r.crashes[1:]
	root, err := os.OpenRoot(r.directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return root.Remove(oldest.CorePath)
}

// ListCrashes returns the newest crashes, and the last error that may have kept a crash from being saved.
func (r *CrashRecorder) ListCrashes() ([]SavedProcess, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.crashes, r.failure
}

// RecordFailure does nothing if r is nil.
func (r *CrashRecorder) RecordFailure(err error) {
	if r != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.failure = err
	}
}

// Close must follow Tracer.Close.
func (r *CrashRecorder) Close() {
	r.cancel()
	r.writers.Wait()
}

// The stack of a crashed process comes from a core file that the kernel or a CrashRecorder has written.

// MaxCoreCount bounds the core files of one command that are shown. The newest are chosen.
const MaxCoreCount = 8

// IsCrashSignal reports whether the default action of signal writes a core file.
func IsCrashSignal(signal unix.Signal) bool {
	return slices.Contains([]unix.Signal{unix.SIGQUIT, unix.SIGILL, unix.SIGTRAP, unix.SIGABRT, unix.SIGBUS, unix.SIGFPE, unix.SIGSEGV, unix.SIGXCPU, unix.SIGXFSZ, unix.SIGSYS}, signal)
}
