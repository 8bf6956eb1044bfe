package supervisor

import (
	"errors"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

const (
	// SignalExitBase is added to a signal number to form an exit code, as shells do.
	SignalExitBase = 128
	// killTimeout is how long a killed process may stay in uninterruptible sleep before its command ends without it.
	killTimeout = time.Second
)

// job is one command, as its supervisor sees it.
type job struct {
	*helper
	request *PrepareRequest
	// streams are stdout and stderr, followed by stdin unless that is the null device.
	streams []*os.File
	// outputReaders is nil unless request.AwaitsOutputEnd is set. They are never read.
	outputReaders []*os.File
	// preparation is the reply to the PrepareRequest, and replyFiles are the descriptors that are sent with it.
	preparation Reply
	replyFiles  []*os.File
	// volume is nil, or the mount that has arrived with request. detachedVolume is the one that is returned for it.
	volume, detachedVolume *os.File
	// started and killed close at the agent's request, and done after the last reply.
	started, killed, done chan struct{}
	// isTraced is Request.IsTraced once started has closed.
	isTraced bool
	// finished delivers the exit of the first process, after awaitOutputEnd has
	// returned, or the error that kept that process from starting.
	finished chan Reply
	// firstPID is 0 until the first process has executed its program.
	firstPID atomic.Int64
	// groupLeaderPID is as in Reply.
	groupLeaderPID atomic.Int64
	// isFirstReaped is set once another process may get firstPID.
	isFirstReaped atomic.Bool
	// awaitsDescendants is as in the last SignalRequest.
	awaitsDescendants atomic.Bool
	// hasKernelThreadLimit is set once the kernel refuses forks just above the command's limit.
	hasKernelThreadLimit atomic.Bool
	memory               memoryMonitor
}

func (h *helper) beginJob(request *PrepareRequest, streams []*os.File) *job {
	j := &job{
		helper: h, request: request, streams: streams, memory: memoryMonitor{limit: request.MemoryLimit, isIsolated: h.IsIsolated},
		started: make(chan struct{}), killed: make(chan struct{}), done: make(chan struct{}),
		finished: make(chan Reply, 1),
	}
	if j.memory.volumeMargin = math.MaxInt64; request.VolumePath != "" {
		j.volume, streams = streams[len(streams)-1], streams[:len(streams)-1]
		j.streams = streams
	}
	if request.AwaitsOutputEnd {
		readerEnd := len(streams)
		if request.HasStdin {
			readerEnd--
		}
		j.streams, j.outputReaders = slices.Concat(streams[:2], streams[readerEnd:]), streams[2:readerEnd]
	}
	go j.superviseCommand()
	return j
}

func (j *job) superviseCommand() {
	defer close(j.done)
	defer j.memory.close()
	defer j.volume.Close()
	defer kernel.CloseFiles(j.outputReaders)
	defer kernel.CloseFiles(j.streams)
	launcher := j.launcher
	var reply Reply
	defer func() {
		// If the launcher thread exited, the surviving processes would move to another parent thread,
		// and the agent's listing of each thread's children could miss them.
		if !reply.HasSurvivors && !j.IsInPlace {
			launcher.Close()
			j.startLauncher()
		}
	}()
	if !j.IsInPlace && !j.prepareSandbox() {
		return
	}
	select {
	case <-j.started:
	case <-j.killed:
		// The agent expects a reply only if it has requested the start. That request precedes the kill, so j.started is closed by now.
		select {
		case <-j.started:
			j.sendReply(Reply{HasEnded: true, Exit: Exit{Code: KilledExitCode, IsKilledOnRequest: true}})
		default:
		}
		return
	}
	var pid int
	launched := launcher.SubmitOperation(func() (err error) {
		pid, err = j.startProcess()
		return err
	})
	go func() {
		if err := <-launched; err != nil {
			failure := newErrorReply(err)
			failure.Exit.Code = getShellExitCode(err)
			j.finished <- failure
			return
		}
		j.firstPID.Store(int64(pid))
		j.sendReply(Reply{PID: pid, GroupLeaderPID: int(j.groupLeaderPID.Load())})
		kernel.CloseFiles(j.streams)
		exit := reapUntilExit(pid)
		j.isFirstReaped.Store(true)
		if !j.request.isBazelAction() {
			j.awaitOutputEnd()
		}
		j.awaitDescendants()
		j.finished <- Reply{Exit: exit}
	}()
	if j.IsInPlace {
		reply = j.awaitInPlaceEnd()
	} else {
		reply = j.awaitEnd()
	}
	reply.HasEnded = true
	reply.IsUnusable = reply.HasSurvivors || reply.HasDaemons || j.request.leavesSession() || j.limits.applyLimits() != nil
	if j.IsInPlace && j.preparation.NeedsWatcher && !reply.IsUnusable && reply.Error == "" {
		// A thread cannot remove its filter.
		launcher.Close()
		j.startLauncher()
		reply.LauncherTID = j.launcher.TID
	}
	j.sendReply(reply)
}

// prepareSandbox builds the command's sandbox, and sends the reply to the PrepareRequest.
func (j *job) prepareSandbox() (isPrepared bool) {
	err := <-j.launcherReady
	j.preparation.LauncherTID = j.launcher.TID
	if err == nil && j.IsIsolated {
		err = <-j.launcher.SubmitOperation(j.mountView)
	}
	if err == nil && (j.request.IsObserved || j.request.IsWatched || j.preparation.NeedsCrashRecorder) {
		err = <-j.launcher.SubmitOperation(j.installFilter)
	}
	if err != nil {
		failure := newErrorReply(err)
		failure.IsUnobservable = j.preparation.IsUnobservable
		j.sendPreparationReply(failure)
		return false
	}
	j.sendPreparationReply(j.preparation, j.replyFiles...)
	kernel.CloseFiles(j.replyFiles)
	return true
}

// awaitOutputEnd returns once the pipes of j.outputReaders have no writer, or those files are closed.
func (j *job) awaitOutputEnd() {
	for _, reader := range j.outputReaders {
		// Both calls fail only if the file is closed.
		connection, err := reader.SyscallConn()
		if err != nil {
			continue
		}
		_ = connection.Read(func(descriptor uintptr) bool {
			events := []unix.PollFd{{Fd: int32(descriptor)}}
			for {
				if _, err := unix.Poll(events, 0); !errors.Is(err, unix.EINTR) {
					return events[0].Revents&unix.POLLHUP != 0
				}
			}
		})
	}
}

func (j *job) mountView() error {
	if j.volume != nil {
		if err := j.attachVolume(); err != nil {
			return err
		}
	}
	if err := mountRoots(j.request, j.Sandbox.mountView); err != nil {
		j.preparation.IsUnobservable = j.request.Overlay != nil
		return err
	}
	j.memory.watchSharedMemory(sharedMemoryPath)
	if j.request.Session != nil {
		return j.completeSessionView()
	}
	j.preparation.NeedsCrashRecorder = true
	return nil
}

// awaitEnd waits until the first process has exited, the agent has killed the command, or the command has
// exceeded a limit. It then kills all descendants, and returns once none can run.
func (j *job) awaitEnd() Reply {
	timer := time.NewTimer(j.memory.getInterval())
	defer timer.Stop()
	threadTimer := time.NewTimer(j.getThreadSampleInterval(0))
	defer threadTimer.Stop()
	for {
		select {
		case reply := <-j.finished:
			reply.Exit.HasLeftProcesses = hasChildren()
			// The first process may have failed because the kernel refused a fork, before a sample has shown the excess.
			if reply.Exit.Code != 0 && j.countThreads() >= j.request.ThreadLimits.Command {
				return j.killForThreadLimit(&reply)
			}
			return j.killDescendants(&reply)
		case <-j.killed:
			reply := j.killDescendants(nil)
			// The first process may have outlived a killed child for long enough to report that failure.
			if reply.Exit.Code != 0 {
				reply.Exit.Code, reply.Exit.IsKilledOnRequest = KilledExitCode, true
			}
			return reply
		case <-timer.C:
			if j.memory.isOverLimit() {
				reply := j.killDescendants(nil)
				// The first process may have outlived a killed child for long enough to report success.
				reply.Exit = Exit{Code: KilledExitCode, IsOutOfMemory: true}
				return reply
			}
			if j.hasOutgrownVolume() {
				reply := j.killDescendants(nil)
				reply.Exit = Exit{Code: KilledExitCode, HasOutgrownVolume: true}
				return reply
			}
			timer.Reset(j.memory.getInterval())
		case <-threadTimer.C:
			count := j.countThreads()
			if count > j.request.ThreadLimits.Command {
				return j.killForThreadLimit(nil)
			}
			threadTimer.Reset(j.getThreadSampleInterval(count))
		}
	}
}

// killDescendants kills until the supervisor has no child, and so, being a subreaper, no
// descendant. It gives up after killTimeout if a descendant cannot be killed. reply is the
// value that j.finished has delivered, or nil if it has not yet.
func (j *job) killDescendants(reply *Reply) Reply {
	// A process outside the command may have been given the pipe.
	kernel.CloseFiles(j.outputReaders)
	for startTime := time.Now(); reply == nil || hasChildren(); {
		if os.Getpid() == 1 {
			// In a PID namespace this reaches all other processes at once, however fast they fork.
			_ = unix.Kill(-1, unix.SIGKILL)
		}
		// The next iteration finds what a failed or outdated listing has missed.
		threads, _ := kernel.ListDescendantThreads(os.Getpid())
		isRefused := !j.IsIsolated && errors.Is(kernel.KillThreads(threads), unix.EPERM)
		// If no process exists yet, the launcher itself is blocked, for example in the search of PATH.
		isBlocked := isRefused || reply == nil && j.firstPID.Load() == 0 ||
			slices.ContainsFunc(threads, func(thread kernel.ThreadStatus) bool { return thread.State == kernel.StateUninterruptible })
		if elapsed := time.Since(startTime); isBlocked && elapsed > killTimeout {
			if reply == nil {
				reply = &Reply{Exit: Exit{Code: KilledExitCode}}
			}
			reply.HasSurvivors = true
			break
		}
		select {
		case first := <-j.finished:
			reply = &first
		case <-time.After(time.Millisecond + time.Since(startTime)/16):
		}
	}
	return *reply
}

// hasChildren reaps the children that have exited, and reports whether any is left.
func hasChildren() bool {
	for {
		if pid, err := unix.Wait4(-1, nil, unix.WNOHANG|unix.WALL, nil); pid <= 0 {
			return !errors.Is(err, unix.ECHILD)
		}
	}
}

// reapUntilExit reaps children, adopted ones included, until firstPID exits. It blocks in wait4, since a wait for SIGCHLD can
// miss the exit of a child whose tracer is killed.
func reapUntilExit(firstPID int) Exit {
	for {
		// The only possible error is EINTR, because firstPID is a child.
		var status unix.WaitStatus
		if pid, _ := unix.Wait4(-1, &status, unix.WALL, nil); pid != firstPID {
			continue
		}
		switch {
		case status.Signaled():
			return Exit{Code: SignalExitBase + int(status.Signal()), Signal: status.Signal()}
		case status.Exited():
			return Exit{Code: status.ExitStatus()}
		}
	}
}
