// Package supervisor is the helper process that starts a command and outlasts it, and its protocol.
//
// A supervisor builds the command's sandbox, adopts its orphans, enforces its limits, and kills it when the socket
// to the agent closes. It runs one command at a time. Package command starts supervisors and reuses them.
package supervisor

import (
	"strings"
	"syscall"
	"time"
)

// KilledExitCode is the exit code after SIGKILL.
const KilledExitCode = 137

// GracePeriod is the default time between SIGTERM and SIGKILL.
const GracePeriod = 5 * time.Second

// Exit describes the end of a command.
type Exit struct {
	// Code is the exit code of the first process, or 128 plus the number of the signal that ended it.
	// It is -1 if the command never ran.
	Code int
	// Signal is the signal that ended the first process, or 0.
	Signal syscall.Signal
	// IsOutputTruncated is set if command.Command.ReadOutput omits a part of a stream.
	IsOutputTruncated bool
	// IsOutOfMemory is set if the command was killed at its memory limit.
	IsOutOfMemory bool
	// IsKilledOnRequest is set if a request to kill the command has preceded its failure. In-place commands do not report it.
	IsKilledOnRequest bool
	// HasOutgrownVolume is set if the command was killed at its VolumeLimits.
	HasOutgrownVolume bool
	// HasUncheckedWrites is set if the command could write to a disk while it traced one of its own threads, which the agent then cannot.
	HasUncheckedWrites bool
	// MayHaveShortTransfer is set if a freeze or the tracer may have left a system call of the command with a partial count.
	MayHaveShortTransfer bool
	// IsSupervisorLost is set if the command was killed because its supervisor ended.
	IsSupervisorLost bool
	// HasLeftProcesses is set if processes have outlived a first process that no signal has ended. Only those of an in-place command keep running.
	HasLeftProcesses bool
	// Survivors describes the processes that were killed and have not exited, and is usually empty. They run no user code.
	Survivors string
}

// SignalRequest is one step in ending a command.
type SignalRequest struct {
	// Signal, unless 0, goes to the process group of the command. A console command gets none, because it has no group of its own.
	Signal syscall.Signal
	// IsForFirstProcess sends Signal to the first process instead of the group.
	IsForFirstProcess bool
	// ReachesSharedGroup also sends Signal to each process of the command that is in the group PrepareRequest.ProcessGroupID.
	ReachesSharedGroup bool
	// ReachesAllProcesses sends Signal once to each process of the command instead, parents first.
	ReachesAllProcesses bool
	// AwaitsDescendants makes the command last until all of its processes have exited.
	AwaitsDescendants bool
	// EndsWithFirstProcess makes the command end once its first process has exited, even if another one has its output open.
	// Signal is then sent only if the first process still exists.
	EndsWithFirstProcess bool
}

// VolumeLimits bound, in bytes, the files of a command's volume, and their sum with the memory of its processes.
type VolumeLimits struct {
	FileSize, TotalSize int64
}

// SessionView is what a supervisor must know about the examined command.
type SessionView struct {
	Directory  Directory
	Argv       []string
	IsTerminal bool
	// NeedsRoot requests the view's root directory with the reply to the preparation.
	NeedsRoot bool
}

// KernelDirectories are the directories that every sandbox takes from the node, even if Overlay.IsRoot is set.
var KernelDirectories = []string{"/dev", "/proc"}

// Overlay describes an overlay file system. The command sees the overlay's subdirectory "0"
// at Roots[0], "1" at Roots[1], and so on. The roots need not exist on the host. The command
// must not be able to reach the layers by any other path.
type Overlay struct {
	Roots []string
	// IsRoot makes the whole overlay the command's root directory instead. It must have the KernelDirectories and SandboxPath.
	IsRoot bool
	// Umask is that of the command, if IsRoot is set.
	Umask int
	// UnifiesDevices is as in intercept.Config. It needs IsRoot and an observed command that is not a test.
	UnifiesDevices bool
	// LowerDirectories has the uppermost one first.
	LowerDirectories              []string
	UpperDirectory, WorkDirectory string
}

// GetMountPoint returns a directory that is on the overlay, as the command sees it.
func (o *Overlay) GetMountPoint() string {
	if o.IsRoot {
		return "/"
	}
	return o.Roots[0]
}

// BazelUmask is the umask that Bazel gives its actions, whatever that of the user.
const BazelUmask = 0o022

// FindSearchPath returns the PATH of a command with env.
func FindSearchPath(env []string) string {
	searchPath := DefaultPath
	for _, entry := range env {
		if value, found := strings.CutPrefix(entry, "PATH="); found {
			searchPath = value
		}
	}
	return searchPath
}
