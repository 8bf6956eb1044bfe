package command

import (
	"context"
	"io/fs"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/exec/command/inspector"
	"allstop/internal/exec/command/supervisor"
	"allstop/test/simulation/kernel"
)

// simulatedPlatform runs kernel.RunProgram in place of native processes. Slots, groups and freeze requests are the real ones.
type simulatedPlatform struct {
	// platform is nil. It stands for the methods that no simulated build calls.
	platform
	directory string
}

func (simulatedPlatform) getFreezer() string            { return FreezerCgroup }
func (simulatedPlatform) checkOutput(fs.FileInfo) error { return nil }
func (simulatedPlatform) close()                        {}
func (simulatedPlatform) describeSandbox() Sandbox      { return Sandbox{} }

// A simulated command has no processes to inspect.

// simulatedUnwinder locates nothing, since the simulation sets no native breakpoint.
type simulatedUnwinder struct{ Unwinder }

func (simulatedUnwinder) Close() {}

func (simulatedPlatform) measureTree(string) DiskUsage           { return DiskUsage{} }
func (simulatedPlatform) moveCoreFiles(*Command, []string) error { return nil }
func (simulatedPlatform) newUnwinder(context.Context) Unwinder   { return simulatedUnwinder{} }

func (simulatedPlatform) describeProcesses(context.Context, *Command, *stableState, pb.NativeDetail, Unwinder) (*pb.NativeCommand, error) {
	return &pb.NativeCommand{}, nil
}

func (simulatedPlatform) saveProcesses(context.Context, *Command, *stableState) ([]inspector.SavedProcess, error) {
	return nil, nil
}

func (simulatedPlatform) saveInPlaceCrashes(*Command) ([]inspector.SavedProcess, error) {
	return nil, nil
}

func (p simulatedPlatform) createDirectory(func() []byte) (supervisor.Directory, func(), error) {
	directory, err := supervisor.CreateDirectory(p.directory)
	return directory, func() {}, err
}

func (simulatedPlatform) createVolume(VolumeLimits) (volume, error) { return nil, nil }

func (simulatedPlatform) prepareTree(directory supervisor.Directory, process Process) (processTree, error) {
	time.Sleep(kernel.DrawDuration(time.Millisecond))
	return &simulatedTree{directory: directory, argv: process.Argv, exit: make(chan Exit, 1), changed: wakeup.NewSignal()}, nil
}

type simulatedTree struct {
	// processTree is nil, like simulatedPlatform.platform.
	processTree
	directory          supervisor.Directory
	argv               []string
	exit               chan Exit
	changed            wakeup.Signal
	isFrozen, isKilled bool
}

func (t *simulatedTree) startProcess(<-chan struct{}, wakeup.Signal) error {
	go func() { t.exit <- Exit{Code: kernel.RunProgram(t.directory.GetWorkPath(), t.argv, t.waitForThaw)} }()
	return nil
}

func (*simulatedTree) hasSavedCrashes() bool { return false }

func (t *simulatedTree) waitForThaw() (isAlive bool) {
	for t.isFrozen && !t.isKilled {
		<-t.changed
	}
	return !t.isKilled
}

func (t *simulatedTree) freezeProcesses(thawed, killed <-chan struct{}, confirm func()) {
	select {
	case <-time.After(kernel.DrawDiskDelay()): // A process does not freeze while it waits for the disk.
		t.isFrozen = true
		confirm()
	case <-thawed:
	case <-killed:
	}
}

func (t *simulatedTree) thawProcesses() {
	t.isFrozen = false
	t.changed.NotifyReceiver()
}

func (t *simulatedTree) killProcesses() {
	t.isKilled = true
	t.changed.NotifyReceiver()
}

func (t *simulatedTree) killFrozenProcesses()                { t.killProcesses() }
func (t *simulatedTree) hasProcesses() bool                  { return len(t.exit) == 0 }
func (t *simulatedTree) hasFirstProcess() bool               { return t.hasProcesses() }
func (t *simulatedTree) getExit() <-chan Exit                { return t.exit }
func (t *simulatedTree) readOutput() (stdout, stderr []byte) { return nil, nil }
func (t *simulatedTree) measureUnlinkedFiles() DiskUsage     { return DiskUsage{} }
func (t *simulatedTree) releaseResources()                   {}
