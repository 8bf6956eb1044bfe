package artifact

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"allstop/internal/base/durablefile"
)

// formatVersion must change with the layout of a pin record. Records of another size are skipped as
// damaged, and copies without a pin are deleted.
const formatVersion = "2"

// substituteSuffix names a copy whose usual name leads to a damaged inode, which can be neither removed nor replaced.
const substituteSuffix = ".substitute"

// disk is the directory layout of a store, and the operations that tests intercept.
type disk struct {
	objectDirectory    string
	pinDirectory       string
	temporaryDirectory string

	objectSyncs, pinSyncs directorySyncs
	// substituted holds each digest whose file has substituteSuffix.
	substituted sync.Map

	writeAt  func(file *os.File, content []byte, offset int64) (int, error)
	syncFile func(file *os.File) error
	// isDiskFull is the argument of SetDiskCheck, or nil.
	isDiskFull func() bool
}

// openDisk creates the layout if needed, checks its version and deletes temporary files.
func openDisk(directory string) (*disk, error) {
	d := &disk{
		objectDirectory:    filepath.Join(directory, "objects"),
		pinDirectory:       filepath.Join(directory, "pins"),
		temporaryDirectory: filepath.Join(directory, "temporary"),
		writeAt:            (*os.File).WriteAt,
		syncFile:           (*os.File).Sync,
	}
	versionPath := filepath.Join(directory, "format_version")
	content, err := os.ReadFile(versionPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	// A version that is not a number comes from damage, or a crash during creation. The store is usable
	// anyway, because digests and checksums cover all its other files.
	version := strings.TrimSpace(string(content))
	if _, err := strconv.Atoi(version); err == nil && version != formatVersion {
		return nil, fmt.Errorf("format version is %q, expected %s", version, formatVersion)
	}
	if err := os.RemoveAll(d.temporaryDirectory); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	durablefile.SpreadSubdirectories(directory)
	for _, path := range []string{d.objectDirectory, d.pinDirectory, d.temporaryDirectory} {
		if err := os.MkdirAll(path, 0o700); err != nil {
			return nil, err
		}
	}
	if version != formatVersion {
		if err := os.WriteFile(versionPath, []byte(formatVersion+"\n"), 0o600); err != nil {
			return nil, err
		}
	}
	// The node's data directory, which is the parent, may be as new as the store.
	parent := filepath.Dir(directory)
	for _, path := range []string{versionPath, directory, parent, filepath.Dir(parent)} {
		if err := d.syncPath(path); err != nil && !errors.Is(err, fs.ErrPermission) {
			return nil, err
		}
	}
	return d, nil
}

func (d *disk) getObjectPath(name digest) string {
	path := filepath.Join(d.objectDirectory, name.String())
	if _, isSubstituted := d.substituted.Load(name); isSubstituted {
		return path + substituteSuffix
	}
	return path
}

// syncPath runs fsync on a file or directory.
func (d *disk) syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return d.syncFile(file)
}
