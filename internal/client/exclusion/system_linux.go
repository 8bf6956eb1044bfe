package exclusion

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// notifier is an inotify descriptor. The kernel queues an event before open returns, so a reader cannot write before its event is visible.
type notifier struct {
	descriptor int
	file       *os.File
}

func newNotifier() notifier {
	descriptor, _ := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC) // After an error, each use of -1 fails and counts as a read.
	return notifier{descriptor, os.NewFile(uintptr(descriptor), "inotify")}
}

func (n notifier) Close() error { return n.file.Close() }

func (n notifier) addWatch(name string) (int, error) {
	return unix.InotifyAddWatch(n.descriptor, name, unix.IN_OPEN|unix.IN_ACCESS|unix.IN_MOVE_SELF|unix.IN_DONT_FOLLOW)
}

// addDirectoryWatch watches for new entries.
func (n notifier) addDirectoryWatch(name string) (int, error) {
	return unix.InotifyAddWatch(n.descriptor, name, unix.IN_CREATE|unix.IN_MOVED_TO|unix.IN_ONLYDIR|unix.IN_DONT_FOLLOW)
}

// waitForEvents blocks until the queue is not empty. It returns false once n is closed.
func (n notifier) waitForEvents() bool {
	raw, err := n.file.SyscallConn()
	return err == nil && raw.Read(func(descriptor uintptr) bool {
		size, _ := unix.IoctlGetUint32(int(descriptor), unix.TIOCINQ) // It cannot fail for an open descriptor.
		return size > 0
	}) == nil
}

// readEvents empties the queue, and returns false if events were lost.
func (n notifier) readEvents(handleEvent func(event)) (isComplete bool) {
	var buffer [256 * unix.SizeofInotifyEvent]byte
	for isComplete = true; ; {
		size, err := unix.Read(n.descriptor, buffer[:])
		if err != nil {
			return isComplete && errors.Is(err, unix.EAGAIN)
		}
		for events := buffer[:size]; len(events) > 0; {
			mask, end := binary.NativeEndian.Uint32(events[4:]), unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:])
			isComplete = isComplete && mask&unix.IN_Q_OVERFLOW == 0
			handleEvent(event{
				descriptor: int(int32(binary.NativeEndian.Uint32(events))), name: unix.ByteSliceToString(events[unix.SizeofInotifyEvent:end]),
				isDirectory: mask&unix.IN_ISDIR != 0, isWatchRemoved: mask&unix.IN_IGNORED != 0,
			})
			events = events[end:]
		}
	}
}

// isMountPoint sends no request to the mounted file system.
func isMountPoint(name string) bool {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, name, unix.AT_STATX_DONT_SYNC|unix.AT_NO_AUTOMOUNT|unix.AT_SYMLINK_NOFOLLOW, 0, &status)
	return err == nil && status.Attributes&(unix.STATX_ATTR_MOUNT_ROOT|unix.STATX_ATTR_AUTOMOUNT) != 0
}

// hasOwnUserID reports whether the peer of connection has the effective uid of this process.
func hasOwnUserID(connection *net.UnixConn) (isOwn bool) {
	raw, err := connection.SyscallConn()
	return err == nil && raw.Control(func(descriptor uintptr) {
		peer, err := unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
		isOwn = err == nil && int(peer.Uid) == os.Geteuid()
	}) == nil && isOwn
}

// readBirthNs returns 0 if the file system does not record when name was created.
func readBirthNs(name string) int64 {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, name, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
}
