package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"allstop/internal/native"
	"allstop/internal/pb"
	"allstop/internal/removal"
)

// prepareSession fills directory, which belongs to the session's own command, and returns the session's argv.
func (p *linuxPlatform) prepareSession(ctx context.Context, c *Command, state *stableState, session Session, directory commandDirectory) ([]string, error) {
	viewPath := sandboxPath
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
	if err == nil && process.corePath == "" {
		err = process.writeCore(ctx, directory)
	}
	if err != nil {
		return nil, err
	}
	return slices.Concat([]string{"gdb", "--quiet", process.image.GetExecutable(), filepath.Join(viewPath, process.corePath)}, session.Argv), nil
}

func writeSources(directory commandDirectory, sources map[string][]byte) error {
	root, err := os.OpenRoot(string(directory))
	if err != nil {
		return err
	}
	defer root.Close()
	for name, content := range sources {
		path := filepath.Join(commandDirectory("").getWorkPath(), name)
		err = errors.Join(err, root.MkdirAll(filepath.Dir(path), 0o755), root.WriteFile(path, content, 0o644))
	}
	return err
}

// selectProcess returns the process with pid, or the innermost one if pid is 0.
func (c *capture) selectProcess(pid int) (*capturedProcess, error) {
	if len(c.processes) == 0 {
		return nil, NoProcessError{fmt.Errorf("the command has ended without a core file: %s", cmp.Or(c.notice, "no process has crashed"))}
	}
	var summaries []*pb.NativeProcess
	var pids []int
	for _, process := range c.processes {
		summaries, pids = append(summaries, process.summary), append(pids, process.image.PID)
	}
	index := slices.Index(pids, cmp.Or(pid, int(native.ListInnermostFirst(summaries)[0].Pid)))
	if index < 0 {
		return nil, NoProcessError{fmt.Errorf("the command has no process with pid %d; its processes are %v", pid, pids)}
	}
	return c.processes[index], nil
}

// mountDirectory shows the directory of a command at sandboxPath. For a session, that of the examined command lies
// below it, and all changes go to memory.
func mountDirectory(request *prepareRequest) error {
	if request.Session == nil {
		return bindPath(string(request.Directory), sandboxPath)
	}
	return mountOverlay(sandboxPath, request.MemoryLimit, string(request.Directory), string(request.Session.Directory))
}

// mountOverlay mounts a copy-on-write union of the directories layers, topmost first, which holds up to sizeLimit bytes of changes.
func mountOverlay(target string, sizeLimit int64, layers ...string) error {
	// Handles have paths without the separators of the options, and still reach a layer that target covers.
	var handles []*os.File
	defer func() { closeFiles(handles) }()
	var failure error
	openLayer := func(path string) string {
		handle, err := openPath(path)
		handles, failure = append(handles, handle), errors.Join(failure, err)
		return getHandlePath(handle)
	}
	var lowerPaths []string
	for _, layer := range layers {
		lowerPaths = append(lowerPaths, openLayer(layer))
	}
	if err := mountFileSystem("tmpfs", target, 0, fmt.Sprint("size=", min(sizeLimit, 1<<50))); err != nil {
		return err
	}
	failure = errors.Join(failure, os.Mkdir(target+"/upper", 0o755), os.Mkdir(target+"/work", 0o755))
	options := fmt.Sprintf("userxattr,lowerdir=%s,upperdir=%s,workdir=%s", strings.Join(lowerPaths, ":"), openLayer(target+"/upper"), openLayer(target+"/work"))
	if failure != nil {
		return failure
	}
	return mountFileSystem("overlay", target, 0, options)
}

// protectHostFiles makes every mount read-only but the private ones, because the build may use any file that a command can write.
func protectHostFiles(overlay *Overlay) error {
	if err := unix.MountSetattr(unix.AT_FDCWD, "/", unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}); err != nil {
		return fmt.Errorf("make the node's files read-only, which needs Linux 5.12: %w", err)
	}
	writablePaths := slices.Concat(privatePaths, cmp.Or(overlay, &Overlay{}).Roots)
	if overlay != nil && overlay.IsRoot {
		writablePaths = []string{"/", sharedMemoryPath}
	}
	for _, path := range append(writablePaths, sandboxPath, "/proc") {
		err := unix.MountSetattr(unix.AT_FDCWD, path, 0, &unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("make %s writable: %w", path, err)
		}
	}
	return nil
}

// completeSessionView follows mountView on the launcher thread.
func (j *job) completeSessionView() error {
	if err := protectHostFiles(j.request.Overlay); err != nil || !j.request.Session.NeedsRoot {
		return err
	}
	root, err := openPath("/")
	if err == nil {
		j.replyFiles = append(j.replyFiles, root)
	}
	return err
}

// openViewCopy returns a copy of the root directory of the frozen or ended command c, whose mounts last until release.
func (p *linuxPlatform) openViewCopy(ctx context.Context, c *Command) (root *os.File, release func(), err error) {
	if !p.isIsolated() {
		root, err = openPath("/")
		return root, func() { root.Close() }, err
	}
	directory, err := createCommandDirectory(p.directory)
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
	root = tree.(*supervisedTree).supervisor.socket.takeFiles()[0]
	return root, func() {
		root.Close()
		tree.killProcesses() // This discards the prepared command.
		tree.releaseResources()
		removeView()
	}, nil
}

func closeFiles(files []*os.File) {
	for _, file := range files {
		file.Close()
	}
}
