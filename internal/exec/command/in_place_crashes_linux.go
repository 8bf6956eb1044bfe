package command

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/limits"
	"allstop/internal/base/sparse"
	"allstop/internal/exec/command/inspector"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
)

// An in-place command has the core files of its watcher. For a process that is not watched, the kernel writes one if the user's RLIMIT_CORE allows it.

// HasCrashed reports whether exit.Code is 128 plus the number of a signal whose default action
// dumps core. A shell whose child has crashed exits with the same code.
func HasCrashed(exit Exit) bool {
	return inspector.IsCrashSignal(unix.Signal(exit.Code - supervisor.SignalExitBase))
}

func (p *linuxPlatform) saveInPlaceCrashes(c *Command) (saved []inspector.SavedProcess, err error) {
	tree, _ := c.tree.(*supervisedTree)
	if tree == nil {
		return nil, nil
	}
	if tree.crashes != nil {
		if saved, err = tree.crashes.ListCrashes(); len(saved) > 0 {
			return saved, nil
		} else if !HasCrashed(c.GetExit()) {
			err = nil
		}
	}
	var limit unix.Rlimit
	pattern := kernel.ReadCorePattern()
	if unix.Getrlimit(unix.RLIMIT_CORE, &limit) != nil || limit.Cur == 0 || pattern.IsForwarded() {
		return nil, err
	}
	directory, isAbsolute := cmp.Or(c.process.WorkPath, "."), filepath.IsAbs(string(pattern))
	if isAbsolute {
		directory = filepath.Dir(string(pattern))
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	// With a relative pattern, the file is in the working directory of the process that has crashed.
	for _, path := range listCorePaths(context.Background(), root, ".", !isAbsolute) {
		info, err := root.Stat(path)
		if err != nil || info.ModTime().Before(tree.startTime.Add(-filestamp.CoarseResolution)) || info.Size() > limits.CoreFileSize {
			continue
		}
		image := p.readCore(root, path)
		if image == nil || !tree.ownsProcess(image.PID, image.ProcessGroupID) || len(saved) == inspector.MaxCoreCount {
			continue
		}
		// The next crash in that directory may replace the file.
		corePath := filepath.Join(inspector.CoreDirectory, fmt.Sprint("core.", image.PID))
		if err := c.ensureDirectory(); err != nil {
			return saved, err
		}
		keptPath := filepath.Join(string(c.directory), corePath)
		if err := cmp.Or(os.MkdirAll(filepath.Dir(keptPath), 0o700), sparse.LinkOrCopyFile(filepath.Join(directory, path), keptPath)); err != nil {
			return saved, err
		}
		saved = append(saved, inspector.SavedProcess{Summary: inspector.SummarizeImage(image), Image: image, CorePath: corePath})
	}
	return saved, nil
}

// ownsProcess reports whether the process pid in the group groupID is known to belong to the command. Concurrent tests can share a group.
func (t *supervisedTree) ownsProcess(pid, groupID int) bool {
	if t.testGroup.isShared {
		return pid == t.firstPID || groupID == t.firstPID
	}
	return groupID == t.processGroupID || groupID == t.firstPID
}

// describeMissingCore returns the notice for an in-place command without core files.
func describeMissingCore(c *Command) string {
	if !HasCrashed(c.GetExit()) {
		return "the command ran on the client, and has left no core file"
	}
	return unix.SignalName(unix.Signal(c.GetExit().Code-supervisor.SignalExitBase)) + " left no stack, because the client has not traced the process. " + CrashAdvice
}
