package exclusion

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// notifier is an inotify descriptor. The kernel queues an event before open returns, so a reader cannot write before its event is visible.
type notifier int

func newNotifier() notifier {
	descriptor, _ := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC) // After an error, each use of -1 fails and counts as a read.
	return notifier(descriptor)
}

func (n notifier) Close() error { return unix.Close(int(n)) }

func (n notifier) addWatch(name string) (int, error) {
	return unix.InotifyAddWatch(int(n), name, unix.IN_OPEN|unix.IN_ACCESS|unix.IN_MOVE_SELF|unix.IN_DONT_FOLLOW)
}

// readEvents empties the queue, and returns false if events were lost.
func (n notifier) readEvents(handleEvent func(descriptor int, isRemoved bool)) (isComplete bool) {
	var buffer [256 * unix.SizeofInotifyEvent]byte
	for isComplete = true; ; {
		size, err := unix.Read(int(n), buffer[:])
		if err != nil {
			return isComplete && errors.Is(err, unix.EAGAIN)
		}
		// The event of a regular file has no name.
		for event := range slices.Chunk(buffer[:size], unix.SizeofInotifyEvent) {
			mask := binary.NativeEndian.Uint32(event[4:])
			isComplete = isComplete && mask&unix.IN_Q_OVERFLOW == 0
			handleEvent(int(int32(binary.NativeEndian.Uint32(event))), mask&unix.IN_IGNORED != 0)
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
