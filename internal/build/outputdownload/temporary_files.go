package outputdownload

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

// nodeTemporaryPath is the TMPDIR of a test on a node.
const nodeTemporaryPath = command.SandboxPath + "/tmp"

// TemporaryFileInstaller copies what tests have left in the TMPDIR of their nodes to that of the user. It replaces no file,
// and enters only directories that it has created. The zero value is ready, and is safe for concurrent use.
type TemporaryFileInstaller struct {
	mutex sync.Mutex
	// isCreated is the set of the directories that it has created, relative to TMPDIR.
	isCreated map[string]bool
}

// InstallFiles takes the staged pb.FileReport.TemporaryFiles. It installs as many as it can, and returns the first error.
func (i *TemporaryFileInstaller) InstallFiles(staged StagedChanges) error {
	directory, err := filepath.Abs(os.TempDir())
	if err != nil {
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.isCreated == nil {
		i.isCreated = map[string]bool{".": true}
	}
	var directories StagedChanges
	for _, change := range staged {
		switch name := change.getRelativePath(); {
		case !fs.ValidPath(strings.ToValidUTF8(name, "_")) || !i.isCreated[path.Dir(name)]:
			err = cmp.Or(err, fmt.Errorf("%q is not in a directory that a test has created", name))
		case change.Kind == pb.FileKind_FILE_KIND_REGULAR:
			err = cmp.Or(err, change.copyFile(root, name))
		case change.Kind == pb.FileKind_FILE_KIND_LINK:
			target := change.Text
			if filetree.IsWithin(target, nodeTemporaryPath) {
				target = directory + target[len(nodeTemporaryPath):]
			}
			err = cmp.Or(err, root.Symlink(target, name))
		case change.Kind == pb.FileKind_FILE_KIND_DIRECTORY && !i.isCreated[name]:
			mkdirErr := root.Mkdir(name, 0o700)
			if err = cmp.Or(err, mkdirErr); mkdirErr == nil {
				i.isCreated[name], directories = true, append(directories, change)
			}
		}
	}
	for _, change := range slices.Backward(directories) {
		err = cmp.Or(err, root.Chmod(change.getRelativePath(), fs.FileMode(change.Permissions).Perm()))
	}
	return err
}

func (c stagedChange) getRelativePath() string { return strings.TrimPrefix(c.Path, "/") }

// copyFile creates name in root, which may be on another file system than c.stagingPath.
func (c stagedChange) copyFile(root *os.Root, name string) error {
	source, err := os.Open(c.stagingPath)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	if err := errors.Join(err, destination.Chmod(fs.FileMode(c.Permissions).Perm()), destination.Close()); err != nil {
		return errors.Join(err, root.Remove(name))
	}
	return root.Chtimes(name, time.Time{}, time.Unix(0, c.ModifiedNs))
}
