package command

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"

	"allstop/internal/wakeup"
)

// defaultPath is the PATH of a command unless its env sets another.
const defaultPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"

// Command is one run of a native command. All methods are safe for concurrent use.
type Command struct {
	group     *Group
	directory commandDirectory
	// freezeRequested notifies controlTree that Group.freeze may have been set.
	freezeRequested wakeup.Signal
	killed          chan struct{}
	done            chan struct{}
	closeOnce       sync.Once

	// Runner.mutex guards the following.
	isStarted, isKilled bool
	slots               *slotRequest
	tree                processTree
	exitCode            int
}

// GetDirectory returns the working directory of the command. The caller puts inputs there before StartProcess.
func (c *Command) GetDirectory() string {
	return c.directory.getWorkPath()
}

// AcquireSlots waits for cpus slots, or for all if cpus exceeds Config.Slots. Commands of one group are
// served by ascending rank, and not while it is frozen. The command holds the slots until Done closes.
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
	c.slots = runner.slots.requestSlots(&c.group.account, cpus, rank)
	return c.slots, nil
}

func (c *Command) releaseSlotsLocked() {
	if c.slots != nil {
		c.group.runner.slots.releaseSlots(c.slots)
		c.slots = nil
	}
}

// StartProcess runs argv, after waiting while the group is frozen; ctx bounds that wait only. env holds
// NAME=value entries, which override the defaults of PATH, HOME and TMPDIR. An argv[0] with a slash
// resolves in the working directory, and any other in PATH. If StartProcess fails, Done closes.
func (c *Command) StartProcess(ctx context.Context, argv, env []string) error {
	if err := c.markStarted(); err != nil {
		return err
	}
	tree, err := c.startTree(ctx, argv, env)
	if err != nil {
		c.recordExit(-1)
		return err
	}
	c.group.runner.mutex.Lock()
	c.tree = tree
	c.group.runner.mutex.Unlock()
	go func() {
		exitCode := c.controlTree(tree)
		tree.releaseResources()
		c.recordExit(exitCode)
	}()
	return nil
}

func (c *Command) markStarted() error {
	c.group.runner.mutex.Lock()
	defer c.group.runner.mutex.Unlock()
	if c.isKilled {
		return ErrKilled
	}
	if c.isStarted {
		return errors.New("command was already started")
	}
	c.isStarted = true
	return nil
}

func (c *Command) startTree(ctx context.Context, argv, env []string) (processTree, error) {
	if len(argv) == 0 || argv[0] == "" {
		return nil, errors.New("argv is empty, expected a program name")
	}
	tree, err := c.group.runner.platform.prepareTree(c.directory)
	if err != nil {
		return nil, err
	}
	if err = c.group.admitCommand(ctx, c); err == nil {
		err = tree.startProcess(argv, c.buildEnvironment(env))
	}
	if err != nil {
		tree.releaseResources()
		return nil, err
	}
	return tree, nil
}

func (c *Command) buildEnvironment(env []string) []string {
	environment := slices.Clone(env)
	addDefault := func(prefix, value string) {
		if !slices.ContainsFunc(env, func(entry string) bool { return strings.HasPrefix(entry, prefix) }) {
			environment = append(environment, prefix+value)
		}
	}
	addDefault("PATH=", defaultPath)
	addDefault("HOME=", c.directory.getHomePath())
	addDefault("TMPDIR=", c.directory.getTemporaryPath())
	return environment
}

// controlTree applies the group's freezes and KillProcesses to tree until it has exited, and returns the exit code.
func (c *Command) controlTree(tree processTree) int {
	for {
		select {
		case exitCode := <-tree.getExit():
			return exitCode
		case <-c.killed:
			tree.killProcesses()
			return <-tree.getExit()
		case <-c.freezeRequested:
			if request := c.group.getFreezeRequest(); request != nil {
				if exitCode, hasExited := c.holdFrozen(tree, request); hasExited {
					return exitCode
				}
			}
		}
	}
}

// holdFrozen keeps tree frozen until request is thawed or tree has exited.
func (c *Command) holdFrozen(tree processTree, request *freezeRequest) (exitCode int, hasExited bool) {
	defer tree.thawProcesses()
	tree.freezeProcesses(request.thawed, c.killed, func() {
		c.group.runner.mutex.Lock()
		defer c.group.runner.mutex.Unlock()
		c.group.confirmFreezeLocked(request, c)
	})
	select {
	case <-request.thawed:
		return 0, false
	case exitCode := <-tree.getExit():
		return exitCode, true
	case <-c.killed:
		tree.killProcesses()
		return <-tree.getExit(), true
	}
}

func (c *Command) recordExit(exitCode int) {
	c.group.runner.mutex.Lock()
	defer c.group.runner.mutex.Unlock()
	c.recordExitLocked(exitCode)
}

func (c *Command) recordExitLocked(exitCode int) {
	c.exitCode = exitCode
	c.releaseSlotsLocked()
	delete(c.group.running, c)
	close(c.done)
	c.group.confirmFreezeLocked(c.group.freeze, c)
}

// Done returns a channel that closes once the command has no process and no slot, and never will again.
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
		c.recordExitLocked(-1)
	}
}

// GetExitCode returns the exit code of the first process, or 128 plus the number of the signal that
// ended it. It returns -1 before Done closes, and if the command never ran.
func (c *Command) GetExitCode() int {
	c.group.runner.mutex.Lock()
	defer c.group.runner.mutex.Unlock()
	return c.exitCode
}

// ReadOutput returns a copy of the output so far, which is constant while the group is confirmed frozen.
// Of a stream above limits.CommandOutputSize it returns the beginning, a notice and the end.
func (c *Command) ReadOutput() (stdout, stderr []byte) {
	c.group.runner.mutex.Lock()
	tree := c.tree
	c.group.runner.mutex.Unlock()
	if tree == nil {
		return nil, nil
	}
	return tree.readOutput()
}

// OpenOutput opens the regular file at path, relative to the working directory. It never follows a link
// out of that directory. The error wraps fs.ErrNotExist if there is no such file.
func (c *Command) OpenOutput(path string) (*os.File, error) {
	return c.directory.openOutput(path, c.group.runner.platform.checkOutput)
}

// Close kills the command, waits for it and removes its directory.
func (c *Command) Close() {
	c.closeOnce.Do(func() {
		c.KillProcesses()
		<-c.done
		if err := removeTree(string(c.directory)); err != nil {
			slog.Warn("cannot remove the directory of a command", "group", c.group.name, "error", err)
		}
		c.group.runner.mutex.Lock()
		defer c.group.runner.mutex.Unlock()
		delete(c.group.commands, c)
	})
}
