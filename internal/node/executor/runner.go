package executor

import (
	"context"
	"os"

	"allstop/internal/command"
)

// Runner starts the native processes of a node. Runner, Group and Command have the contracts of the types of
// package command with the same names, so that a test can replace the operating system.
type Runner interface {
	NewGroup(name string) Group
	GetFreeSlots() int
	GetSlotDemand() int
	Close()
}

// Group holds the commands of one build, which freeze together.
type Group interface {
	NewCommand() (Command, error)
	FreezeCommands() <-chan struct{}
	ThawCommands()
	ListUnconfirmed() map[Command]bool
	ListSurvivors() []string
	Close()
}

// Command is one run of a native command.
type Command interface {
	AcquireSlots(ctx context.Context, cpus int, rank uint64) error
	CreateDirectory(getKey func() []byte) error
	GetDirectory() string
	StartProcess(ctx context.Context, process command.Process) error
	KillProcesses()
	Done() <-chan struct{}
	GetExit() command.Exit
	ReadOutput() (stdout, stderr []byte)
	OpenOutput(path string) (*os.File, error)
	Close()
}

// NewNativeRunner returns the Runner that starts real processes.
func NewNativeRunner(config command.Config) (Runner, error) {
	runner, err := command.NewRunner(config)
	return nativeRunner{runner}, err
}

type (
	nativeRunner struct{ *command.Runner }
	nativeGroup  struct{ *command.Group }
)

func (r nativeRunner) NewGroup(name string) Group { return nativeGroup{r.Runner.NewGroup(name)} }

func (g nativeGroup) NewCommand() (Command, error) { return g.Group.NewCommand() }

func (g nativeGroup) ListUnconfirmed() map[Command]bool {
	unconfirmed := map[Command]bool{}
	for member := range g.Group.ListUnconfirmed() {
		unconfirmed[member] = true
	}
	return unconfirmed
}
