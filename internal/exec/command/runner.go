// Package command runs native commands as process trees that can be frozen, thawed and killed as a whole.
//
// A Runner serves one agent, a Group one build, and a Command one process tree. The package guarantees:
//
//   - When the channel of Group.FreezeCommands closes, the kernel has reported every thread of every process
//     of the group as stopped, and no command of the group starts until Group.ThawCommands.
//   - No descendant outlives the first process of its command, KillProcesses, Close or the agent, even if it has
//     called setsid, is frozen, or the agent receives SIGKILL.
//   - A command inherits no environment variable, descriptor, terminal, umask or signal state, and never has a higher priority than the agent.
//   - An isolated command sees the same paths on every node, and no process or file of the agent or of another command.
//   - Runner.mutex is never held during a system call, so FreezeCommands and ThawCommands never block.
//
// The commands of NewInPlaceRunner freeze and are killed in the same way, but are otherwise plain child processes.
//
// Each running command has a supervisor: a helper process that builds its sandbox, watches its memory, and kills
// it when the agent's socket closes. Supervisors are reused, and an idle Runner has none.
package command

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"allstop/internal/base/durablefile"
)

// Values of Config.Freezer.
const (
	// FreezerAuto selects FreezerCgroup if the agent may create cgroups, and otherwise FreezerSignal.
	FreezerAuto = "auto"
	// FreezerCgroup is the cgroup v2 freezer, which commands cannot observe.
	FreezerCgroup = "cgroup"
	// FreezerSignal stops every descendant with ptrace, or else with SIGSTOP, and needs no privilege.
	FreezerSignal = "signal"
)

// Values of Config.Isolation.
const (
	// IsolationRequired makes NewRunner fail on a host that cannot isolate commands.
	IsolationRequired = "required"
	// IsolationOptional runs commands without namespaces on such a host.
	IsolationOptional = "optional"
)

// ErrKilled is returned by operations on a command that was killed, or whose group or runner was closed.
var ErrKilled = errors.New("command was killed")

// ProgramError is an error of StartProcess: the program is missing or cannot be executed.
type ProgramError struct {
	error
	// ExitCode is what a shell would return.
	ExitCode int
}

// NoProcessError is an error of RunSession: there is no process for GDB.
type NoProcessError struct{ error }

// Config configures a Runner.
type Config struct {
	// Directory holds the commands' directories. The Runner owns its whole content.
	Directory string
	// AgentName distinguishes agents that share a cgroup and have the same Directory in different mount namespaces.
	AgentName string
	// PoolID distinguishes the pools of one account, which share a directory on a host without namespaces.
	PoolID []byte
	// Freezer is FreezerAuto (also if empty), FreezerCgroup or FreezerSignal.
	Freezer string
	// Slots is the number of CPU slots, at least 1.
	Slots int
	// User is the account that commands run as; empty for the agent's own. Another account requires root.
	User string
	// Isolation is IsolationRequired (also if empty) or IsolationOptional.
	Isolation string
	// HiddenPaths are existing files and directories that commands cannot see, in addition to Directory and CredentialsFile.
	HiddenPaths []string
	// CredentialsFile stays hidden if it is replaced, unless commands run as root. It may be empty.
	CredentialsFile string
}

// Runner runs the commands of one agent. All methods are safe for concurrent use.
type Runner struct {
	directory string
	poolID    []byte
	platform  platform
	isInPlace bool

	// mutex also guards the mutable fields of every Group and Command.
	mutex  sync.Mutex
	slots  slotScheduler
	groups map[*Group]struct{}
	closed bool
}

// NewRunner returns a Runner, after removing what an earlier agent left in config.Directory.
func NewRunner(config Config) (*Runner, error) {
	if config.Slots < 1 {
		return nil, fmt.Errorf("slot count is %d, expected at least 1", config.Slots)
	}
	if config.Directory == "" {
		return nil, errors.New("command directory is empty, expected a path")
	}
	directory, err := filepath.Abs(config.Directory)
	if err != nil {
		return nil, fmt.Errorf("resolve command directory %s: %w", config.Directory, err)
	}
	config.Directory = directory
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create command directory: %w", err)
	}
	durablefile.SpreadSubdirectories(directory)
	platform, err := newPlatform(config)
	if err != nil {
		return nil, err
	}
	if err := emptyDirectory(directory); err != nil {
		return nil, fmt.Errorf("remove the commands of an earlier agent: %w", err)
	}
	return &Runner{
		directory: directory,
		poolID:    config.PoolID,
		platform:  platform,
		slots:     newSlotScheduler(config.Slots),
		groups:    map[*Group]struct{}{},
	}, nil
}

// GetFreezer returns the freezer in use: FreezerCgroup or FreezerSignal.
func (r *Runner) GetFreezer() string {
	return r.platform.getFreezer()
}

// GetFreeSlots returns the number of slots that no running command uses.
func (r *Runner) GetFreeSlots() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.slots.getFreeCount()
}

// CountFreeSlots returns the result of GetFreeSlots, and the number of slots that a group of normal priority would get at once.
func (r *Runner) CountFreeSlots() (freeCount, availableCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.slots.getFreeCount(), r.slots.countAvailableSlots(false)
}

// SetFreeMemoryShare sets the fraction of the node's memory that is available, from 0 to 1.
// Each extra slot for a light user needs a fraction of 1/(Config.Slots+1).
// It must be called periodically, since it also begins and ends the turns of commands of low priority.
func (r *Runner) SetFreeMemoryShare(share float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.slots.extraSlotCount = min(int(share*float64(r.slots.capacity+1)), maxExtraSlotCount)
	r.slots.yields.isMemoryShort = share < minFreeMemoryShare
	r.slots.grantRequests()
}

// SetPoolShares sets heavyUsers, the users whose demand on the whole pool exceeds
// lightDemandLimit slots. The commands of all other users get slots before theirs.
func (r *Runner) SetPoolShares(heavyUsers []string, lightDemandLimit int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.slots.setPoolShares(heavyUsers, lightDemandLimit)
}

// IsLightUserShortOfCPU reports whether a light user's command runs while commands occupy all CPUs. It takes no lock.
func (r *Runner) IsLightUserShortOfCPU() bool { return r.slots.isLightUserShortOfCPU.Load() }

// Close closes every group, and waits until all commands and supervisors have exited.
func (r *Runner) Close() {
	var closing sync.WaitGroup
	r.mutex.Lock()
	r.closed = true
	for group := range r.groups {
		closing.Go(group.Close)
	}
	r.mutex.Unlock()
	closing.Wait()
	r.platform.close()
}
