package ninjabuild

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"unsafe"

	"allstop/internal/base/filestamp"
	"allstop/internal/language/ninja"
)

type fileKind uint8

const (
	kindMissing fileKind = iota
	kindRegular
	kindDirectory
	kindLink
	kindOther
)

// fileStatus is the result of stat. Times are in nanoseconds, and time is 0 only for a missing file.
type fileStatus struct {
	time, changeTime, size int64
	device, inode          uint64
	// errno is set if the path cannot be examined, in which case it counts as missing.
	errno         uint16
	permissions   uint16
	kind          fileKind
	hasOtherLinks bool
}

func (s fileStatus) exists() bool { return s.kind != kindMissing }

// getStamp returns the stamp of a regular file. It matches no file if time has replaced a negative modification time.
func (s fileStatus) getStamp() filestamp.Stamp {
	stamp := filestamp.Stamp{Device: s.device, Inode: s.inode, Size: s.size, ModifiedNs: s.time, ChangedNs: s.changeTime}
	if s.time == 1 {
		stamp.ModifiedNs = 0
	}
	return stamp
}

// computeSignature returns a hash that any change of the file alters.
func (s fileStatus) computeSignature() uint64 {
	return mixHash(uint64(s.kind)|uint64(s.errno)<<8, uint64(s.time), uint64(s.changeTime), uint64(s.size), s.inode)
}

func mixHash(hash uint64, fields ...uint64) uint64 {
	for _, field := range fields {
		hash = (hash ^ hash>>32 ^ field) * 0x9e3779b97f4a7c15
	}
	return hash
}

// directory is the build directory, from which relative paths start. The process may have another working directory.
type directory struct {
	// path is absolute, and has no symbolic links.
	path string
	file *os.File
	// descriptor is that of file.
	descriptor int
	// isReadOnly suppresses all writes to logs, and isStateReadOnly those to .allstop.
	isReadOnly, isStateReadOnly bool
}

func openDirectory(name string) (*directory, error) {
	if runtime.GOOS != "linux" {
		return nil, fmt.Errorf("a build directory on %s is not supported; expected Linux", runtime.GOOS)
	}
	// filepath.Abs would apply ".." to the logical working directory.
	resolved, err := filepath.EvalSymlinks(name)
	if err == nil && !path.IsAbs(resolved) {
		var current string
		current, err = syscall.Getwd()
		resolved = path.Join(current, resolved)
	}
	if err != nil {
		return nil, fmt.Errorf("chdir to '%s' - %w", name, unwrapPathError(err))
	}
	file, err := os.Open(resolved)
	if err != nil {
		return nil, err
	}
	return &directory{path: resolved, file: file, descriptor: int(file.Fd())}, nil
}

func unwrapPathError(err error) error {
	if pathError, found := errors.AsType[*fs.PathError](err); found {
		return pathError.Err
	}
	return err
}

func (d *directory) Close() { _ = d.file.Close() }

func (d *directory) resolvePath(name string) string {
	if path.IsAbs(name) {
		return name
	}
	return d.path + "/" + name
}

// containsPath reports whether the clean path name is below the build directory.
func (d *directory) containsPath(name string) bool {
	return filepath.IsLocal(name) && name != "." || strings.HasPrefix(name, d.path+"/")
}

// statFile follows symbolic links, as Ninja does.
func (d *directory) statFile(name string) fileStatus { return statAt(d.descriptor, name, true) }

func (d *directory) statLink(name string) fileStatus { return statAt(d.descriptor, name, false) }

// statNodes is statFile for each of nodes, in parallel.
func (d *directory) statNodes(nodes []*ninja.Node) []fileStatus {
	statuses := make([]fileStatus, len(nodes))
	forEachChunk(len(nodes), func(start, end int) {
		for index := start; index < end; index++ {
			statuses[index] = d.statFile(nodes[index].Path)
		}
	})
	return statuses
}

func (d *directory) createParent(name string) error {
	if parent := path.Dir(name); parent != "." && !d.statFile(parent).exists() {
		return os.MkdirAll(d.resolvePath(parent), 0o777)
	}
	return nil
}

// removeFile accepts a missing file.
func (d *directory) removeFile(name string) error {
	if err := os.Remove(d.resolvePath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// readText returns the content of a file, and records its version in sources, which may be nil.
func (d *directory) readText(name string, sources *observations) (string, error) {
	if sources != nil {
		sources.addContent(name, d.statFile(name))
	}
	content, err := os.ReadFile(d.resolvePath(name))
	if err != nil {
		return "", fmt.Errorf("loading '%s': %w", name, unwrapPathError(err))
	}
	return convertToString(content), nil
}

// convertToString does not copy content, which must never change again.
func convertToString(content []byte) string {
	return unsafe.String(unsafe.SliceData(content), len(content))
}

// walkFiles calls visit for root and all below it, except for the files of Allstop and Ninja. It skips what it cannot read.
func (d *directory) walkFiles(root string, visit func(name string, entry fs.DirEntry)) {
	_ = fs.WalkDir(os.DirFS(d.resolvePath(root)), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.Name() == stateDirectory && entry.IsDir():
			return fs.SkipDir
		case !strings.HasPrefix(entry.Name(), ".ninja_"):
			visit(path.Join(root, name), entry)
		}
		return nil
	})
}
