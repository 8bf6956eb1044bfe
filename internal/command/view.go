package command

import (
	"path/filepath"
	"strings"
)

// SandboxPath holds the command's own directories.
const SandboxPath = sandboxPath

// KernelDirectories are the node's in every sandbox.
var KernelDirectories = []string{"/dev", "/proc"}

// Overlay describes an overlay file system. Its subdirectory with the name i appears at Roots[i], which need not
// exist on the host. The command must not be able to reach the layers by any other path.
type Overlay struct {
	Roots []string
	// IsRoot makes the whole overlay the command's root directory instead. It must have the KernelDirectories and SandboxPath.
	IsRoot bool
	// Umask is that of the command, if IsRoot is set.
	Umask int
	// LowerDirectories has the uppermost one first.
	LowerDirectories              []string
	UpperDirectory, WorkDirectory string
}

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
	return filepath.SplitList(findSearchPath(p.Env))
}

// IsInspection reports whether the process of CopyOverlay never starts. Its files are then read without an Observer.
func (p *Process) IsInspection() bool { return p.session.NeedsRoot }

func findSearchPath(env []string) string {
	searchPath := defaultPath
	for _, entry := range env {
		if value, found := strings.CutPrefix(entry, "PATH="); found {
			searchPath = value
		}
	}
	return searchPath
}
