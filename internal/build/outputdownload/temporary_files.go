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
	"time"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/base/sparse"
	"allstop/internal/exec/command"
)

// nodeTemporaryPath is the TMPDIR of a test on a node.
const nodeTemporaryPath = command.SandboxPath + "/tmp"

// InstallTemporaryFiles copies the staged pb.FileReport.TemporaryFiles to a new directory in the user's TMPDIR, where no later
// test finds them: their content may name nodeTemporaryPath. It installs as many as it can, and returns the first error.
// directory is empty if none was created.
func InstallTemporaryFiles(staged StagedChanges) (directory string, err error) {
	parent, err := filepath.Abs(os.TempDir())
	if err != nil {
		return "", err
	}
	if directory, err = os.MkdirTemp(parent, "allstop-failed-test-"); err != nil {
		return "", err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return directory, err
	}
	defer root.Close()
	isCreated := map[string]bool{".": true}
	var directories StagedChanges
	for _, change := range staged {
		switch name := change.getRelativePath(); {
		case !fs.ValidPath(strings.ToValidUTF8(name, "_")) || !isCreated[path.Dir(name)]:
			err = cmp.Or(err, fmt.Errorf("%q is not in a directory that a test has created", name))
		case change.Kind == pb.FileKind_FILE_KIND_REGULAR:
			err = cmp.Or(err, change.copyFile(root, name))
		case change.Kind == pb.FileKind_FILE_KIND_LINK:
			target := change.Text
			if filetree.IsWithin(target, nodeTemporaryPath) {
				target = directory + target[len(nodeTemporaryPath):]
			}
			err = cmp.Or(err, root.Symlink(target, name))
		case change.Kind == pb.FileKind_FILE_KIND_DIRECTORY && !isCreated[name]:
			mkdirErr := root.Mkdir(name, 0o700)
			if err = cmp.Or(err, mkdirErr); mkdirErr == nil {
				isCreated[name], directories = true, append(directories, change)
			}
		}
	}
	for _, change := range slices.Backward(directories) {
		err = cmp.Or(err, root.Chmod(change.getRelativePath(), fs.FileMode(change.Permissions).Perm()|0o700)) // The user must be able to remove the copy.
	}
	return directory, err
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
	_, err = io.Copy(sparse.NewWriter(destination), source)
	if err := errors.Join(err, destination.Chmod(fs.FileMode(c.Permissions).Perm()), destination.Close()); err != nil {
		return errors.Join(err, root.Remove(name))
	}
	return root.Chtimes(name, time.Time{}, time.Unix(0, c.ModifiedNs))
}
