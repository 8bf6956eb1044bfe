package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"allstop/internal/base/filetree"
	"allstop/internal/exec/command/kernel"
)

// NewHostFilter implements command.Sandbox.NewHostFilter.
func (s *Sandbox) NewHostFilter(argv, env []string) func(string) bool {
	namedEntries := findNamedEntries(slices.Concat(argv, env))
	excludedPaths := slices.Concat([]string{SandboxPath, "/proc"}, systemHiddenPaths)
	return func(path string) bool {
		isWithin := func(directory string) bool { return filetree.IsWithin(path, directory) }
		if slices.ContainsFunc(excludedPaths, isWithin) || s.IsHiddenByOperator(path) {
			return false
		}
		return !isWithin("/dev") && !slices.ContainsFunc(privatePaths, isWithin) || slices.ContainsFunc(namedEntries, isWithin)
	}
}

// mountRoots calls mountSandbox, which hides the layers, and then mounts the overlay of request, if it has one.
func mountRoots(request *PrepareRequest, mountSandbox func(*PrepareRequest) error) error {
	overlay := request.Overlay
	if overlay == nil {
		return mountSandbox(request)
	}
	var layers []string
	for _, path := range append([]string{overlay.UpperDirectory, overlay.WorkDirectory}, overlay.LowerDirectories...) {
		handle, err := kernel.OpenPath(path)
		if err != nil {
			return err
		}
		defer handle.Close()
		layers = append(layers, kernel.GetHandlePath(handle))
	}
	if err := mountSandbox(request); err != nil {
		return err
	}
	target := Directory(SandboxPath).GetWorkPath()
	if len(overlay.Roots) > 0 {
		target = overlay.Roots[0]
	}
	for _, root := range overlay.Roots {
		if err := createMountPoint(root, request.Account); err != nil {
			return fmt.Errorf("create a mount point at %s: %w", root, err)
		}
	}
	// Without volatile, the end of each command would sync the whole file system of the upper layer. Without
	// index=off, the upper layer could not also be a lower layer of a session's overlay. xino gives all files one device number,
	// but makes a listing look up every entry, which the lower layer of a root overlay has only as a placeholder then.
	xino := "on"
	if overlay.IsRoot {
		xino = "off"
	}
	options := fmt.Sprintf("userxattr,volatile,index=off,xino=%s,upperdir=%s,workdir=%s,lowerdir=%s", xino, layers[0], layers[1], strings.Join(layers[2:], ":"))
	if err := mountFileSystem("overlay", target, unix.MS_NODEV, options); err != nil {
		return fmt.Errorf("%w; to show a command its source and build directories, a node needs Linux 5.11 with overlayfs, "+
			"and a data directory on a local file system that is not itself an overlay", err)
	}
	if overlay.IsRoot {
		unix.Umask(overlay.Umask)
		return enterRoot(target)
	}
	// Roots[0] is bound last, because that covers the top directory of the overlay, from which the others are bound.
	for index, root := range slices.Backward(overlay.Roots) {
		if err := bindPath(filepath.Join(overlay.Roots[0], strconv.Itoa(index)), root); err != nil {
			return err
		}
	}
	return nil
}

// enterRoot makes the mount at path, which is below SandboxPath, the root directory of the calling thread.
func enterRoot(path string) error {
	for _, directory := range KernelDirectories {
		if err := bindPath(directory, path+directory); err != nil {
			return err
		}
	}
	// pivot_root would visit every thread of the host, under a lock that all forks and exits need. A root
	// that covers the old one is as tight: ".." cannot leave it, and the kernel does not count it as a chroot.
	if err := cmp.Or(unix.Mount(SandboxPath, path+SandboxPath, "", unix.MS_BIND, ""), unix.Chdir(path), unix.Mount(".", "/", "", unix.MS_MOVE, "")); err != nil {
		return fmt.Errorf("cover the host's root with %s: %w", path, err)
	}
	if err := unix.Chroot("."); err != nil {
		return fmt.Errorf("change the root directory, for which an agent of root needs CAP_SYS_CHROOT: %w", err)
	}
	return nil
}

// createMountPoint makes path a directory that the commands of owner reach without a link. It writes nothing on the host.
func createMountPoint(path string, owner *kernel.Account) error {
	// The supervisor relies on these directories, with privileges that the command lacks.
	isWithin := func(directory string) bool { return filetree.IsWithin(path, directory) }
	if slices.ContainsFunc([]string{SandboxPath, "/proc", "/sys", "/dev"}, isWithin) && !isWithin(sharedMemoryPath) {
		return errors.New("the sandbox reserves this path")
	}
	parent := "/"
	for name := range strings.SplitSeq(path[1:], "/") {
		child := filepath.Join(parent, name)
		switch info, err := os.Lstat(child); {
		case hasPermission(child, owner, unix.X_OK):
			parent = child
			continue
		case err == nil && info.IsDir():
			return coverDirectory(child, path)
		case err != nil && slices.Contains(privatePaths, parent):
			return os.MkdirAll(path, 0o755)
		case !hasPermission(parent, owner, unix.R_OK):
			return coverDirectory(parent, path)
		}
		if err := addDirectoryEntry(parent, name); err != nil {
			return err
		}
		return coverDirectory(child, path)
	}
	return nil
}

// hasPermission reports whether path is a directory whose mode gives permission to the commands of owner.
func hasPermission(path string, owner *kernel.Account, permission uint32) bool {
	var status unix.Stat_t
	switch {
	case unix.Lstat(path, &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFDIR:
		return false
	case owner == nil:
		return unix.Access(path, permission) == nil
	case status.Uid == owner.Uid:
		permission <<= 6
	case status.Gid == owner.Gid || slices.Contains(owner.Groups, status.Gid):
		permission <<= 3
	}
	return status.Mode&permission != 0
}

// coverDirectory mounts a read-only tmpfs on directory that contains only the directories down to descendant.
func coverDirectory(directory, descendant string) error {
	if err := mountFileSystem("tmpfs", directory, 0, "mode=755"); err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(descendant, 0o755), mountFileSystem("tmpfs", directory, unix.MS_REMOUNT|unix.MS_RDONLY, ""))
}

// addDirectoryEntry replaces directory with a read-only mirror in which name is a directory.
func addDirectoryEntry(directory, name string) error {
	if directory != "/" {
		handle, err := kernel.OpenPath(directory)
		if err != nil {
			return err
		}
		defer handle.Close()
		return mirrorDirectory(kernel.GetHandlePath(handle), directory, nil, []string{name})
	}
	// A mount on "/" has no effect, so the new root is assembled on the sandbox's
	// working directory, which a command with an overlay does not use.
	assemblyPath := Directory(SandboxPath).GetWorkPath()
	if err := errors.Join(mirrorDirectory("/", assemblyPath, nil, []string{name}), unix.Chdir(assemblyPath)); err != nil {
		return err
	}
	if err := unix.PivotRoot(".", "."+assemblyPath); err != nil {
		return os.NewSyscallError("pivot_root", err)
	}
	// The old root stays mounted, because the layers are in it.
	return coverDirectory(assemblyPath, assemblyPath)
}
