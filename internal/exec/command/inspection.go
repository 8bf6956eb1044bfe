package command

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/exec/backtrace"
	"allstop/internal/exec/breakpoints"
	"allstop/internal/exec/command/inspector"
)

// holdTimeout bounds the wait for the freeze of HoldProcesses, which a process in uninterruptible sleep delays.
const holdTimeout = time.Second

// ErrRunning is returned by inspections of a command that is neither frozen nor has ended, or is thawed meanwhile.
var ErrRunning = errors.New("the command is running")

// Unwinder is a helper process that computes stacks. It starts on first use, and parses each program only once. All
// commands that share an Unwinder must belong to one build. It is safe for concurrent use.
type Unwinder interface {
	breakpoints.Locator
}

// stableState is a period in which no process of a command can run: one confirmed freeze, or the time after its end.
type stableState struct {
	startTime time.Time
	// tree, operations and thawed are nil once the command has ended. The goroutine of controlTree runs the operations.
	tree       processTree
	operations chan func()
	thawed     chan struct{}
	// earlierFreezes holds the start and end times of the command's earlier freezes.
	earlierFreezes [][2]time.Time
	// saved holds the processes whose core files SaveProcesses or SaveCrashes has
	// kept. If it is set, findCoreFiles searches no further.
	saved []inspector.SavedProcess
	// saveFailure explains why SaveProcesses has written no core files.
	saveFailure atomic.Value
	// reports maps a pb.NativeDetail to a *pb.NativeCommand, so that two inspections are equal.
	reports sync.Map
}

// NewUnwinder returns an Unwinder that ends with ctx. The caller must close it.
func (r *Runner) NewUnwinder(ctx context.Context) Unwinder {
	return r.platform.newUnwinder(ctx)
}

// GetRunner returns the runner of the command.
func (c *Command) GetRunner() *Runner {
	return c.group.runner
}

// beginFrozenStateLocked records that the kernel has confirmed the freeze of tree.
func (c *Command) beginFrozenStateLocked(tree processTree) *stableState {
	c.frozen = &stableState{
		startTime: time.Now(), tree: tree, operations: make(chan func()), thawed: make(chan struct{}), earlierFreezes: c.ended.earlierFreezes,
	}
	return c.frozen
}

// endFrozenState must precede a thaw.
func (c *Command) endFrozenState() {
	c.group.runner.mutex.Lock()
	defer c.group.runner.mutex.Unlock()
	if c.frozen != nil {
		close(c.frozen.thawed)
		c.ended.earlierFreezes = append(c.ended.earlierFreezes, [2]time.Time{c.frozen.startTime, time.Now()})
		c.frozen = nil
	}
}

func (c *Command) getStableState() (*stableState, error) {
	c.group.runner.mutex.Lock()
	defer c.group.runner.mutex.Unlock()
	switch {
	case c.frozen != nil:
		return c.frozen, nil
	case wakeup.IsClosed(c.done):
		return &c.ended, nil
	case c.tree == nil:
		return nil, ErrNotStarted
	}
	return nil, ErrRunning
}

// ErrNotStarted is returned by inspections of a command that has no process yet.
var ErrNotStarted = errors.New("the command has not started")

// ErrSupervisorLost reports that the process that supervises a command ended before the command did.
var ErrSupervisorLost = errors.New("lost the supervisor")

// HoldProcesses freezes the command until KillProcesses or ReleaseHold, even if its group is thawed, and frees its slots. It never
// blocks, and may be called only once. The channel of GetHeldChannel closes once no process can run. If the command
// ends first, or is not frozen within holdTimeout, it is killed and Done closes instead.
func (c *Command) HoldProcesses() {
	c.group.runner.mutex.Lock()
	hasProcess := c.tree != nil
	c.group.runner.mutex.Unlock()
	if hasProcess {
		c.holdRequested.NotifyReceiver()
	} else {
		c.KillProcesses()
	}
}

// GetHeldChannel returns a channel that closes once HoldProcesses has frozen the command.
func (c *Command) GetHeldChannel() <-chan struct{} {
	return c.held
}

// holdUntilKilled implements HoldProcesses in the goroutine that controls tree.
func (c *Command) holdUntilKilled(tree processTree) (exit Exit, hasExited bool) {
	timer := time.AfterFunc(holdTimeout, c.KillProcesses)
	defer timer.Stop()
	return c.holdFrozen(tree, c.holdReleased, func() {
		if !tree.hasProcesses() {
			return // The command has ended by itself, and its exit follows.
		}
		timer.Stop()
		c.releaseSlotsLocked()
		delete(c.group.running, c)
		c.group.confirmFreezeLocked(c)
		close(c.held)
	})
}

// DescribeProcesses returns the processes of a frozen command, or for an ended command the processes that
// have left a core file. It lets no process run. unwinder is needed if detail includes stacks. The caller
// must not modify report, in which the thread, node and failure are unset.
func (c *Command) DescribeProcesses(ctx context.Context, detail pb.NativeDetail, unwinder Unwinder) (report *pb.NativeCommand, err error) {
	err = c.examineState(func(state *stableState) (err error) {
		cached, isCached := state.reports.Load(detail)
		if !isCached {
			if cached, err = c.group.runner.platform.describeProcesses(ctx, c, state, detail, unwinder); err != nil {
				return err
			}
			cached, _ = state.reports.LoadOrStore(detail, cached)
		}
		report = cached.(*pb.NativeCommand)
		return nil
	})
	return report, err
}

// checkStable returns ErrRunning if the command has been thawed, since the data read
// during s may then be inconsistent. Otherwise it returns err.
func (s *stableState) checkStable(err error) error {
	if wakeup.IsClosed(s.thawed) {
		return ErrRunning
	}
	return err
}

// SaveProcesses makes the processes of a held command available to inspections after its end. It writes their core files,
// or if those would exceed limits.SavedMemorySize, keeps only their stacks. It must return before KillProcesses is called.
func (c *Command) SaveProcesses(ctx context.Context) error {
	state, err := c.getStableState()
	if err != nil || state.tree == nil {
		return err
	}
	if err := c.ensureDirectory(); err != nil {
		return err
	}
	saved, err := c.group.runner.platform.saveProcesses(ctx, c, state)
	if err = state.checkStable(err); err == nil {
		c.group.runner.mutex.Lock()
		defer c.group.runner.mutex.Unlock()
		if !wakeup.IsClosed(c.done) {
			c.ended.saved = saved
		}
		return nil
	}
	unwinder := c.group.runner.NewUnwinder(ctx)
	defer unwinder.Close()
	notice := "no core file was saved: " + err.Error()
	c.ended.saveFailure.Store(err.Error())
	for detail := pb.NativeDetail_NATIVE_DETAIL_PROCESSES; detail <= pb.NativeDetail_NATIVE_DETAIL_SOURCES; detail++ {
		report, err := c.DescribeProcesses(ctx, detail, unwinder)
		if err != nil {
			return err
		}
		report = proto.CloneOf(report)
		for _, process := range report.Processes {
			process.HostPid = 0
		}
		report.Notice = notice
		c.ended.reports.Store(detail, report)
	}
	return nil
}

// SavedCore is a core file that SaveProcesses or SaveCrashes has kept.
type SavedCore struct {
	PID  int
	Path string
}

// ListSavedCores returns the saved core files of an ended command, the innermost
// process first. The files exist as long as the command's directory.
func (c *Command) ListSavedCores() (cores []SavedCore) {
	var summaries []*pb.NativeProcess
	paths := map[*pb.NativeProcess]string{}
	for _, process := range c.ended.saved {
		summaries, paths[process.Summary] = append(summaries, process.Summary), filepath.Join(string(c.directory), process.CorePath)
	}
	for _, summary := range backtrace.ListInnermostFirst(summaries) {
		cores = append(cores, SavedCore{int(summary.Pid), paths[summary]})
	}
	return cores
}

// ReadStableFiles calls read, and keeps the command's directory until read returns. It
// fails if the command could run at any time during the call.
func (c *Command) ReadStableFiles(read func() error) error {
	return c.examineState(func(*stableState) error { return read() })
}

// examineState is ReadStableFiles for a function that needs the stableState.
func (c *Command) examineState(examine func(*stableState) error) error {
	state, err := c.getStableState()
	if err != nil {
		return err
	}
	release, err := c.RetainDirectory()
	if err != nil {
		return err
	}
	defer release()
	return state.checkStable(examine(state))
}

// MeasureDiskUsage returns the bytes that the files of an ended command take.
func (c *Command) MeasureDiskUsage() (size int64) {
	paths := []string{string(c.directory)}
	if overlay := c.process.Overlay; overlay != nil {
		paths = append(append(paths, overlay.UpperDirectory), overlay.LowerDirectories...)
	}
	for _, path := range paths {
		size += c.group.runner.platform.measureTree(path).Size
	}
	return size
}

// MoveCoreFiles moves core files out of the command's overlay and out of the directories among outputs, where they
// would make the command's result differ from run to run. No process of the command may be running.
func (c *Command) MoveCoreFiles(outputs []string) error {
	return c.group.runner.platform.moveCoreFiles(c, outputs)
}

// RetainDirectory postpones the removal of the command's directory by Close until release is called.
func (c *Command) RetainDirectory() (release func(), err error) {
	c.directoryMutex.Lock()
	defer c.directoryMutex.Unlock()
	if c.directory == "" && !c.group.runner.isInPlace || c.directoryUserCount == 0 {
		return nil, ErrKilled
	}
	c.directoryUserCount++
	return sync.OnceFunc(c.releaseDirectory), nil
}
