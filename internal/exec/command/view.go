package command

import (
	"path/filepath"

	"allstop/internal/exec/command/supervisor"
)

// SandboxPath holds the command's own directories.
const SandboxPath = supervisor.SandboxPath

// KernelDirectories are the node's in every sandbox.
var KernelDirectories = supervisor.KernelDirectories

// Overlay describes the file system that shows a command its files.
type Overlay = supervisor.Overlay

// Sandbox describes how the commands of a Runner relate to its host.
type Sandbox struct {
	// IsIsolated must be set for a Process with an Overlay or an Observer.
	IsIsolated bool
	// HasOwnAccount is set if commands run as UID and GID instead of as the agent.
	HasOwnAccount bool
	UID, GID      int
	// CanExecute, which is nil unless HasOwnAccount, reports whether that account may execute or search a path of the host.
	CanExecute func(path string) bool
	// NewHostFilter returns a function that reports whether an isolated command sees a file of the host at a path
	// without links. It does not for its private directories, hidden paths and the kernel's file systems.
	NewHostFilter func(argv, env []string) func(path string) bool
	// GetCorePath returns the path that the supervisor looks up before it observes a command, or "".
	GetCorePath func(workPath string) string
}

// DescribeSandbox returns the same description for the whole life of r.
func (r *Runner) DescribeSandbox() Sandbox { return r.platform.describeSandbox() }

// ListSearchPath returns the directories in which Argv[0] is searched.
func (p *Process) ListSearchPath() []string {
	return filepath.SplitList(supervisor.FindSearchPath(p.Env))
}

// IsInspection reports whether the process of CopyOverlay never starts. Its files are then read without an Observer.
func (p *Process) IsInspection() bool { return p.session.NeedsRoot }
