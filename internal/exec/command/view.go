package command

import (
	"path/filepath"

	"allstop/internal/exec/command/supervisor"
)

// SandboxPath holds the command's own directories.
const SandboxPath = supervisor.SandboxPath

// FirstProcessID is the lowest pid of an isolated command. Lower ones belong to its supervisor.
const FirstProcessID = supervisor.FirstProcessID

// KernelDirectories are the directories that every sandbox takes from the node.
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
	// NewHostFilter returns a function that reports whether an isolated command with argv and env
	// sees the host's file at path, which must contain no link. The result is false within private
	// directories, hidden paths, /proc and /dev.
	NewHostFilter func(argv, env []string) func(path string) bool
	// IsHiddenByOperator reports whether path, which must contain no link, is hidden here but may be visible on another node.
	IsHiddenByOperator func(path string) bool
	// GetCorePath returns the path that the supervisor looks up before it observes a command, or "".
	GetCorePath func(workPath string) string
}

// DescribeSandbox returns the same description for the whole life of r.
func (r *Runner) DescribeSandbox() Sandbox { return r.platform.describeSandbox() }

// ListSearchPath returns the directories in which Argv[0] is searched.
func (p *Process) ListSearchPath() []string {
	return filepath.SplitList(supervisor.FindSearchPath(p.Env))
}

// IsInspection reports whether p, the argument of CopyOverlay, is only prepared and never started. An
// unwinder then reads its files, and the Observer sees none of those lookups.
func (p *Process) IsInspection() bool { return p.session.NeedsRoot }
