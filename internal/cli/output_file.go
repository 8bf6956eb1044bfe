package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
)

// writeOutputFile is os.WriteFile, but a regular file at path stays unchanged if content does not fit on its disk.
// It writes in place, since a rename would drop the file's owner, ACL, hard links and open descriptors.
func writeOutputFile(path string, content []byte) error {
	info, err := os.Stat(path)
	isNew := err != nil
	if !isNew && !info.Mode().IsRegular() {
		return os.WriteFile(path, content, 0o666)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	if err = errors.Join(overwriteFile(file, content), file.Close()); err != nil && isNew {
		// The new file may be the target of a link that was dangling.
		targetPath, linkErr := filepath.EvalSymlinks(path)
		return errors.Join(err, linkErr, os.Remove(targetPath))
	}
	return err
}

// overwriteFile first appends content, which allocates its space and can be undone.
func overwriteFile(file *os.File, content []byte) error {
	previousSize, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync()); err != nil {
		return errors.Join(err, file.Truncate(previousSize))
	}
	if err := file.Truncate(int64(len(content))); err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	return errors.Join(err, file.Sync())
}
