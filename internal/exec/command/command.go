package command

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/removal"
	"allstop/internal/base/wakeup"
	"allstop/internal/exec/breakpoints"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
	"allstop/internal/exec/intercept"
)

// Process describes what a command runs.
type Process struct {
	// Argv[0] resolves in the working directory if it has a slash, and otherwise in PATH.
	Argv []string
	// Env holds NAME=value entries, which override the defaults of PATH, HOME and TMPDIR.
	Env []string
	// MemoryLimit is the limit, in bytes, for the memory of all processes together, or 0 for no limit.
	MemoryLimit int64
	// MergesOutput gives the command one pipe as stdout and stderr, which ReadOutput returns as stdout. As under Ninja, the
	// command then ends only when its first process has exited and no process has the pipe open.
	MergesOutput bool
	// SplitsOutput gives such a command a second pipe as stderr.
	SplitsOutput bool
	// ProcessIDSeed, unless 0, selects the pid of the first process in a PID namespace. Consecutive seeds give distant pids.
	ProcessIDSeed uint32
	// StackLimit, unless 0, is the soft RLIMIT_STACK of a command that is not in place.
	StackLimit uint64
	// OpenFileLimit, unless 0, and OpenFileHardLimit are the RLIMIT_NOFILE of such a command.
	OpenFileLimit, OpenFileHardLimit uint64
	// Convention selects the process group of the first process, and the signals of EndProcesses.
	Convention pb.ProcessConvention
	// SharesTerminal gives an in-place command with ConventionCTest the process group, the terminal and the stdin of the calling process.
	SharesTerminal bool
	// GetWaitDuration, unless nil, returns how long the command has waited for Observer. That time extends a grace period of EndProcesses.
	GetWaitDuration func() time.Duration
	// HostName, unless empty, replaces the default host name of an isolated command.
	HostName string
	// Test, which needs an Observer, is nil unless the command is a test. TestEnv then replaces Env, which remains that of sessions,
	// and TMPDIR has no default.
	Test    *intercept.TestSandbox
	TestEnv []string
	// Identity, unless nil, replaces the ids of the account. It needs an Observer, and must be set with Test.
	Identity *intercept.Identity
	// IsConsole gives an in-place command the stdin, stdout, stderr and process group of the
	// calling process. The command ends when its first process exits.
	IsConsole bool
	// ConsoleStdout, unless nil, replaces that stdout.
	ConsoleStdout *os.File
	// DeletesPartialOutputs is set for a console command that deletes its unfinished files after SIGTERM, as Make does. EndProcesses
	// then signals all its processes, and so does its supervisor if the calling process dies.
	DeletesPartialOutputs bool
	// IgnoredSignals are ignored by a console command from its start.
	IgnoredSignals []syscall.Signal
	// RecordsCrashes makes the calling process the tracer of an in-place command, as it is of all others, in order to see its crashes. IsConsole without ProgramObserver overrides it.
	RecordsCrashes bool
	// AvoidsTracer keeps a client from setting RecordsCrashes, since a tracer slows each signal.
	AvoidsTracer bool
	// Timeout, unless 0, is the time after which the caller ends an in-place command. It bounds the time that RecordsCrashes may add.
	Timeout time.Duration
	// ProgramObserver, unless nil, does that too, also with IsConsole. It excludes Observer.
	ProgramObserver ProgramObserver
	// ExpectsCrash keeps the crashes of the command from HandleHit.
	ExpectsCrash bool
	// ReportsAllCrashes passes the other crashes to HandleHit even if no debugger stops at failures.
	ReportsAllCrashes bool
	// HandlePrepared, unless nil, is called once the sandbox is ready and only the execution of the program remains.
	HandlePrepared func()
	// HandleHit, unless nil, makes the command stop at the native breakpoints of its group, and at its crashes.
	HandleHit breakpoints.HitHandler
	// CheckSource is as in breakpoints.Config.
	CheckSource breakpoints.SourceCheck
	// WorkPath is where the process starts: an absolute path, or one relative to the command's working directory.
	WorkPath string
	// Overlay, unless nil, adds directories to the sandbox. Observer, unless nil, gets each path that the command uses.
	Overlay  *Overlay
	Observer intercept.Handler
	// LayerDirectory, unless empty, is the absent directory that must hold the upper and work directories of Overlay.
	LayerDirectory string
	// HandleRefusal, unless nil, is called if a shortage of the node has affected the command, or may have: see shortageWatch.
	// It is called at most once, before Done closes, and must not block. The caller must then kill the command and discard its result.
	HandleRefusal func(cause error)
	// CopyOverlay must be set if Overlay is. It sets the Overlay, Observer and HandleClose of process, which
	// belongs to a Session, so that process sees the changes that this command has made so far.
	CopyOverlay func(ctx context.Context, process *Process, killProcesses func()) error
	// HandleClose, unless nil, is called when the command's directory is removed, or by StartProcess if the command is already killed.
	HandleClose func()

	// session is nil unless the process examines another command. streams, unless nil, are stdout, stderr and stdin, in that order.
	session *supervisor.SessionView
	streams []*os.File
	// volume is nil, or holds the files of this command, or of the one that session examines.
	volume volume
	// breakpoints is nil if HandleHit is.
	breakpoints *breakpoints.Table
	newLocator  func(context.Context) breakpoints.Locator
	// reports is nil if HandleHit is, or with ExpectsCrash.
	reports *reportRequest
	// createDirectory gives an in-place command a directory for core files.
	createDirectory func() (string, error)
	// slotCount is 0 if the command holds no slot.
	slotCount int
	priority  kernel.Priority
}

// KilledExitCode is the exit code after SIGKILL.
const KilledExitCode = supervisor.KilledExitCode

// Exit describes the end of a command.
type Exit = supervisor.Exit

// Command is one run of a native command. All methods are safe for concurrent use.
type Command struct {
	group *Group
	// directoryMutex orders CreateDirectory and Close. directory is empty before CreateDirectory.
	directoryMutex  sync.Mutex
	directory       supervisor.Directory
	unlockDirectory func()
	// volume is nil if directory is on the disk.
	volume volume
	// directoryUserCount is a reference count: 1 for the command until Close, plus 1 for each unreleased RetainDirectory.
	directoryUserCount int
	// holdRequested and held belong to HoldProcesses, and holdReleased to ReleaseHold.
	holdRequested wakeup.Signal
	held          chan struct{}
	holdReleased  chan struct{}
	// breakpointsChanged is pending while the processes may have other breakpoints than the group.
	breakpointsChanged wakeup.Signal
	// freezeRequested notifies controlTree that mustFreezeLocked may have become true.
	freezeRequested wakeup.Signal
	signals         chan supervisor.SignalRequest
	killed          chan struct{}
	done            chan struct{}
	closeOnce       sync.Once
	saveCrashesOnce sync.Once

	// Runner.mutex guards the following.
	isStarted, isKilled bool
	slots               *slotRequest
	tree                processTree
	exit                Exit
	process             Process
	// preparedTree is set before tree, because a process can write and crash before its start is reported. It is only for ReadOutput.
	preparedTree processTree
	// diskNotice is the result of GetDiskNotice.
	diskNotice string
	// freeze is nil outside a freezePeriod. It stays set if the command ends in one.
	freeze *freezePeriod
	yield  yieldState
	// frozen is nil unless a freeze is confirmed.
	frozen *stableState
	ended  stableState
}

// CreateDirectory must precede GetDirectory and StartProcess. If commands are not isolated, the path derives from
// the result of getKey, which must be equal for the runs of one command and different for those of others.
func (c *Command) CreateDirectory(getKey func() []byte) (err error) {
	c.directoryMutex.Lock()
	defer c.directoryMutex.Unlock()
	if wakeup.IsClosed(c.killed) {
		return ErrKilled
	}
	getPoolKey := func() []byte { return slices.Concat(c.group.runner.poolID, getKey()) }
	if c.directory, c.unlockDirectory, err = c.group.runner.platform.createDirectory(getPoolKey); err != nil {
		return fmt.Errorf("create the directory of a command of %s: %w", c.group.name, err)
	}
	return nil
}

// GetDirectory returns the agent's path of the command's working directory. The caller puts inputs there before StartProcess.
func (c *Command) GetDirectory() string {
	return c.directory.GetWorkPath()
}

// GetVisibleDirectory returns the path under which the command sees GetDirectory.
func (c *Command) GetVisibleDirectory() string {
	return c.directory.GetView(c.group.runner.DescribeSandbox().IsIsolated).WorkPath
}

// AcquireSlots waits for cpus slots, or for Config.Slots slots if cpus is larger. A group's commands get slots in ascending
// order of rank, and get none while the group is frozen. The command holds its slots until Done closes.
func (c *Command) AcquireSlots(ctx context.Context, cpus int, rank uint64) error {
	request, err := c.requestSlots(cpus, rank)
	if err != nil {
		return err
	}
	select {
	case <-request.granted:
		return nil
	case <-c.killed:
		return ErrKilled
	case <-ctx.Done():
		c.group.runner.mutex.Lock()
		defer c.group.runner.mutex.Unlock()
		c.releaseSlotsLocked()
		return ctx.Err()
	}
}

func (c *Command) requestSlots(cpus int, rank uint64) (*slotRequest, error) {
	runner := c.group.runner
	runner.mutex.Lock()
	defer runner.mutex.Unlock()
	if c.isKilled {
		return nil, ErrKilled
	}
	if c.isStarted || c.slots != nil {
		return nil, errors.New("AcquireSlots was called twice or after StartProcess")
	}
	c.slots = runner.slots.requestSlots(&c.group.account, cpus, rank, &c.yield)
	return c.slots, nil
}

func (c *Command) releaseSlotsLocked() {
	if c.slots != nil {
		c.group.runner.slots.releaseSlots(c.slots)
		c.slots = nil
	}
}

// RequestEarlyPriority must follow AcquireSlots. If at least half of the slots were still free after
// the grant, the command gets kernel.PriorityEarly. Commands that start in the order of their
// urgency then keep that order where slots share a core.
func (c *Command) RequestEarlyPriority() {
	runner := c.group.runner
	runner.mutex.Lock()
	defer runner.mutex.Unlock()
	if c.slots != nil {
		c.slots.isUrgent = true
	}
}

// StartProcess waits while the group is frozen, and then starts process. ctx
// bounds only that wait. If StartProcess fails, Done closes.
func (c *Command) StartProcess(ctx context.Context, process Process) error {
	if err := c.markStarted(&process); err != nil {
		// c does not keep process, so Close will not call this function.
		if process.HandleClose != nil {
			process.HandleClose()
		}
		return err
	}
	tree, err := c.startTree(ctx, process)
	if err != nil {
		c.recordExit(Exit{Code: -1})
		return err
	}
	c.group.runner.mutex.Lock()
	c.tree = tree
	c.group.runner.mutex.Unlock()
	go func() {
		exit := c.controlTree(tree)
		tree.releaseResources()
		c.recordExit(exit)
	}()
	return nil
}

func (c *Command) markStarted(process *Process) error {
	c.group.runner.mutex.Lock()
	defer c.group.runner.mutex.Unlock()
	if c.isKilled {
		return ErrKilled
	}
	if c.isStarted {
		return errors.New("command was already started")
	}
	if c.slots != nil {
		process.slotCount, process.priority = c.slots.count, c.slots.getPriority()
	}
	if c.volume != nil {
		process.volume = c.volume
	}
	if process.HandleHit != nil {
		process.breakpoints, process.newLocator = &c.group.breakpoints, c.group.runner.newLocator
	}
	if process.HandleHit != nil && !process.ExpectsCrash {
		process.reports = newReportRequest(c.breakpointsChanged)
	}
	c.isStarted, c.process = true, *process
	// These functions refer to the build, and would keep it in memory while a failed command is retained.
	c.process.HandleHit, c.process.CheckSource = nil, nil
	c.process.HandlePrepared, c.process.HandleRefusal = nil, nil
	return nil
}

func (c *Command) startTree(ctx context.Context, process Process) (processTree, error) {
	if len(process.Argv) == 0 || process.Argv[0] == "" {
		return nil, errors.New("argv is empty, expected a program name")
	}
	process.createDirectory = func() (string, error) {
		err := c.ensureDirectory()
		return string(c.directory), err
	}
	tree, err := c.group.runner.platform.prepareTree(c.directory, process)
	if err != nil {
		return nil, err
	}
	c.group.runner.mutex.Lock()
	c.preparedTree = tree
	c.group.runner.mutex.Unlock()
	if process.HandlePrepared != nil {
		process.HandlePrepared()
	}
	if err = c.group.admitCommand(ctx, c); err == nil {
		err = tree.startProcess(c.killed, c.freezeRequested)
	}
	if err != nil {
		tree.releaseResources()
		return nil, err
	}
	return tree, nil
}

// controlTree applies the group's freezes and KillProcesses to tree until it has exited.
func (c *Command) controlTree(tree processTree) Exit {
	for {
		select {
		case exit := <-tree.getExit():
			return exit
		case <-c.killed:
			tree.killProcesses()
			return <-tree.getExit()
		case request := <-c.signals:
			tree.signalProcesses(request)
		case <-c.freezeRequested:
			if exit, hasExited := c.applyFreezeRequest(tree); hasExited {
				return exit
			}
		case <-c.breakpointsChanged:
			if exit, hasExited := c.freezeForBreakpoints(tree); hasExited {
				return exit
			}
		case <-c.holdRequested:
			if exit, hasExited := c.holdUntilKilled(tree); hasExited {
				return exit
			}
		}
	}
}

// holdFrozen keeps tree frozen until thawed closes, or tree has exited or been killed. It calls
// confirmLocked, with Runner.mutex held, once the kernel has confirmed the freeze.
func (c *Command) holdFrozen(tree processTree, thawed <-chan struct{}, confirmLocked func()) (exit Exit, hasExited bool) {
	defer tree.thawProcesses()
	defer c.endFrozenState()
	var operations <-chan func()
	tree.freezeProcesses(thawed, c.killed, func() {
		c.group.runner.mutex.Lock()
		defer c.group.runner.mutex.Unlock()
		operations = c.beginFrozenStateLocked(tree).operations
		confirmLocked()
	})
	for {
		select {
		case operation := <-operations:
			operation()
		case <-thawed:
			if operations != nil {
				c.applyChangedBreakpoints(tree)
			}
			return exit, false
		case exit = <-tree.getExit():
			return exit, true
		case <-c.killed:
			c.endFrozenState()
			tree.killFrozenProcesses()
			return exit, false
		}
	}
}

func (c *Command) recordExit(exit Exit) {
	c.group.runner.mutex.Lock()
	defer c.group.runner.mutex.Unlock()
	c.recordExitLocked(exit)
}

func (c *Command) recordExitLocked(exit Exit) {
	c.exit = exit
	if exit.Survivors != "" {
		c.group.survivors = append(c.group.survivors, exit.Survivors)
	}
	c.releaseSlotsLocked()
	delete(c.group.running, c)
	close(c.done)
	c.group.confirmFreezeLocked(c)
}

// Done returns a channel that closes once the command has ended: it holds no slot, and none of its processes can run again.
func (c *Command) Done() <-chan struct{} {
	return c.done
}

// KillProcesses kills all processes of the command, also while it is frozen, or prevents its start. It never blocks.
func (c *Command) KillProcesses() {
	c.group.runner.mutex.Lock()
	defer c.group.runner.mutex.Unlock()
	if c.isKilled {
		return
	}
	c.isKilled = true
	close(c.killed)
	if !c.isStarted {
		c.recordExitLocked(Exit{Code: -1})
	}
}

// GetExit returns the exit status of the command. Its Code is -1 before Done closes.
func (c *Command) GetExit() Exit {
	c.group.runner.mutex.Lock()
	defer c.group.runner.mutex.Unlock()
	return c.exit
}

// HasCrashed reports whether the command has ended by a crash, or has the core file of one of its processes.
func (c *Command) HasCrashed() bool {
	return wakeup.IsClosed(c.done) && c.tree != nil && (HasCrashed(c.GetExit()) || c.tree.hasSavedCrashes())
}

// ReadOutput returns a copy of the output so far, which does not change during a confirmed freeze. For a stream that
// exceeds limits.CommandOutputSize, it returns the beginning, a truncation notice and the end.
func (c *Command) ReadOutput() (stdout, stderr []byte) {
	c.group.runner.mutex.Lock()
	tree := c.preparedTree
	c.group.runner.mutex.Unlock()
	if tree == nil {
		return nil, nil
	}
	return tree.readOutput()
}

// OpenOutput opens the regular file at path, relative to the working directory. It never follows a link
// out of that directory. The error wraps fs.ErrNotExist if there is no such file.
func (c *Command) OpenOutput(path string) (*os.File, error) {
	return openOutputFile(c.directory, path, c.group.runner.platform.checkOutput)
}

// Close kills the command, waits for it and removes its directory.
func (c *Command) Close() {
	c.closeOnce.Do(func() {
		c.KillProcesses()
		<-c.done
		c.releaseDirectory()
		c.group.runner.mutex.Lock()
		defer c.group.runner.mutex.Unlock()
		delete(c.group.commands, c)
	})
}

// releaseDirectory decrements directoryUserCount, and removes the directory when the count reaches 0.
func (c *Command) releaseDirectory() {
	c.directoryMutex.Lock()
	defer c.directoryMutex.Unlock()
	if c.directoryUserCount--; c.directory == "" || c.directoryUserCount > 0 {
		return
	}
	defer c.unlockDirectory()
	if c.process.HandleClose != nil {
		c.process.HandleClose()
	}
	// The files of a volume end with its last mount, which only a surviving process could keep.
	if c.volume != nil && c.GetExit().Survivors == "" {
		return
	}
	if err := removal.RemoveTree(string(c.directory)); err != nil {
		slog.Warn("cannot remove the directory of a command", "group", c.group.name, "error", err)
	}
}
