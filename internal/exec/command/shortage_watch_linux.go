package command

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/tracing"
	"allstop/internal/exec/intercept"
)

// shortageWatch implements Process.HandleRefusal. Reading the result of every system call shows each refused write and fork, but is slow.
// A command is therefore spared that while the kernel shows otherwise that nothing was refused:
//
//   - A write to a volume cannot fail. Tracing begins before the first call that writes to any other path.
//   - The limits of inotify can refuse only a command that uses it. Tracing begins before that.
//   - The limits on terminals, keys and pending signals can refuse only a few calls. The result of each of those is read.
//   - ENFILE needs a limit that the host can reach. With such a limit, every command is traced.
//   - shortageCounters proves that no fork was refused. If it cannot, the run is discarded, and the next is traced.
//
// A kill for lack of memory is a SIGKILL after which the kernel's counter of such kills has risen.
type shortageWatch struct {
	tracer   *tracing.Tracer
	counters *shortageCounters
	// threadLimit is the command's own.
	threadLimit int
	// doubtCount is from shortageCounters.beginCommand.
	doubtCount                      uint64
	killCount                       atomic.Int64
	isTracedFromStart, hasHostPaths bool
	writesToDisk, hasUntracedThread atomic.Bool
	// hasListener is set by extendWatch.
	hasListener bool
	// handleRefusal is nil once it has been called, and after close, because it refers to the build.
	handleRefusal atomic.Pointer[func(error)]
	// tracedTIDs holds each live thread that has stopped at a system call.
	tracedTIDs sync.Map

	// The rest is set by extendWatch, and then belongs to the tracer's thread.
	watch           tracing.Watch
	refusals        tracing.RefusalDetector
	liveTIDs        map[int]bool
	peakThreadCount int
	// followedTIDs holds the threads that stop at system calls until the end of their next one.
	followedTIDs map[int]bool
}

func newShortageWatch(t *supervisedTree, handleRefusal func(error), threadLimit int) *shortageWatch {
	s := &shortageWatch{tracer: t.tracer, counters: t.platform.counters, threadLimit: threadLimit, liveTIDs: map[int]bool{}, followedTIDs: map[int]bool{}}
	s.handleRefusal.Store(&handleRefusal)
	s.killCount.Store(s.counters.readKillCount())
	s.writesToDisk.Store(t.volume == nil)
	s.doubtCount, s.isTracedFromStart = s.counters.beginCommand()
	s.isTracedFromStart = s.isTracedFromStart || t.volume == nil || s.counters.hasFileLimit
	s.hasHostPaths = t.volume != nil && (t.overlay == nil || !t.overlay.IsRoot)
	s.refusals.IsOwnThreadLimit = s.isOwnThreadLimit
	return s
}

// extendWatch adds what s needs to the watch and the server of the command.
func (s *shortageWatch) extendWatch(watch *tracing.Watch, config *intercept.Config, hasListener bool) {
	watch.KeepsStoppedProcesses, watch.StopsAtSystemCalls, watch.HandleExit = true, s.isTracedFromStart, s.handleExit
	s.watch = *watch
	if config.ReportsOnlyWrites = config.Handler == nil; config.ReportsOnlyWrites {
		config.Handler, config.WorkingDirectory = absentObserver{}, ""
	}
	s.hasListener, config.HandleQuotaUse, config.HandleRefusableCall = hasListener, s.traceCall, s.traceOneCall
	s.refusals.LauncherTID = watch.LauncherTID
	config.Handler = &hostWriteObserver{Handler: config.Handler, shortages: s, launcherTID: watch.LauncherTID}
}

// extendUnfilteredWatch is extendWatch on a host that grants no listener. No call is reported there, so all are traced.
func (s *shortageWatch) extendUnfilteredWatch(watch *tracing.Watch) {
	s.isTracedFromStart = true
	s.writesToDisk.Store(true)
	s.extendWatch(watch, &intercept.Config{}, false)
}

// traceOneCall is traceCall, but leaves the later calls of tid, and all other threads, untraced.
func (s *shortageWatch) traceOneCall(tid int) (answer error) {
	<-s.tracer.SubmitOperation(func() {
		isTraced := s.refusals.IsInCall(tid) && (s.followedTIDs[tid] || s.watch.StopsAtSystemCalls)
		if isTraced || tid == s.watch.LauncherTID || s.handleRefusal.Load() == nil {
			return
		}
		// A thread that is followed, and has had no stop at this call, is taking a debugger's single step.
		isStepping := s.followedTIDs[tid]
		if s.followedTIDs[tid] = true; s.watch.FollowsSystemCalls == nil {
			s.watch.FollowsSystemCalls = func(tid int) bool { return s.followedTIDs[tid] }
			watch := s.watch
			s.tracer.SetWatch(&watch)
		}
		switch {
		case !s.hasListener:
		case !isStepping && unix.PtraceInterrupt(tid) == nil:
			answer = intercept.ErrRestart
		default:
			// The call is unchecked, like a write of a thread that has another tracer.
			s.recordUntracedThread()
			s.writesToDisk.Store(true)
		}
	})
	return answer
}

// traceCall returns the answer to a reported call of tid whose result must be read.
func (s *shortageWatch) traceCall(tid int) error {
	// Without a listener, the thread is in a ptrace stop, and its call has not begun.
	if s.traceSystemCalls(tid) && s.hasListener {
		return intercept.ErrRestart
	}
	return nil
}

func (s *shortageWatch) reportRefusal(cause error) {
	if handleRefusal := s.handleRefusal.Swap(nil); handleRefusal != nil {
		(*handleRefusal)(cause)
	}
}

// handleStop returns true for the first stop that shows a refusal.
func (s *shortageWatch) handleStop(stop tracing.Stop) (isRefused bool) {
	if stop.TID == s.watch.LauncherTID || s.handleRefusal.Load() == nil {
		return false
	}
	s.liveTIDs[stop.TID] = true
	s.peakThreadCount = max(s.peakThreadCount, len(s.liveTIDs))
	if _, isKnown := s.tracedTIDs.Load(stop.TID); !isKnown && stop.IsSystemCall() && s.watch.StopsAtSystemCalls {
		s.tracedTIDs.Store(stop.TID, nil)
	}
	cause := s.refusals.FindRefusal(stop)
	if cause != nil {
		s.reportRefusal(cause)
	}
	if stop.IsSystemCall() && !s.refusals.IsInCall(stop.TID) {
		delete(s.followedTIDs, stop.TID)
	}
	return cause != nil
}

func (s *shortageWatch) handleExit(tid int, status unix.WaitStatus) {
	delete(s.liveTIDs, tid)
	delete(s.followedTIDs, tid)
	s.refusals.ForgetThread(tid)
	if s.tracedTIDs.Delete(tid); status.Signal() == unix.SIGKILL {
		s.checkKillCount()
	}
}

func (s *shortageWatch) checkKillCount() {
	if count := s.counters.readKillCount(); count > s.killCount.Swap(count) {
		s.reportRefusal(fmt.Errorf("the kernel has killed a process for lack of memory: %w", unix.ENOMEM))
	}
}

// isOwnThreadLimit is true if the command has reached its limit, or has lowered its RLIMIT_NPROC.
func (s *shortageWatch) isOwnThreadLimit(tid int) bool {
	readLimit := func(tid int) uint64 {
		process, _ := procfs.NewProc(tid)
		limits, _ := process.Limits() // A thread that has been killed needs no fork.
		return limits.Processes
	}
	if s.peakThreadCount >= s.threadLimit || readLimit(tid) < readLimit(s.watch.LauncherTID) {
		return true
	}
	threads, _ := kernel.ListDescendantThreads(s.tracer.SupervisorPID) // Zombies count too.
	return len(threads) >= s.threadLimit
}

// traceSystemCalls makes every thread stop at its system calls before it runs user code again. It
// returns true if it has interrupted tid, whose present call would otherwise end without a stop.
func (s *shortageWatch) traceSystemCalls(tid int) (isInterrupted bool) {
	s.writesToDisk.Store(true)
	if _, isTraced := s.tracedTIDs.Load(tid); isTraced {
		return false
	}
	<-s.tracer.SubmitOperation(func() {
		if !s.watch.StopsAtSystemCalls {
			s.watch.StopsAtSystemCalls = true
			watch := s.watch
			s.tracer.SetWatch(&watch)
			for other := range s.liveTIDs {
				s.tracer.InterruptTracedThread(other) // It may have been killed, or have another tracer.
			}
		}
		isInterrupted = unix.PtraceInterrupt(tid) == nil
	})
	return isInterrupted
}

// recordUntracedThread notes that the agent no longer sees the stops of some thread. s may be nil.
func (s *shortageWatch) recordUntracedThread() {
	if s != nil {
		s.hasUntracedThread.Store(true)
	}
}

// checkEnd follows the end of the last process, and returns Exit.HasUncheckedWrites. s may be nil.
func (s *shortageWatch) checkEnd() (hasUncheckedWrites bool) {
	if s == nil {
		return false
	}
	if s.hasUntracedThread.Load() {
		s.checkKillCount()
	}
	if err := checkOvercommitMode(s.counters.overcommitPath); err != nil {
		s.reportRefusal(err)
	}
	if !s.isTracedFromStart && s.counters.mayHaveRefusedFork(s.doubtCount) {
		s.reportRefusal(fmt.Errorf("the node may have refused a fork of the command: %w", unix.EAGAIN))
	}
	return s.hasUntracedThread.Load() && s.writesToDisk.Load()
}

// close follows the end of the command. s may be nil.
func (s *shortageWatch) close() {
	if s != nil {
		s.handleRefusal.Store(nil)
		s.counters.endCommand()
	}
}
