package command

import (
	"context"
	"io/fs"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/exec/breakpoints"
	"allstop/internal/exec/command/inspector"
	"allstop/internal/exec/command/supervisor"
)

// platform is the operating system's part of a Runner.
type platform interface {
	getFreezer() string
	describeSandbox() Sandbox
	// createDirectory implements Command.CreateDirectory. unlock must follow the removal of directory.
	createDirectory(getKey func() []byte) (directory supervisor.Directory, unlock func(), err error)
	// createVolume returns nil and no error if the host cannot give commands volumes.
	createVolume(limits VolumeLimits) (volume, error)
	// prepareTree does the slow part of starting process. It runs no user code, so a freeze need not wait for it.
	prepareTree(directory supervisor.Directory, process Process) (processTree, error)
	// checkOutput refuses a file that a command cannot have written.
	checkOutput(info fs.FileInfo) error
	// measureTree returns the disk space of the files below path.
	measureTree(path string) DiskUsage
	moveCoreFiles(c *Command, outputs []string) error
	// saveInPlaceCrashes puts the core files of the ended in-place command c into its directory.
	saveInPlaceCrashes(c *Command) ([]inspector.SavedProcess, error)
	newUnwinder(ctx context.Context) Unwinder
	// The next three methods examine c, which must be in state.
	describeProcesses(ctx context.Context, c *Command, state *stableState, detail pb.NativeDetail, unwinder Unwinder) (*pb.NativeCommand, error)
	saveProcesses(ctx context.Context, c *Command, state *stableState) ([]inspector.SavedProcess, error)
	prepareSession(ctx context.Context, c *Command, state *stableState, session Session, directory supervisor.Directory) (argv []string, err error)
	// close requires that every processTree was released.
	close()
}

// processTree is the first process of a command and all its descendants. Only readOutput and
// measureUnlinkedFiles are safe for concurrent use.
type processTree interface {
	// startProcess returns once the first process has executed its program, or has been killed because killed closed. If
	// freezeRequested is notified, it raises the priority of the start, and leaves the notification pending.
	startProcess(killed <-chan struct{}, freezeRequested wakeup.Signal) error
	// getExit returns the channel that delivers the exit once no process can run any more.
	getExit() <-chan Exit
	// freezeProcesses calls confirm once the kernel has confirmed that no process runs. It may return without
	// doing so once thawed or killed has closed, or the tree has exited. A call of thawProcesses must follow.
	freezeProcesses(thawed, killed <-chan struct{}, confirm func())
	// hasProcesses is false for a frozen tree whose processes have all exited, even if getExit has not delivered yet.
	hasProcesses() bool
	// hasSavedCrashes must follow releaseResources.
	hasSavedCrashes() bool
	// applyBreakpoints makes a frozen tree adopt the breakpoints of its group, and step, before it runs again.
	applyBreakpoints(step *breakpoints.Step)
	thawProcesses()
	signalProcesses(request supervisor.SignalRequest)
	killProcesses()
	// killFrozenProcesses is killProcesses for a frozen tree. The processes may exit only after the next thawProcesses.
	killFrozenProcesses()
	readOutput() (stdout, stderr []byte)
	// measureUnlinkedFiles covers the files that exist only because a process has them open or mapped.
	measureUnlinkedFiles() DiskUsage
	// releaseResources requires that the tree is thawed, and has exited or was never started.
	releaseResources()
}
