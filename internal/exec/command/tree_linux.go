package command

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/base/keyvalue"
	"allstop/internal/base/limits"
	"allstop/internal/base/wakeup"
	"allstop/internal/exec/command/inspector"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
	"allstop/internal/exec/command/tracing"
	"allstop/internal/exec/intercept"
)

// supervisedTree implements processTree with a supervisor from the pool.
type supervisedTree struct {
	platform    *linuxPlatform
	directory   supervisor.Directory
	program     string
	overlay     *Overlay
	volume      volume
	test        *intercept.TestSandbox
	identity    *intercept.Identity
	supervisor  *supervisorHandle
	tracer      *tracing.Tracer
	breakpoints treeBreakpoints
	// stopsReleased is the result of tracer.ReleaseStops at the last thaw.
	stopsReleased <-chan struct{}
	// pendingPreparation and pendingStreams accompany the start of an in-place command.
	pendingPreparation *supervisor.PrepareRequest
	pendingStreams     []*os.File
	// processGroupID, firstPID and startTime identify the core files of an in-place command.
	processGroupID, firstPID int
	startTime                time.Time
	testGroup                testGroup
	// shortages is nil unless the command has a Process.HandleRefusal and a watcher.
	shortages *shortageWatch
	// server is nil unless the command has a watcher.
	server *intercept.Server
	// listenerLease is nil unless the command is in place and has a listener.
	listenerLease *listenerLease
	// crashes is nil if the command has no watcher. crashConfig refers to the build until releaseResources.
	crashes     *inspector.CrashRecorder
	crashConfig inspector.CrashConfig
	reports     *reportRequest
	// watchedLauncherTID is 0 unless a watcher has seized the supervisor's thread.
	watchedLauncherTID int
	// stderr is nil if the output is merged. Both are nil if the command uses the caller's streams.
	stdout, stderr  *outputPipe
	awaitsOutputEnd bool
	exit            chan Exit
	// The following are set before startProcess fails or exit delivers.
	isSupervisorBroken, hasSurvivors, hasDaemons, hasNewLauncher bool
	// hasSentKillSignal is set once the agent itself has killed processes, whose exit the supervisor may see before the request to kill them.
	hasSentKillSignal atomic.Bool
}

func (p *linuxPlatform) prepareTree(directory supervisor.Directory, process Process) (processTree, error) {
	tree := &supervisedTree{platform: p, directory: directory, program: process.Argv[0], overlay: process.Overlay, volume: process.volume, test: process.Test, identity: process.Identity, exit: make(chan Exit, 1)}
	tree.configureDebugging(process)
	prepare := tree.prepareSandboxed
	if p.isInPlace {
		prepare = tree.prepareInPlace
	}
	if err := prepare(process); err != nil {
		tree.releaseResources()
		return nil, err
	}
	return tree, nil
}

// openStreams returns the descriptors that accompany request.
func (t *supervisedTree) openStreams(process Process, request *supervisor.PrepareRequest, sizeLimit int) (streams []*os.File, err error) {
	if process.streams != nil {
		return process.streams, nil
	}
	if t.stdout, err = newOutputPipe(sizeLimit); err != nil {
		return nil, err
	}
	t.awaitsOutputEnd = process.MergesOutput
	if request.AwaitsOutputEnd = process.MergesOutput; process.MergesOutput && !process.SplitsOutput {
		return []*os.File{t.stdout.writer, t.stdout.writer, t.stdout.reader}, nil
	}
	if t.stderr, err = newOutputPipe(sizeLimit); err != nil {
		return nil, err
	}
	if streams = []*os.File{t.stdout.writer, t.stderr.writer}; request.AwaitsOutputEnd {
		streams = append(streams, t.stdout.reader, t.stderr.reader)
	}
	return streams, nil
}

func (t *supervisedTree) acquireSupervisor() (err error) {
	if t.supervisor, err = t.platform.acquireSupervisor(); err == nil {
		t.tracer = tracing.NewTracer(t.supervisor.process.Process.Pid, func(tid int) {
			intercept.NewServer(intercept.Config{}).UndoInterruption(tid, func() bool { return true })
		})
	}
	return err
}

// sendPreparation passes request to a supervisor from the pool.
func (t *supervisedTree) sendPreparation(request *supervisor.PrepareRequest, streams []*os.File) (reply supervisor.Reply, err error) {
	if account := t.platform.account; account != nil {
		// Only the owner of a pipe can open it as /dev/stdout.
		for _, stream := range streams {
			if err := stream.Chown(int(account.Uid), int(account.Gid)); err != nil {
				return reply, fmt.Errorf("give the command's pipes to uid %d: %w", account.Uid, err)
			}
		}
	}
	if err := t.acquireSupervisor(); err != nil {
		return reply, err
	}
	if reply, err = t.supervisor.exchangePreparation(request, t.volume, streams); err != nil {
		if t.isSupervisorBroken = true; reply.IsUnobservable {
			err = fmt.Errorf("%w: %w", intercept.ErrUnavailable, err)
		}
		return reply, fmt.Errorf("prepare %q: %w", t.program, err)
	}
	return reply, nil
}

func (t *supervisedTree) prepareSandboxed(process Process) error {
	if !t.platform.isIsolated() && (process.Overlay != nil || process.Observer != nil) {
		return fmt.Errorf("%w: it has no namespaces", intercept.ErrUnavailable)
	}
	if err := normalizeDirectory(t.directory, t.platform.account); err != nil {
		return fmt.Errorf("set the modes and times of the command's files: %w", err)
	}
	view := t.directory.GetView(t.platform.isIsolated())
	request := &supervisor.PrepareRequest{
		Argv: process.Argv, Env: view.BuildEnvironment(process.Env), Directory: t.directory, WorkPath: process.WorkPath,
		Account: t.platform.account, MemoryLimit: cmp.Or(process.MemoryLimit, math.MaxInt64), Session: process.session,
		Priority: process.priority, ProcessIDSeed: process.ProcessIDSeed, StackLimit: process.StackLimit, HostName: process.HostName,
		OpenFileLimit: process.OpenFileLimit, OpenFileHardLimit: process.OpenFileHardLimit, Convention: process.Convention,
		Overlay: process.Overlay, IsObserved: process.Observer != nil, ThreadLimits: t.platform.computeThreadLimits(process.slotCount),
		CorePattern: kernel.ReadCorePattern(), Test: process.Test, Identity: process.Identity, IsWatched: process.HandleRefusal != nil,
	}
	if process.Test != nil {
		if request.Env = view.BuildEnvironment(process.TestEnv); !keyvalue.HasKey(process.TestEnv, "TMPDIR") {
			request.Env = keyvalue.RemoveKeys(request.Env, "TMPDIR")
		}
	} else if process.Convention == ConventionBazel {
		request.Env = append([]string{}, process.Env...)
	}
	if !filepath.IsAbs(request.WorkPath) {
		request.WorkPath = filepath.Join(view.WorkPath, request.WorkPath)
	}
	streams, err := t.openStreams(process, request, limits.CommandOutputSize)
	if err != nil {
		return err
	}
	reply, err := t.sendPreparation(request, streams)
	if err != nil {
		return err
	}
	if process.HandleRefusal != nil {
		t.shortages = newShortageWatch(t, process.HandleRefusal, request.ThreadLimits.Command)
	}
	if t.breakpoints.launcherTID = reply.LauncherTID; reply.NeedsWatcher {
		reply.NeedsCrashRecorder = process.session == nil
		return t.startWatcher(reply, request.WorkPath, process.Observer)
	} else if process.session == nil {
		t.startLocalWatcher(t.supervisor.findThread(reply.LauncherTID), process)
	}
	return nil
}

func (t *supervisedTree) startProcess(killed <-chan struct{}, freezeRequested wakeup.Signal) error {
	t.followLauncher()
	// If the supervisor is gone, receiveReplies notices.
	_ = t.supervisor.socket.SendMessage(supervisor.Request{Prepare: t.pendingPreparation, Start: true, IsTraced: t.watchedLauncherTID != 0}, t.pendingStreams...)
	if t.awaitsOutputEnd {
		// The supervisor waits until the pipes have no writer.
		if t.stdout.writer.Close(); t.stderr != nil {
			t.stderr.writer.Close()
		}
	}
	started := make(chan error, 1)
	go t.receiveReplies(started)
	select {
	case err := <-started:
		return err
	case <-freezeRequested:
		freezeRequested.NotifyReceiver() // The caller freezes the command once it has started.
		t.boostStart(func() bool { return len(started) > 0 || wakeup.IsClosed(killed) })
	case <-killed:
	}
	select {
	case err := <-started:
		return err
	case <-killed:
		t.killProcesses()
		return <-started
	}
}

// boostStart raises the supervisor and its descendants to the agent's priority until isDone
// returns true, because a freeze waits for the fork and the exec. The program briefly keeps
// that priority, so kernel.BoostNice would let it starve the agent.
func (t *supervisedTree) boostStart(isDone func() bool) {
	defer kernel.BoostGoroutine()()
	defer kernel.BoostThread(t.tracer.GetThreadID())()
	pid := t.supervisor.process.Process.Pid
	boost := kernel.PriorityBoost{Nice: kernel.ReadNice(pid)}
	defer boost.RestorePriorities(pid, t.platform.isInPlace)
	for startTime := time.Now(); !isDone(); kernel.SleepBetweenPolls(time.Since(startTime)) {
		// The next iteration finds what a failed listing has missed.
		tids, _ := kernel.ListThreadIDs(pid)
		threads, _ := kernel.ListDescendantThreads(pid)
		for _, thread := range threads {
			tids = append(tids, thread.TID)
		}
		boost.RaisePriorities(tids)
	}
}

// receiveReplies delivers the outcome of the start to started, and unless that is an error, the exit to t.exit.
func (t *supervisedTree) receiveReplies(started chan<- error) {
	var reply supervisor.Reply
	if err := t.supervisor.socket.ReceiveMessage(&reply); err != nil {
		t.isSupervisorBroken = true
		started <- fmt.Errorf("start %q: %w: %w", t.program, ErrSupervisorLost, err)
		return
	}
	if reply.Error != "" {
		t.isSupervisorBroken = reply.IsUnusable
		err := fmt.Errorf("start %q: %w", t.program, reply.GetError())
		if reply.Exit.Code != 0 {
			err = ProgramError{err, reply.Exit.Code}
		}
		started <- err
		return
	}
	t.processGroupID, t.firstPID = cmp.Or(t.processGroupID, reply.GroupLeaderPID, reply.PID), reply.PID
	t.testGroup.handleStart()
	started <- nil
	if leaderPID := reply.GroupLeaderPID; !reply.HasEnded && t.supervisor.socket.ReceiveMessage(&reply) != nil {
		// A PID namespace ends with its init. Without one, only the process group and the cgroup identify the tree.
		if !t.platform.isIsolated() {
			_ = unix.Kill(-cmp.Or(leaderPID, t.firstPID), unix.SIGKILL)
			_ = unix.Kill(-t.firstPID, unix.SIGKILL)
		}
		reply = supervisor.Reply{Exit: Exit{Code: KilledExitCode, IsSupervisorLost: true}, IsUnusable: true, Notice: "its supervisor process ended"}
	}
	if reply.Notice != "" {
		cmp.Or(t.stderr, t.stdout).appendNotice("the command was killed, because " + reply.Notice)
	}
	t.isSupervisorBroken, t.hasSurvivors, t.hasDaemons = reply.IsUnusable, reply.HasSurvivors, reply.HasDaemons
	if t.hasNewLauncher = reply.LauncherTID != 0; t.hasNewLauncher {
		t.supervisor.inPlaceLauncherTID = reply.LauncherTID
	}
	if reply.HasSurvivors {
		reply.Exit.Survivors = t.describeSurvivors()
		cmp.Or(t.stderr, t.stdout).appendNotice(reply.Exit.Survivors)
		slog.Warn("a killed command has not exited", "program", t.program, "reason", reply.Exit.Survivors)
	}
	reply.Exit.HasLeftProcesses = (reply.Exit.HasLeftProcesses || reply.HasDaemons) && reply.Exit.Signal == 0
	reply.Exit.IsOutputTruncated = t.stdout.isTruncated() || t.stderr.isTruncated()
	if reply.Exit.Code == KilledExitCode && t.hasSentKillSignal.Load() {
		reply.Exit.IsKilledOnRequest = true
	}
	reply.Exit.HasUncheckedWrites = t.shortages.checkEnd()
	reply.Exit.MayHaveShortTransfer = t.tracer.MayHaveShortenedTransfer()
	t.exit <- reply.Exit
}

// describeSurvivors names the processes by their pids on the node.
func (t *supervisedTree) describeSurvivors() string {
	pids := []int{t.supervisor.process.Process.Pid}
	threads, _ := kernel.ListDescendantThreads(pids[0])
	if len(threads) == 0 {
		// The launcher thread may be exiting, and one listing can miss the children that move to another parent thread.
		threads, _ = kernel.ListDescendantThreads(pids[0])
	}
	if threads = slices.DeleteFunc(threads, func(thread kernel.ThreadStatus) bool { return thread.State == kernel.StateExited }); len(threads) > 0 {
		pids = nil
	}
	for _, thread := range threads {
		pids = append(pids, thread.PID)
	}
	return fmt.Sprintf("the processes %v of %q were killed, but are in uninterruptible sleep (state D) and have not exited",
		slices.Compact(pids), t.program)
}

func (t *supervisedTree) getExit() <-chan Exit {
	return t.exit
}

// freezeProcesses retries after an error, such as a lack of descriptors; the group stays unconfirmed meanwhile.
func (t *supervisedTree) freezeProcesses(thawed, killed <-chan struct{}, confirm func()) {
	// Without this wait, freezes in quick succession would let the command make no progress.
	if t.stopsReleased != nil {
		select {
		case <-t.stopsReleased:
		case <-killed:
		}
	}
	if follower := t.breakpoints.follower; follower != nil {
		// These threads run user code, so they get no more than the agent's priority.
		boost := kernel.PriorityBoost{Nice: kernel.AgentNice}
		defer boost.RestorePriorities(t.supervisor.process.Process.Pid, t.platform.isInPlace)
		follower.AwaitConcurrentHits(thawed, boost.RaisePriorities)
	}
	// On a saturated CPU, each step of the freeze would otherwise wait for a round of the run queue.
	// The boost ends after confirm, because the kernel then deschedules the thread for the time that it has gained.
	defer kernel.BoostGoroutine()()
	defer kernel.BoostThread(t.tracer.GetThreadID())()
	t.tracer.HoldStops()
	boost := kernel.PriorityBoost{Nice: kernel.BoostNice}
	defer boost.RestorePriorities(t.supervisor.process.Process.Pid, t.platform.isInPlace)
	hasLogged := false
	for startTime := time.Now(); ; {
		isFrozen, tids, err := t.supervisor.freezer.advanceFreeze(t.tracer)
		if isFrozen {
			confirm()
			return
		}
		if err != nil && !hasLogged {
			slog.Warn("cannot freeze a command", "directory", t.directory, "error", err)
			hasLogged = true
		}
		boost.RaisePriorities(tids)
		elapsed := time.Since(startTime)
		kernel.SleepBetweenPolls(elapsed)
		isAbandoned := wakeup.IsClosed(thawed) && (!boost.IsActive() || elapsed > kernel.BoostCompletionTimeout)
		if isAbandoned || wakeup.IsClosed(killed) || len(t.exit) > 0 {
			return
		}
	}
}

func (t *supervisedTree) hasProcesses() bool {
	threads, err := kernel.ListDescendantThreads(t.supervisor.process.Process.Pid)
	return err != nil || slices.ContainsFunc(threads, func(thread kernel.ThreadStatus) bool { return thread.State != kernel.StateExited })
}

func (t *supervisedTree) thawProcesses() {
	defer func() { t.stopsReleased = t.tracer.ReleaseStops() }()
	if err := t.supervisor.freezer.thawProcesses(t.tracer); err != nil {
		slog.Warn("cannot thaw a command", "directory", t.directory, "error", err)
	}
}

func (t *supervisedTree) signalProcesses(request supervisor.SignalRequest) {
	t.testGroup.completeSignalRequest(&request)
	// If the supervisor is gone, receiveReplies notices.
	_ = t.supervisor.socket.SendMessage(supervisor.Request{Signal: &request})
}

func (t *supervisedTree) killProcesses() {
	t.abandonCrashes()
	// If the supervisor is gone, receiveReplies notices.
	_ = t.supervisor.socket.SendMessage(supervisor.Request{})
}

func (t *supervisedTree) killFrozenProcesses() {
	t.killProcesses()
	// The supervisor handles the request asynchronously, and no process may run between the thaw and its SIGKILL.
	threads, _ := kernel.ListDescendantThreads(t.supervisor.process.Process.Pid)
	if len(threads) > 0 {
		t.hasSentKillSignal.Store(true)
	}
	_ = kernel.KillThreads(threads) // The supervisor reports those that survive.
}

func (t *supervisedTree) readOutput() (stdout, stderr []byte) {
	return t.stdout.readContent(), t.stderr.readContent()
}

func (t *supervisedTree) releaseResources() {
	t.releaseBreakpoints()
	t.shortages.close()
	t.testGroup.close()
	t.abandonCrashes()
	t.crashConfig, t.isSupervisorBroken = inspector.CrashConfig{}, t.isSupervisorBroken || t.isLauncherWatched()
	if t.hasDaemons {
		t.tracer.DetachThreads(func(int) bool { return true })
	}
	if t.tracer != nil {
		t.tracer.Close()
	}
	if t.listenerLease.endLease(t.hasDaemons); t.server != nil {
		t.server.Close()
	}
	if t.crashes != nil {
		t.crashes.Close()
	}
	switch {
	case t.hasSurvivors:
		t.platform.abandonSupervisor(t.supervisor)
	// The launcher thread of an in-place supervisor would pass the tracer and the filter on to the next command.
	case t.isSupervisorBroken, t.platform.isInPlace && t.server != nil && !t.hasNewLauncher:
		t.platform.closeSupervisor(t.supervisor)
	case t.supervisor != nil:
		t.platform.releaseSupervisor(t.supervisor)
	}
	t.stdout.close()
	t.stderr.close()
}
