//go:build amd64 || arm64

package intercept

import (
	"errors"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// maxLinkCount is the number of links after which the kernel fails a lookup.
const maxLinkCount = 40

var errUnreproducibleLookup = errors.New("the agent cannot repeat the lookup")

// pathLookup resolves a name as the kernel would for a thread of a test. openat2 cannot do that: it would apply the agent's
// capabilities and /proc/self, and has no root directory for a relative name.
type pathLookup struct {
	tid int
	// overridesModes is set for a test of root. Any other owns all files of its overlay, so the owner's permissions apply.
	overridesModes bool
	root           unix.Statx_t
	// descriptor is -1, or an O_PATH descriptor of the file that the lookup has reached. status describes that file.
	descriptor int
	status     unix.Statx_t
}

func readStatus(directory int, name string, flags int, status *unix.Statx_t) error {
	return unix.Statx(directory, name, flags|unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS|unix.STATX_BTIME|unix.STATX_MNT_ID, status)
}

func (l *pathLookup) getProcessPath(name string) string { return "/proc/" + strconv.Itoa(l.tid) + name }
func (l *pathLookup) isInOverlay() bool                 { return l.descriptor >= 0 && l.status.Mnt_id == l.root.Mnt_id }
func (l *pathLookup) isDirectory() bool                 { return l.status.Mode&unix.S_IFMT == unix.S_IFDIR }

func (l *pathLookup) isInProcfs() bool {
	var fileSystem unix.Statfs_t
	return !l.isInOverlay() && unix.Fstatfs(l.descriptor, &fileSystem) == nil && fileSystem.Type == unix.PROC_SUPER_MAGIC
}

func (l *pathLookup) close() {
	if l.descriptor >= 0 {
		unix.Close(l.descriptor)
	}
}

// enterFile advances the lookup to name, which is absolute or relative to the present file.
func (l *pathLookup) enterFile(name string, flags int) error {
	descriptor, err := unix.Openat(l.descriptor, name, unix.O_PATH|unix.O_CLOEXEC|flags, 0)
	if errors.Is(err, unix.EACCES) && l.isInOverlay() {
		// Only an agent of root has the capabilities of a root user's test.
		return errUnreproducibleLookup
	} else if err != nil {
		return err
	}
	l.close()
	l.descriptor = descriptor
	return readStatus(descriptor, "", 0, &l.status)
}

// resolveName looks up name from the thread's descriptor directory. close must follow.
func (l *pathLookup) resolveName(directory int32, name string, followsLink bool) error {
	start := "/fd/" + strconv.Itoa(int(directory))
	if strings.HasPrefix(name, "/") {
		start = "/root"
	} else if directory == unix.AT_FDCWD {
		start = "/cwd"
	}
	err := readStatus(unix.AT_FDCWD, l.getProcessPath("/root"), 0, &l.root)
	if err == nil {
		err = l.enterFile(l.getProcessPath(start), 0)
	}
	if errors.Is(err, unix.EACCES) && strings.HasPrefix(start, "/fd/") {
		err = useDuplicateLink(l.tid, int(directory), func(link string) error { return l.enterFile(link, 0) })
	}
	for linkCount := 0; err == nil && name != ""; {
		component, rest, hasSlash := strings.Cut(name, "/")
		var target string
		if name = rest; component == "self" && strings.HasPrefix(strings.TrimLeft(rest, "/"), "task/") && l.isInProcfs() {
			// The agent's /proc has other ids for the threads than the sandbox's.
			target = strconv.Itoa(kernel.ParseInnerID(kernel.ReadThreadStatus(l.tid), "NStgid:"))
		} else if component != "" {
			target, err = l.enterComponent(component, hasSlash || followsLink)
		}
		switch {
		case err != nil:
		case target == "" && hasSlash && !l.isDirectory():
			err = unix.ENOTDIR
		case target == "":
		case linkCount == maxLinkCount:
			err = unix.ELOOP
		default:
			if linkCount, name = linkCount+1, target; hasSlash {
				name += "/" + rest
			}
			if target[0] == '/' {
				err = l.enterFile(l.getProcessPath("/root"), 0)
			}
		}
	}
	return err
}

// enterComponent advances the lookup, or returns the target of a link that the caller must follow.
func (l *pathLookup) enterComponent(name string, followsLink bool) (target string, err error) {
	switch isInProcfs := l.isInProcfs(); {
	case !l.isDirectory():
		return "", unix.ENOTDIR
	case l.isInOverlay() && l.status.Mode&unix.S_IXUSR == 0 && !l.overridesModes:
		return "", unix.EACCES
	case name == ".." && l.isInOverlay() && l.status.Ino == l.root.Ino:
		return "", nil
	case isInProcfs && name == "..":
		// The lookup may be in the agent's own /proc.
		return "", errUnreproducibleLookup
	case isInProcfs && followsLink && (name == "self" || name == "thread-self"):
		return "", l.enterFile(l.getProcessPath(""), 0)
	case isInProcfs && followsLink:
		// The links of a process lead to open files, which need not have a path. Those of the supervisor lead out of the sandbox.
		if err = l.enterFile(name, 0); err == nil && l.isDirectory() && !l.isInOverlay() && !l.isInProcfs() {
			err = errUnreproducibleLookup
		}
		return "", err
	case followsLink:
		var buffer [unix.PathMax]byte
		if size, err := unix.Readlinkat(l.descriptor, name, buffer[:]); err == nil {
			return string(buffer[:size]), nil
		}
	}
	return "", l.enterFile(name, unix.O_NOFOLLOW)
}
