package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/wakeup"
	"allstop/internal/exec/command/supervisor"
)

// lateStartPlatform calls delayStart between the execution of a program and the return of startProcess.
type lateStartPlatform struct {
	platform
	delayStart func()
}

type lateStartTree struct {
	processTree
	delayStart func()
}

func (p lateStartPlatform) prepareTree(directory supervisor.Directory, process Process) (processTree, error) {
	tree, err := p.platform.prepareTree(directory, process)
	return lateStartTree{tree, p.delayStart}, err
}

func (t lateStartTree) startProcess(killed <-chan struct{}, freezeRequested wakeup.Signal) error {
	defer t.delayStart()
	return t.processTree.startProcess(killed, freezeRequested)
}

// The text of a stop at a crash has the output, and a process can crash before its supervisor has reported its start.
func TestOutputIsReadableBeforeTheStartIsReported(t *testing.T) {
	runner := newTestRunner(t, Config{Freezer: FreezerSignal, Slots: 1})
	command := newTestCommand(t, runner.NewGroup("build"))
	runner.platform = lateStartPlatform{runner.platform, func() {
		waitUntil(t, "the output is readable", func() bool { return readStdout(command) == "last words\n" })
	}}
	require.NoError(t, command.StartProcess(t.Context(), Process{Argv: []string{"echo", "last words"}}))
	waitForSuccess(t, command)
}
