//go:build amd64 || arm64

package intercept

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"allstop/internal/base/filestamp"
)

// maxLongPathCount bounds the memory of a longPathCache to a few MiB.
const maxLongPathCount = 1024

// longPathCache maps the inode number of a directory to its last known path,
// for paths that exceed PATH_MAX. The zero value is empty.
type longPathCache map[uint64]string

// findPath returns the path, as thread tid sees it, of the directory that link refers to, even if
// that path exceeds PATH_MAX. Like getcwd(3), it looks up the name of each directory in its
// parent, until the cache or the kernel has the path of an ancestor.
func (c *longPathCache) findPath(tid int, link string) (path string, err error) {
	directory, err := os.OpenFile(link, unix.O_PATH|unix.O_DIRECTORY, 0)
	if errors.Is(err, unix.ENOTDIR) {
		return "", unix.ENOENT // An open file has been reported already.
	}
	info, statErr := directory.Stat()
	err = cmp.Or(err, statErr)
	for suffix := ""; err == nil; {
		var prefix, name string
		if prefix, err = c.readPath(tid, directory); !errors.Is(err, unix.ENAMETOOLONG) {
			if path = prefix + suffix; err == nil {
				c.addPath(info, path)
			}
			break
		}
		var parent *os.File
		if name, err = findNameInParent(getDescriptorLink(directory)); err == nil {
			parent, err = os.OpenFile(getDescriptorLink(directory)+"/..", unix.O_PATH, 0)
		}
		directory.Close()
		directory, suffix = parent, "/"+name+suffix
	}
	directory.Close()
	return path, err
}

func getDescriptorLink(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

// readPath fails with ENAMETOOLONG if neither the cache nor the kernel has the path of directory.
func (c *longPathCache) readPath(tid int, directory *os.File) (string, error) {
	info, err := directory.Stat()
	if err != nil {
		return "", err
	}
	// A rename may have changed the path.
	if path := (*c)[filestamp.NewStamp(info).Inode]; path != "" && resolvesToDirectory(tid, path, info) {
		return path, nil
	}
	return os.Readlink(getDescriptorLink(directory))
}

func (c *longPathCache) addPath(directory fs.FileInfo, path string) {
	if len(*c) == 0 || len(*c) == maxLongPathCount {
		*c = longPathCache{}
	}
	(*c)[filestamp.NewStamp(directory).Inode] = path
}

// OpenLongPath returns an O_PATH file for the absolute path in the root directory of thread
// tid. path may exceed PATH_MAX. No link is followed.
func OpenLongPath(tid int, path string) (*os.File, error) {
	const flags = unix.O_PATH | unix.O_CLOEXEC
	descriptor, err := unix.Open(fmt.Sprint("/proc/", tid, "/root"), flags, 0)
	for path != "" && err == nil {
		end := len(path)
		if end >= unix.PathMax {
			end = max(strings.LastIndexByte(path[:unix.PathMax], '/'), 1)
		}
		parent := descriptor
		descriptor, err = unix.Openat2(parent, path[1:end], &unix.OpenHow{Flags: flags | unix.O_NOFOLLOW, Resolve: unix.RESOLVE_NO_SYMLINKS})
		unix.Close(parent)
		path = path[end:]
	}
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), ""), nil
}

// resolvesToDirectory reports whether OpenLongPath finds the directory expected at path.
func resolvesToDirectory(tid int, path string, expected fs.FileInfo) bool {
	file, err := OpenLongPath(tid, path)
	if err != nil {
		return false
	}
	defer file.Close()
	info, err := file.Stat()
	return err == nil && os.SameFile(info, expected)
}

// ReadLongLink is os.Readlink for the absolute path in the root directory of thread tid.
// path may exceed PATH_MAX, and must have no link among its directories.
func ReadLongLink(tid int, path string) (string, error) {
	file, err := OpenLongPath(tid, path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	var target [unix.PathMax]byte
	size, err := unix.Readlinkat(int(file.Fd()), "", target[:])
	if errors.Is(err, unix.ENOENT) {
		// With an empty name, readlinkat returns ENOENT for a file that is not a link.
		err = unix.EINVAL
	}
	return string(target[:max(size, 0)]), err
}

func findNameInParent(directory string) (string, error) {
	expected, statErr := os.Stat(directory)
	entries, err := os.ReadDir(directory + "/..")
	if err := errors.Join(statErr, err); err != nil {
		return "", err
	}
	for _, entry := range entries {
		if entry.Type() != fs.ModeDir {
			continue
		}
		if info, err := entry.Info(); err == nil && os.SameFile(info, expected) {
			return entry.Name(), nil
		}
	}
	return "", unix.ENOENT
}
