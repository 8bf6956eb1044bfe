package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"allstop/internal/base/filetree"
	"allstop/internal/exec/command/kernel"
)

// A sandbox has two levels. A supervisor is the init process of a PID namespace, and has a mount namespace
// whose root mirrors the host's. Each command gets mount, IPC and UTS namespaces of its own, which belong to
// the supervisor's launcher thread until the command has ended. journal/command-isolation.md has the reasons.

const (
	sandboxHostName = "localhost"
	// sharedMemoryPath is a tmpfs of the command, whose content counts towards its memory limit.
	sharedMemoryPath = "/dev/shm"
)

var (
	// privatePaths are the directories in which any account can create files. Each command has its own.
	privatePaths = []string{sandboxTemporaryPath, "/var/tmp", "/run/lock", sharedMemoryPath}
	// systemHiddenPaths give access to other processes of the account: their cgroups, service manager and message queues.
	systemHiddenPaths = []string{"/sys/fs/cgroup", "/run/user", "/dev/mqueue"}
	// fileCapabilities are the only capabilities that a command of root keeps. None
	// of them gives access to a mount or to the supervisor.
	fileCapabilities = []int{unix.CAP_CHOWN, unix.CAP_DAC_OVERRIDE, unix.CAP_FOWNER, unix.CAP_FSETID, unix.CAP_KILL,
		unix.CAP_SETGID, unix.CAP_SETUID, unix.CAP_NET_BIND_SERVICE}
)

// Sandbox describes what the commands of a Runner must not see. Its paths are absolute and have no links.
type Sandbox struct {
	HiddenPaths []string
	// AgentDirectory is one of HiddenPaths.
	AgentDirectory string
	// ReplaceablePaths are hidden even if they are replaced while a command runs. Their last component may be a link.
	ReplaceablePaths []string
	// ReplaceableFile is hidden even if it is replaced while a command runs. It may be empty.
	ReplaceableFile string
}

func mountFileSystem(kind, target string, flags uintptr, options string) error {
	if err := unix.Mount(kind, target, kind, flags|unix.MS_NOSUID, options); err != nil {
		return fmt.Errorf("mount %s on %s: %w", kind, target, err)
	}
	return nil
}

func bindPath(source, target string) error {
	if err := unix.Mount(source, target, "", unix.MS_BIND|unix.MS_REC, ""); err != nil {
		return fmt.Errorf("bind %s to %s: %w", source, target, err)
	}
	return nil
}

// mirrorEntry creates target as a view of source, which has the file type of mode.
func mirrorEntry(source, target string, mode fs.FileMode) (err error) {
	switch {
	case mode&fs.ModeSymlink != 0:
		destination, err := os.Readlink(source)
		if err != nil {
			return err
		}
		return os.Symlink(destination, target)
	case mode.IsDir():
		err = os.Mkdir(target, 0o755)
	default:
		err = unix.Mknod(target, unix.S_IFREG|0o644, 0)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("create mount point %s: %w", target, err)
	}
	return bindPath(source, target)
}

// mirrorDirectory mounts on target a read-only directory with the entries of source. It leaves out
// omittedNames, and has an empty directory for each of addedNames that is not a directory of source.
// It has an empty file or directory for each entry among emptiedNames.
func mirrorDirectory(source, target string, omittedNames, addedNames []string, emptiedNames ...string) error {
	entries, err := os.ReadDir(source)
	var status unix.Stat_t
	if err = cmp.Or(err, unix.Stat(source, &status)); err != nil {
		return err
	}
	// A mirror must open nothing to commands of another account. Its owner needs to create the entries.
	options := fmt.Sprintf("mode=%o", status.Mode&0o7777|0o700)
	if err := mountFileSystem("tmpfs", target, 0, options); err != nil {
		return err
	}
	// In a user namespace, the supervisor and the commands have the only account.
	if err := os.Chown(target, int(status.Uid), int(status.Gid)); err != nil && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EPERM) {
		return err
	}
	for _, name := range addedNames {
		if err := os.Mkdir(filepath.Join(target, name), 0o755); err != nil {
			return err
		}
	}
	for _, entry := range entries {
		name := entry.Name()
		if slices.Contains(omittedNames, name) || slices.Contains(addedNames, name) && !entry.IsDir() {
			continue
		}
		var err error
		switch {
		case !slices.Contains(emptiedNames, name):
			err = mirrorEntry(filepath.Join(source, name), filepath.Join(target, name), entry.Type())
		case entry.IsDir():
			err = os.Mkdir(filepath.Join(target, name), 0o755)
		default:
			err = unix.Mknod(filepath.Join(target, name), unix.S_IFREG, 0)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return mountFileSystem("tmpfs", target, unix.MS_REMOUNT|unix.MS_RDONLY, "")
}

// replaceRoot gives the supervisor a root with a mount point for commands and with the /proc of its PID namespace.
func (s *Sandbox) replaceRoot() error {
	// With MS_SLAVE, later mounts of the host propagate into this namespace, and none propagates back.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("detach the mounts from the host's: %w", err)
	}
	// The new root is assembled on /proc, the only directory of the host that it does not mirror.
	const assemblyPath = "/proc"
	omittedNames := []string{"proc", strings.TrimPrefix(s.ReplaceableFile, "/")}
	if err := mirrorDirectory("/", assemblyPath, omittedNames, []string{"proc", SandboxPath[1:]}, listChildNames("/", s.ReplaceablePaths)...); err != nil {
		return err
	}
	if err := mountFileSystem("proc", assemblyPath+"/proc", unix.MS_NODEV|unix.MS_NOEXEC, ""); err != nil {
		return err
	}
	if err := os.Chdir(assemblyPath); err != nil {
		return err
	}
	if err := unix.PivotRoot(".", "."); err != nil {
		return os.NewSyscallError("pivot_root", err)
	}
	if err := unix.Unmount(".", unix.MNT_DETACH); err != nil {
		return fmt.Errorf("unmount the host's root: %w", err)
	}
	// A command of the same account could otherwise trace the supervisor, which sees every file.
	return errors.Join(os.Chdir("/"), unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0))
}

// enterNamespaces moves the calling thread into new namespaces, and does the
// part of their setup that is the same for all commands.
func enterNamespaces() error {
	if err := unix.Unshare(unix.CLONE_NEWNS | unix.CLONE_NEWIPC | unix.CLONE_NEWUTS); err != nil {
		return os.NewSyscallError("unshare", err)
	}
	if err := unix.Sethostname([]byte(sandboxHostName)); err != nil {
		return os.NewSyscallError("sethostname", err)
	}
	err := mountFileSystem("devpts", "/dev/pts", unix.MS_NOEXEC, "newinstance,ptmxmode=0666,mode=0620")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return dropCapabilities()
}

// mountView follows enterNamespaces, and gives the calling thread the view of the command of request.
func (s *Sandbox) mountView(request *PrepareRequest) error {
	if request.Overlay != nil && request.Overlay.IsRoot {
		return s.mountKernelView(request)
	}
	var namedEntries []*os.File
	replaceablePaths := s.listReplaceablePaths()
	argv := request.Argv
	if request.Session != nil {
		argv = request.Session.Argv
	}
	for _, path := range findNamedEntries(slices.Concat(argv, request.Env)) {
		if handle, err := kernel.OpenPath(path); err == nil {
			defer handle.Close()
			namedEntries = append(namedEntries, handle)
		}
	}
	if err := mountPrivatePaths(request, privatePaths); err != nil {
		return err
	}
	for _, handle := range namedEntries {
		if info, err := handle.Stat(); err != nil || info.Mode()&fs.ModeSymlink != 0 || handle.Name() == s.ReplaceableFile ||
			slices.Contains(replaceablePaths, handle.Name()) {
			continue
		} else if err := mirrorEntry(kernel.GetHandlePath(handle), handle.Name(), info.Mode()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return s.hidePaths(replaceablePaths, func(string) bool { return true })
}

// mountKernelView is mountView for a command that will see nothing of the host but the KernelDirectories.
func (s *Sandbox) mountKernelView(request *PrepareRequest) error {
	if err := mountPrivatePaths(request, []string{sharedMemoryPath}); err != nil {
		return err
	}
	return s.hidePaths(s.listReplaceablePaths(), func(path string) bool {
		return slices.ContainsFunc(KernelDirectories, func(directory string) bool { return filetree.IsWithin(path, directory) })
	})
}

// findNamedEntries returns the paths in texts that may be direct children of privatePaths. If such a path
// exists on the host, a user of the host has created it, because commands cannot. A command whose arguments
// or environment name it therefore sees it, like any other path of the host.
func findNamedEntries(texts []string) []string {
	var paths []string
	for _, parent := range privatePaths {
		for _, text := range texts {
			for _, rest := range strings.Split(text, parent+"/")[1:] {
				// The name ends at a slash, or earlier if the text is a script or a list.
				name, _, _ := strings.Cut(rest, "/")
				word := name[:strings.IndexAny(name+" ", " \t\r\n'\"`;:,&|<>()")]
				for _, candidate := range []string{name, word} {
					if filepath.IsLocal(candidate) && candidate != "." {
						paths = append(paths, parent+"/"+candidate)
					}
				}
			}
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

func mountPrivatePaths(request *PrepareRequest, paths []string) error {
	if err := mountDirectory(request); err != nil {
		return err
	}
	for _, path := range paths {
		var err error
		if path == sharedMemoryPath {
			err = mountFileSystem("tmpfs", path, unix.MS_NODEV, "mode=1777")
		} else {
			err = bindPath(Directory(SandboxPath).getTemporaryPath(), path)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// hidePaths covers each hidden directory with an empty one, and each hidden file with a device that cannot be opened.
// It skips the paths that the command cannot reach anyway.
func (s *Sandbox) hidePaths(replaceablePaths []string, isReachable func(path string) bool) error {
	if err := s.mirrorAncestors(slices.DeleteFunc(slices.Clone(replaceablePaths), func(path string) bool { return !isReachable(path) })); err != nil {
		return err
	}
	var emptyPath string
	for _, path := range slices.Concat(s.HiddenPaths, replaceablePaths, systemHiddenPaths) {
		if !isReachable(path) {
			continue
		}
		info, err := os.Stat(path)
		switch {
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission):
			continue
		case err != nil:
		case info.IsDir() && emptyPath != "":
			err = bindPath(emptyPath, path)
		case info.IsDir():
			err, emptyPath = mountFileSystem("tmpfs", path, unix.MS_RDONLY, "mode=755"), path
		default:
			if err = bindPath(os.DevNull, path); err == nil {
				err = mountFileSystem("none", path, unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY|unix.MS_NODEV|unix.MS_NOEXEC, "")
			}
		}
		if err != nil {
			return err
		}
	}
	// The kernel detaches a mount from a file when the host replaces the file. ReplaceableFile
	// is therefore hidden with a mirror of its directory that omits it.
	if _, err := os.Lstat(s.ReplaceableFile); err != nil || !isReachable(s.ReplaceableFile) {
		return nil //nolint:nilerr // The command cannot reach the file either.
	}
	return mirrorInPlace(filepath.Dir(s.ReplaceableFile), []string{filepath.Base(s.ReplaceableFile)}, nil)
}

// dropCapabilities limits the capabilities that children of the calling thread have
// after execve to fileCapabilities. The thread keeps its own.
func dropCapabilities() error {
	for capability := 0; ; capability++ {
		if slices.Contains(fileCapabilities, capability) {
			continue
		}
		if err := unix.Prctl(unix.PR_CAPBSET_DROP, uintptr(capability), 0, 0, 0); errors.Is(err, unix.EINVAL) {
			break // The kernel has no further capability.
		} else if err != nil {
			return fmt.Errorf("drop capability %d, which needs CAP_SETPCAP: %w", capability, err)
		}
	}
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	if err := unix.Capget(&header, &sets[0]); err != nil {
		return os.NewSyscallError("capget", err)
	}
	// This also empties the ambient set.
	sets[0].Inheritable, sets[1].Inheritable = 0, 0
	return os.NewSyscallError("capset", unix.Capset(&header, &sets[0]))
}
