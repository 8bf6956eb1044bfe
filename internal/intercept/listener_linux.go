//go:build amd64 || arm64

package intercept

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// notification is struct seccomp_notif.
type notification struct {
	id                   uint64
	tid, _               uint32
	number, architecture uint32
	_                    uint64
	arguments            [6]uint64
}

// response is struct seccomp_notif_resp.
type response struct {
	id    uint64
	_     int64
	errno int32
	flags uint32
}

type server struct {
	descriptor uintptr
	handler    Handler
	// sharedDirectory is the working directory of all processes, or empty once one has left it.
	sharedDirectory string
	call            notification
	reply           response
	buffer          [unix.PathMax]byte
}

// ServeListener passes calls to handler until no thread has the filter, and closes listener. The first process must
// change to workingDirectory before it uses a relative path.
func ServeListener(listener *os.File, workingDirectory string, handler Handler) error {
	defer listener.Close()
	s := &server{descriptor: listener.Fd(), handler: handler, sharedDirectory: workingDirectory}
	// Since Linux 6.6, the caller and this thread can hand one processor to each other.
	_ = unix.IoctlSetInt(int(s.descriptor), unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP)
	// Before Linux 6.11, only poll reports the end of the last thread.
	for events := []unix.PollFd{{Fd: int32(s.descriptor), Events: unix.POLLIN}}; events[0].Revents&unix.POLLHUP == 0; {
		_, err := unix.Poll(events, -1)
		if err == nil && events[0].Revents&unix.POLLIN != 0 {
			err = s.serveCall()
		}
		// ENOENT means that a signal has interrupted the call.
		if err != nil && !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.ENOENT) {
			return fmt.Errorf("serve the seccomp listener: %w", err)
		}
	}
	return nil
}

// controlListener performs a request that does not wait.
func (s *server) controlListener(request uintptr, argument unsafe.Pointer) error {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, s.descriptor, request, uintptr(argument)); errno == 0 {
			return nil
		} else if errno != unix.EINTR {
			return errno
		}
	}
}

func (s *server) serveCall() error {
	s.call = notification{}
	if err := s.controlListener(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&s.call)); err != nil {
		return err
	}
	s.reply = response{id: s.call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	if s.reportCall() != nil {
		s.reply = response{id: s.call.id, errno: -int32(unix.EIO)}
	}
	return s.controlListener(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&s.reply))
}

func (s *server) reportCall() error {
	if s.reportTraceCall() {
		return nil
	}
	if s.call.architecture != nativeArchitecture {
		return s.handler.HandleUnobservable(errors.New("it ran a 32-bit program"))
	}
	description := callTable[s.call.number]
	switch description.kind {
	case kindSocket:
		s.handler.HandleNetwork()
		return nil
	case kindSocketAddress:
		return s.reportSocketAddress()
	case kindSignalAction:
		s.addRestartFlag()
		return nil
	case kindMount:
		return s.handler.HandleUnobservable(errors.New("it tried to mount a file system or to change its root directory"))
	default:
		return s.reportPaths(description)
	}
}

func (s *server) reportPaths(description callDescription) error {
	for _, argument := range description.paths {
		effect := argument.effect
		if argument.adjustEffect != nil {
			effect = argument.adjustEffect(effect, s.call.arguments[argument.flagsIndex])
		}
		path, err := s.readPath(argument, effect)
		if description.kind == kindChangeDirectory && path != s.sharedDirectory {
			s.sharedDirectory = ""
		}
		if err := s.reportPath(path, err, effect); err != nil {
			return err
		}
	}
	return nil
}

// reportPath ignores a readError for which the call itself fails, or which shows that the caller has died.
func (s *server) reportPath(path string, readError error, effect Effect) error {
	switch {
	case readError == nil && strings.HasPrefix(path, "/"):
		return s.handler.HandlePath(int(s.call.tid), path, effect)
	case readError == nil, errors.Is(readError, unix.EFAULT), errors.Is(readError, unix.ESRCH), errors.Is(readError, unix.ENOENT):
		return nil
	}
	return s.handler.HandleUnobservable(fmt.Errorf("the agent, which needs permission to trace it, cannot read a path from its memory: %w", readError))
}

// readPath returns no absolute path if there is nothing to report, as for a pipe.
func (s *server) readPath(argument pathArgument, effect Effect) (path string, err error) {
	if argument.pathIndex != noArgument {
		// An empty path stands for an open descriptor, which has been examined.
		if path, err = s.readString(s.call.arguments[argument.pathIndex]); err != nil || path == "" && effect&Reads == 0 {
			return "", err
		}
	}
	directory := int32(unix.AT_FDCWD)
	if argument.directoryIndex != noArgument {
		directory = int32(s.call.arguments[argument.directoryIndex])
	}
	return s.makeAbsolute(directory, path)
}

func (s *server) makeAbsolute(directory int32, path string) (string, error) {
	link := "/cwd"
	switch {
	case strings.HasPrefix(path, "/"):
		return path, nil
	case directory != unix.AT_FDCWD:
		link = "/fd/" + strconv.Itoa(int(directory))
	case s.sharedDirectory != "":
		return s.sharedDirectory + "/" + path, nil
	}
	size, err := unix.Readlink("/proc/"+strconv.Itoa(int(s.call.tid))+link, s.buffer[:])
	if err != nil {
		return "", err
	}
	return string(s.buffer[:size]) + "/" + path, nil
}

// readMemory returns fewer than size bytes if the rest is not mapped. The result is valid until the next read.
func (s *server) readMemory(address uint64, size int) ([]byte, error) {
	size, err := unix.ProcessVMReadv(int(s.call.tid), []unix.Iovec{{Base: &s.buffer[0], Len: uint64(size)}},
		[]unix.RemoteIovec{{Base: uintptr(address), Len: size}}, 0)
	return s.buffer[:max(size, 0)], err
}

// readString returns EFAULT for a string that the kernel refuses too.
func (s *server) readString(address uint64) (string, error) {
	const usualSize = 256
	for _, size := range [...]int{usualSize, len(s.buffer)} {
		content, err := s.readMemory(address, size)
		if err != nil {
			return "", err
		}
		if end := bytes.IndexByte(content, 0); end >= 0 {
			return string(content[:end]), nil
		}
	}
	return "", unix.EFAULT
}

func (s *server) reportSocketAddress() error {
	const familySize = 2
	var path string
	address, err := s.readMemory(s.call.arguments[1], int(min(uint32(s.call.arguments[2]), unix.SizeofSockaddrUnix)))
	if len(address) > familySize && binary.NativeEndian.Uint16(address) == unix.AF_UNIX {
		if name, _, _ := bytes.Cut(address[familySize:], []byte{0}); len(name) > 0 {
			path, err = s.makeAbsolute(unix.AT_FDCWD, string(name))
		} else {
			// An abstract address belongs to the node's network.
			s.handler.HandleNetwork()
		}
	}
	return s.reportPath(path, err, FollowsLink|Writes)
}

// addRestartFlag adds SA_RESTART to an action for SIGCHLD. A shell without it would get EINTR from an intercepted
// call during which a child exits, and does not expect that from stat or open.
func (s *server) addRestartFlag() {
	// The kernel's struct sigaction begins with the handler and the flags. SIG_DFL and SIG_IGN are 0 and 1.
	const flagsOffset, prefixSize, ignoreHandler, restartFlag = 8, 16, 1, 0x10000000
	address := s.call.arguments[1]
	action, _ := s.readMemory(address, prefixSize)
	if len(action) < prefixSize || binary.NativeEndian.Uint64(action) <= ignoreHandler {
		return
	}
	flags := binary.NativeEndian.Uint64(action[flagsOffset:])
	if flags&restartFlag != 0 || s.controlListener(unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&s.call.id)) != nil {
		return
	}
	binary.NativeEndian.PutUint64(action[flagsOffset:], flags|restartFlag)
	// C libraries pass a copy on the stack. An action in read-only memory stays as it is.
	_, _ = unix.ProcessVMWritev(int(s.call.tid), []unix.Iovec{{Base: &action[0], Len: prefixSize}},
		[]unix.RemoteIovec{{Base: uintptr(address), Len: prefixSize}}, 0)
}
