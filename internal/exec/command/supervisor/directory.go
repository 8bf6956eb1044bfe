package supervisor

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"allstop/internal/base/keyvalue"
)

// The paths that an isolated command sees.
const (
	SandboxPath          = "/allstop"
	sandboxTemporaryPath = "/tmp"
)

// FirstProcessID is the pid of a command's first process.
const FirstProcessID = 100

// DefaultPath is the PATH of a command unless its env sets another.
const DefaultPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"

// Directory is the path of the directory that holds a command's working, home and temporary
// directories. It always belongs to the agent.
type Directory string

// CreateDirectory creates a Directory with a random name below parent.
func CreateDirectory(parent string) (Directory, error) {
	path, err := os.MkdirTemp(parent, "")
	if err != nil {
		return "", err
	}
	if err := Directory(path).CreateChildren(); err != nil {
		return "", errors.Join(err, os.RemoveAll(path))
	}
	return Directory(path), nil
}

// CreateChildren creates the directories of ListChildren.
func (d Directory) CreateChildren() error {
	for _, child := range d.ListChildren() {
		if err := os.Mkdir(child, 0o755); err != nil {
			return err
		}
	}
	return nil
}

// GetWorkPath returns the working directory.
func (d Directory) GetWorkPath() string { return filepath.Join(string(d), "work") }

func (d Directory) getHomePath() string { return filepath.Join(string(d), "home") }

func (d Directory) getTemporaryPath() string { return filepath.Join(string(d), "tmp") }

// ListChildren returns the working, home and temporary directories.
func (d Directory) ListChildren() []string {
	return []string{d.GetWorkPath(), d.getHomePath(), d.getTemporaryPath()}
}

// DirectoryView holds the paths under which a command sees its directories.
type DirectoryView struct {
	WorkPath, homePath, temporaryPath string
}

// GetView returns the paths that the command of d sees.
func (d Directory) GetView(isIsolated bool) DirectoryView {
	if isIsolated {
		d = SandboxPath
		return DirectoryView{d.GetWorkPath(), d.getHomePath(), sandboxTemporaryPath}
	}
	return DirectoryView{d.GetWorkPath(), d.getHomePath(), d.getTemporaryPath()}
}

// BuildEnvironment adds the defaults of PATH, HOME and TMPDIR to env.
func (v DirectoryView) BuildEnvironment(env []string) []string {
	environment := slices.Clone(env)
	addDefault := func(name, value string) {
		if !keyvalue.HasKey(env, name) {
			environment = append(environment, name+"="+value)
		}
	}
	addDefault("PATH", DefaultPath)
	addDefault("HOME", v.homePath)
	addDefault("TMPDIR", v.temporaryPath)
	return environment
}
