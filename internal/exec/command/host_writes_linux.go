package command

import (
	"errors"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/supervisor"
	"allstop/internal/exec/intercept"
)

// hostWriteObserver begins the tracing of a command with a volume before it writes to any other file system.
// It also has the result of a call read that opens a pseudo-terminal, since kernel.pty.max counts those of all devpts instances.
type hostWriteObserver struct {
	intercept.Handler
	shortages   *shortageWatch
	launcherTID int
}

// HandlePath asks the other Handler first, because an overlay would cache the result of a lookup that it has not prepared.
func (o *hostWriteObserver) HandlePath(tid int, path string, effect intercept.Effect) error {
	if err := o.Handler.HandlePath(tid, path, effect); err != nil {
		return err
	}
	switch {
	case tid == o.launcherTID || !effect.MayAllocate():
	case o.shortages.hasHostPaths && mayLackSpace(tid, path, effect):
		return o.shortages.traceCall(tid)
	case effect&intercept.Writes != 0 && isTerminalMultiplexer(tid, path):
		return o.shortages.traceOneCall(tid)
	}
	return nil
}

func openRoot(tid int) (descriptor int, err error) {
	return unix.Open("/proc/"+strconv.Itoa(tid)+"/root", unix.O_PATH|unix.O_CLOEXEC, 0)
}

// isTerminalMultiplexer reports whether the absolute path leads tid to a ptmx device.
func isTerminalMultiplexer(tid int, path string) bool {
	root, err := openRoot(tid)
	if err != nil {
		return true
	}
	defer unix.Close(root)
	file, err := unix.Openat2(root, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT})
	if err != nil {
		return !errors.Is(err, unix.ENOENT)
	}
	defer unix.Close(file)
	var status unix.Stat_t
	return unix.Fstat(file, &status) != nil || status.Mode&unix.S_IFMT == unix.S_IFCHR && uint64(status.Rdev) == unix.Mkdev(5, 2) //nolint:unconvert // The type differs between architectures.
}

// HandleUnobservable assumes that the paths which go unreported are the host's.
func (o *hostWriteObserver) HandleUnobservable(cause error) error {
	if o.shortages.hasHostPaths {
		o.shortages.traceSystemCalls(0)
	}
	return o.Handler.HandleUnobservable(cause)
}

// mayLackSpace is false if a call of tid with effect on the absolute path is known to need no space outside the command's memory.
func mayLackSpace(tid int, path string, effect intercept.Effect) bool {
	if path == "/dev/stdout" || path == "/dev/stderr" {
		return false // The call that has opened that file has been examined.
	}
	root, err := openRoot(tid)
	if err != nil {
		return true
	}
	defer unix.Close(root)
	openPath := func(path string, flags uint64) (int, error) {
		return unix.Openat2(root, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC | flags, Resolve: unix.RESOLVE_IN_ROOT})
	}
	// A missing file would be on the file system of its nearest ancestor.
	path, exists := "/"+strings.Trim(path, "/"), true // The path of a descriptor ends with a slash.
	file, err := openPath(path, unix.O_NOFOLLOW)
	for errors.Is(err, unix.ENOENT) && strings.Contains(path, "/") {
		path, exists = path[:strings.LastIndexByte(path, '/')], false
		file, err = openPath("/"+path, unix.O_NOFOLLOW)
	}
	if err != nil {
		return true
	}
	defer unix.Close(file)
	var status unix.Stat_t
	if unix.Fstat(file, &status) == nil && status.Mode&unix.S_IFMT == unix.S_IFLNK && (!exists || effect&intercept.FollowsLink != 0) {
		// The agent cannot follow a dangling link, or one in /proc/self.
		if file, err = openPath(path, 0); err != nil {
			return true
		}
		defer unix.Close(file)
		_ = unix.Fstat(file, &status) // The descriptor is valid.
	}
	if fileType := status.Mode & unix.S_IFMT; exists && (effect&intercept.Creates != 0 || fileType == unix.S_IFCHR || fileType == unix.S_IFIFO || fileType == unix.S_IFSOCK) {
		return false
	}
	var fileSystem unix.Statfs_t
	if unix.Fstatfs(file, &fileSystem) != nil {
		return true
	}
	isSharedMemory := fileSystem.Type == unix.TMPFS_MAGIC && strings.HasPrefix(path+"/", "/dev/shm/")
	return !isSharedMemory && int64(fileSystem.Blocks)*int64(fileSystem.Bsize) != supervisor.VolumeCapacity //nolint:unconvert // The type differs between architectures.
}

// absentObserver is the intercept.Handler of a command without a Process.Observer.
type absentObserver struct{}

func (absentObserver) HandlePath(int, string, intercept.Effect) error { return nil }
func (absentObserver) HandleNetwork() error                           { return nil }
func (absentObserver) HandleMachineState(error) error                 { return nil }
func (absentObserver) HandleUnobservable(error) error                 { return nil }
