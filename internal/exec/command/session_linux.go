package command

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"allstop/internal/base/removal"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
)

// prepareSession fills directory, which belongs to the session's own command, and returns the session's argv.
func (p *linuxPlatform) prepareSession(ctx context.Context, c *Command, state *stableState, session Session, directory supervisor.Directory) ([]string, error) {
	viewPath := supervisor.SandboxPath
	if !p.isIsolated() {
		viewPath = string(directory)
	}
	if !p.isIsolated() && c.directory != "" {
		output, err := exec.CommandContext(ctx, "cp", "-a", "--", string(c.directory)+"/.", viewPath).CombinedOutput()
		if err != nil {
			return nil, fmt.Errorf("copy the command's directory: %w: %.500s", err, output)
		}
	}
	if !session.IsDebugger {
		return session.Argv, nil
	}
	if err := writeSources(directory, session.Sources); err != nil {
		return nil, err
	}
	capture, err := p.captureProcesses(ctx, c, state, "smaps")
	if err != nil {
		return nil, err
	}
	process, err := capture.selectProcess(session.PID)
	if err == nil && process.CorePath == "" {
		err = process.WriteCore(ctx, string(directory))
	}
	if err != nil {
		return nil, err
	}
	sourceFlags := listSourceFlags(supervisor.Directory(viewPath).GetWorkPath(), session.Sources)
	return slices.Concat([]string{"gdb", "--quiet"}, sourceFlags, []string{process.Image.GetExecutable(), filepath.Join(viewPath, process.CorePath)}, session.Argv), nil
}

// listSourceFlags returns the flags that make GDB search workPath, and then the directory of
// each of sources. A source name such as Meson's ../main.c is relative to a build directory
// that workPath lacks, so GDB can find it only by its base name.
func listSourceFlags(workPath string, sources map[string][]byte) (flags []string) {
	for name := range sources {
		flags = append(flags, "--directory="+filepath.Join(workPath, filepath.Dir(name)))
	}
	slices.Sort(flags)
	// GDB prepends each --directory to its search path, so the last flag is searched first.
	return append(slices.Compact(flags), "--directory="+workPath)
}

func writeSources(directory supervisor.Directory, sources map[string][]byte) error {
	root, err := os.OpenRoot(string(directory))
	if err != nil {
		return err
	}
	defer root.Close()
	for name, content := range sources {
		path := filepath.Join(supervisor.Directory("").GetWorkPath(), name)
		err = errors.Join(err, root.MkdirAll(filepath.Dir(path), 0o755), root.WriteFile(path, content, 0o644))
	}
	return err
}

// openViewCopy returns a copy of the root directory of the frozen or ended
// command c. The copy stays mounted until release is called.
func (p *linuxPlatform) openViewCopy(ctx context.Context, c *Command) (root *os.File, release func(), err error) {
	if !p.isIsolated() {
		root, err = kernel.OpenPath("/")
		return root, func() { root.Close() }, err
	}
	directory, err := supervisor.CreateDirectory(p.directory)
	if err != nil {
		return nil, nil, err
	}
	process, closeView, err := c.newSessionProcess(ctx, c.process.Argv, true, func() {})
	removeView := func() {
		closeView()
		_ = removal.RemoveTree(string(directory)) // The next agent removes what is left.
	}
	var tree processTree
	if err == nil {
		tree, err = p.prepareTree(directory, process)
	}
	if err != nil {
		removeView()
		return nil, nil, err
	}
	root = tree.(*supervisedTree).supervisor.socket.TakeFiles()[0]
	return root, func() {
		root.Close()
		tree.killProcesses() // This discards the prepared command.
		tree.releaseResources()
		removeView()
	}, nil
}
