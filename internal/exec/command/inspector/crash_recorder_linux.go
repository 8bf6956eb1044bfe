package inspector

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/exec/backtrace"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
	"allstop/internal/exec/command/tracing"
)

// CrashConfig connects a CrashRecorder to its command.
type CrashConfig struct {
	Tracer *tracing.Tracer
	// GetDirectory returns the directory below which core files are written. It is called at the first crash.
	GetDirectory func() (string, error)
	// HandleHit may be nil. It gets each crash that the command has not expected, which stays alive until it returns. ctx ends with the command.
	HandleHit func(ctx context.Context, hit *pb.Hit)
	// LocateSites runs backtrace.Locator.LocateSites in an unwinder. It returns nil after a failure.
	LocateSites func(ctx context.Context, file *os.File, queries []backtrace.SiteQuery) []backtrace.SiteList
}

// CrashRecorder shows debuggers each process of a command that a signal or a sanitizer is about to end, and then writes its core file.
// All stops of the tracer are held meanwhile. journal/first-failure.md has the design.
type CrashRecorder struct {
	config  CrashConfig
	ctx     context.Context
	cancel  context.CancelFunc
	writers sync.WaitGroup
	// isExamined has the pids that have crashed or exited. crashedChildren has the signal of the last child of a pid that has
	// crashed. Only the tracer's thread uses them.
	isExamined      map[int]bool
	crashedChildren map[int]unix.Signal
	// explainsExit has the pids for which NewReportHit has returned a hit. If it is true, their exit needs none.
	explainsExit map[int]bool
	// shown is nil unless a call of HandleHit is in progress.
	shown atomic.Pointer[crash]
	// mayHaveCrashed is the result of MayHaveCrashed.
	mayHaveCrashed atomic.Bool

	// mutex is held while a crash is shown or saved.
	mutex sync.Mutex
	// crashes has the newest ones. expectedCrashes has the first of those in forks, which may be hundreds of death tests.
	crashes, expectedCrashes []SavedProcess
	// failure is the last reason why a crash may have no core file.
	failure error
}

// crash is a process that is about to end.
type crash struct {
	pid, parentPID, tid int
	// signal is 0 for an exit. exitCode is as a shell reports it.
	signal   unix.Signal
	exitCode int
	// isForwarded is set if the process raises the signal of its child, as timeout does.
	isForwarded bool
	// isShown is set if debuggers have stopped at the report that causes the exit.
	isShown bool
}

// identifyProcess takes the status file of c.tid, and returns c.pid.
func (c *crash) identifyProcess(status []byte) int {
	c.pid, c.parentPID = int(kernel.ParseField(status, "Tgid:")), int(kernel.ParseField(status, "PPid:"))
	return c.pid
}

// isExpected reports whether the parent of c has started its own program, as GoogleTest does for a death test, and so judges the result itself.
func (r *CrashRecorder) isExpected(c *crash) bool {
	return c.parentPID != r.config.Tracer.SupervisorPID && runSameProgram(c.tid, c.parentPID)
}

// NewCrashRecorder returns a recorder that the caller must close.
func NewCrashRecorder(config CrashConfig) *CrashRecorder {
	r := &CrashRecorder{config: config, isExamined: map[int]bool{}, crashedChildren: map[int]unix.Signal{}, explainsExit: map[int]bool{}}
	r.config.GetDirectory = sync.OnceValues(config.GetDirectory)
	r.ctx, r.cancel = context.WithCancel(context.Background())
	return r
}

// HandleSignal must run on the tracer's thread. If the signal of stop will dump core, it returns
// true, handles the crash in the background, and then calls Tracer.ReleaseStops. r may be nil.
func (r *CrashRecorder) HandleSignal(stop tracing.Stop) (isHeld bool) {
	signal := stop.Status.StopSignal()
	if r == nil || !IsCrashSignal(signal) {
		return false
	}
	r.mayHaveCrashed.Store(true)
	status := kernel.ReadThreadStatus(stop.TID)
	return status != nil && r.config.Tracer.HasDefaultAction(stop, status) &&
		r.beginCrash(&crash{tid: stop.TID, signal: signal, exitCode: supervisor.SignalExitBase + int(signal)}, status)
}

// HandleExit is HandleSignal for the stop of a thread at its exit, which a sanitizer may have caused.
func (r *CrashRecorder) HandleExit(stop tracing.Stop) (isHeld bool) {
	if r == nil {
		return false
	}
	message, err := unix.PtraceGetEventMsg(stop.TID)
	exit := unix.WaitStatus(message)
	// The SIGSYS with which a seccomp filter kills a process causes no stop for HandleSignal.
	if exit.Signaled() && IsCrashSignal(exit.Signal()) {
		r.mayHaveCrashed.Store(true)
	}
	if err != nil || !exit.Exited() || exit.ExitStatus() == 0 {
		return false
	}
	// Another thread of the process can get here before the one that has called exit_group.
	_, _, isForeignCode := findExitingCode(kernel.ThreadStatus{PID: stop.TID, TID: stop.TID})
	return (isForeignCode || HasShadowMemory(stop.TID)) && r.beginCrash(&crash{tid: stop.TID, exitCode: exit.ExitStatus()}, kernel.ReadThreadStatus(stop.TID))
}

// beginCrash completes c from status, which is that of its thread.
func (r *CrashRecorder) beginCrash(c *crash, status []byte) (isHeld bool) {
	// Several threads of a process can crash at once.
	if r.isExamined[c.identifyProcess(status)] || r.ctx.Err() != nil {
		return false
	}
	r.isExamined[c.pid], c.isForwarded = true, c.signal != 0 && r.crashedChildren[c.pid] == c.signal
	isExpected := r.isExpected(c)
	c.isShown = c.signal == 0 && r.explainsExit[c.pid]
	if !isExpected {
		r.crashedChildren[c.parentPID] = c.signal
	}
	r.writers.Go(func() {
		defer r.config.Tracer.ReleaseStops()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if isExpected && len(r.expectedCrashes) == MaxCoreCount {
			return
		}
		if err := r.handleCrashLocked(c, isExpected); err != nil {
			r.failure = err
		}
	})
	return true
}

func runSameProgram(tid, otherTID int) bool {
	program, err := os.Stat(fmt.Sprintf("/proc/%d/exe", tid))
	otherProgram, otherErr := os.Stat(fmt.Sprintf("/proc/%d/exe", otherTID))
	return err == nil && otherErr == nil && os.SameFile(program, otherProgram)
}

// stopThreads returns the threads of the process of c, which begin with c.tid, and their registers.
func (r *CrashRecorder) stopThreads(c *crash) (threads []kernel.ThreadStatus, registers map[int]backtrace.Thread, err error) {
	tids, err := kernel.ListThreadIDs(c.pid)
	if err != nil {
		return nil, nil, err
	}
	threads = []kernel.ThreadStatus{{PID: c.pid, TID: c.tid}}
	for _, tid := range tids[:min(len(tids), limits.NativeThreadCount)] {
		thread := kernel.ThreadStatus{PID: c.pid, TID: tid}
		if thread.State, err = kernel.ReadThreadState(thread.GetPath()); err == nil && thread.State != kernel.StateExited && tid != c.tid {
			threads = append(threads, thread)
		}
	}
	registers = tracing.ReadRegisters(r.config.Tracer, threads, r.ctx.Done())
	return slices.DeleteFunc(threads, func(thread kernel.ThreadStatus) bool { return kernel.ReadThreadStatus(thread.TID) == nil }), registers, nil
}

func (r *CrashRecorder) handleCrashLocked(c *crash, isExpected bool) error {
	threads, registers, err := r.stopThreads(c)
	if err != nil || len(threads) == 0 {
		return err
	}
	if c.signal == 0 {
		index := slices.IndexFunc(threads, r.isSanitizerExit)
		if index < 0 {
			return nil
		}
		threads[0], threads[index], c.tid = threads[index], threads[0], threads[index].TID
	}
	// An inspection during the hit reads the path of the directory.
	directory, directoryErr := r.config.GetDirectory()
	if r.config.HandleHit != nil && !isExpected && !c.isForwarded && !c.isShown {
		r.shown.Store(c)
		r.config.HandleHit(r.ctx, c.newHit(c.describeEnd()))
		r.shown.Store(nil)
	}
	if err := cmp.Or(r.ctx.Err(), directoryErr); err != nil {
		return err
	}
	if privateSize, sharedSize := kernel.ReadProcessMemory(threads[0], false); privateSize+sharedSize > limits.CoreFileSize {
		return fmt.Errorf("the process had %d bytes of memory, which exceeds the limit of %d", privateSize+sharedSize, int64(limits.CoreFileSize))
	}
	processes, err := CaptureThreads(threads, registers, func(time.Duration) time.Duration { return 0 }, "smaps")
	if err != nil {
		return err
	}
	process := processes[0]
	process.Summary = SummarizeImage(process.Image)
	c.markProcess(process)
	if err := process.WriteCore(r.ctx, directory); err != nil {
		return err
	}
	if isExpected {
		r.expectedCrashes = append(r.expectedCrashes, process.SavedProcess)
		return nil
	}
	return r.addCrashLocked(process, c.isForwarded, directory)
}

func (c *crash) markProcess(process *CapturedProcess) {
	process.Image.Signal, process.Summary.Signal = int(c.signal), cmp.Or(unix.SignalName(c.signal), sanitizerReport)
}

func (c *crash) describeEnd() string {
	cause := "has printed a " + sanitizerReport
	if c.signal != 0 {
		cause = fmt.Sprintf("has received %s (%v)", unix.SignalName(c.signal), c.signal)
	}
	return fmt.Sprintf("%s, and is about to end with exit code %d", cause, c.exitCode)
}

// identifyCause returns pb.NativeCrash.Cause for a process with the name program. Its first line has that name.
// If that is only the name of the executable, and not of a script, a second line has the content instead.
func (c *crash) identifyCause(program string) string {
	// The start of a file has its build id, and the sizes of its segments.
	const hashedSize = 64 << 10
	cause, link := fmt.Sprint(strings.ReplaceAll(program, "\n", " "), " ", int(c.signal)), fmt.Sprintf("/proc/%d/exe", c.tid)
	target, _ := os.Readlink(link) // Opening it then fails too.
	file, err := os.Open(link)
	if err != nil {
		return cause
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, io.LimitReader(file, hashedSize)); err != nil || !strings.HasPrefix(path.Base(target), program) {
		return cause
	}
	return fmt.Sprintf("%s\n%x %d", cause, hash.Sum(nil), int(c.signal))
}

// newHit takes the predicate of a sentence about the process.
func (c *crash) newHit(event string) *pb.Hit {
	status := kernel.ReadThreadStatus(c.tid)
	name, _ := kernel.ReadFile(fmt.Sprintf("/proc/%d/comm", c.pid)) // The process may have been killed.
	program := strings.ToValidUTF8(strings.TrimSuffix(string(name), "\n"), "\uFFFD")
	return &pb.Hit{
		Reason: pb.HitReason_HIT_REASON_FAILURE, Text: fmt.Sprintf("process %d (%s) %s", kernel.ParseInnerID(status, "NStgid:"), program, event),
		Native: &pb.NativeHit{
			Tid:   uint32(kernel.ParseInnerID(status, "NSpid:")),
			Crash: &pb.NativeCrash{Cause: c.identifyCause(program), ExitCode: int32(c.exitCode), IsSignal: c.signal != 0},
		},
	}
}

// MarkShownCrash gives the live process at which a debugger has stopped its cause, and makes the crashed thread its first. r may be nil.
func (r *CrashRecorder) MarkShownCrash(processes []*CapturedProcess) {
	if r == nil {
		return
	}
	for _, process := range processes {
		c := r.shown.Load()
		if index := slices.IndexFunc(process.Threads, func(thread kernel.ThreadStatus) bool { return c != nil && thread.TID == c.tid }); index >= 0 {
			c.markProcess(process)
			process.Threads[0], process.Threads[index] = process.Threads[index], process.Threads[0]
			process.Image.Threads[0], process.Image.Threads[index] = process.Image.Threads[index], process.Image.Threads[0]
		}
	}
}

func (r *CrashRecorder) addCrashLocked(process *CapturedProcess, isForwarded bool, directory string) error {
	r.crashes = append(r.crashes, process.SavedProcess)
	if count := len(r.crashes); isForwarded && count > 1 {
		// A parent precedes its child.
		r.crashes[count-2].Summary.ParentPid = process.Summary.Pid
		r.crashes[count-2], r.crashes[count-1] = r.crashes[count-1], r.crashes[count-2]
	}
	if len(r.crashes) <= MaxCoreCount {
		return nil
	}
	oldest := r.crashes[0]
	r.crashes = r.crashes[1:]
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return root.Remove(oldest.CorePath)
}

// ListCrashes returns the newest crashes, or without any the expected ones, and the last error that may have kept a crash from being saved.
func (r *CrashRecorder) ListCrashes() ([]SavedProcess, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.crashes) == 0 {
		return r.expectedCrashes, r.failure
	}
	return r.crashes, r.failure
}

// RecordFailure does nothing if r is nil. It does not wait for a crash that is being shown.
func (r *CrashRecorder) RecordFailure(err error) {
	if r == nil {
		return
	}
	if r.mayHaveCrashed.Store(true); r.mutex.TryLock() {
		defer r.mutex.Unlock()
		r.failure = err
	}
}

// MayHaveCrashed is false if all processes have been watched, and none has received a signal that dumps core.
func (r *CrashRecorder) MayHaveCrashed() bool { return r.mayHaveCrashed.Load() }

// AbandonCrashes must accompany a kill, since SIGKILL does not end a process that is held at its exit. r may be nil.
func (r *CrashRecorder) AbandonCrashes() {
	if r != nil {
		r.cancel()
	}
}

// Close must follow Tracer.Close.
func (r *CrashRecorder) Close() {
	r.cancel()
	r.writers.Wait()
	// A failed command outlives its build, to which the handler refers.
	r.config.HandleHit = nil
}

// The stack of a crashed process comes from a core file that the kernel or a CrashRecorder has written.

// MaxCoreCount bounds the core files of one command that are shown. The newest are chosen.
const MaxCoreCount = 8

// IsCrashSignal reports whether the default action of signal writes a core file.
func IsCrashSignal(signal unix.Signal) bool {
	return slices.Contains([]unix.Signal{unix.SIGQUIT, unix.SIGILL, unix.SIGTRAP, unix.SIGABRT, unix.SIGBUS, unix.SIGFPE, unix.SIGSEGV, unix.SIGXCPU, unix.SIGXFSZ, unix.SIGSYS}, signal)
}
