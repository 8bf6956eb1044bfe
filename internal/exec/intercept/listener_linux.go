//go:build amd64 || arm64

package intercept

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// notification is struct seccomp_notif.
type notification struct {
	id                   uint64
	tid, _               uint32
	number, architecture uint32
	returnAddress        uint64
	arguments            [6]uint64
}

// response is struct seccomp_notif_resp.
type response struct {
	id     uint64
	result int64
	errno  int32
	flags  uint32
}

// listenerConnection holds the buffers of one listener, so that a call allocates none.
type listenerConnection struct {
	descriptor   uintptr
	notification notification
	response     response
}

// ServeListener handles calls until no thread has the filter, and closes listener.
func (s *Server) ServeListener(listener *os.File) error {
	defer listener.Close()
	return s.ServeListenerUntil(listener, nil)
}

// ServeListenerUntil is ServeListener, but leaves listener open. It also returns, between two calls, once the pipe stop has no writer.
func (s *Server) ServeListenerUntil(listener, stop *os.File) error {
	return serveCalls(listener, stop, s.handleNotification)
}

// ContinueCalls lets the kernel perform all calls, until no thread has the filter.
func ContinueCalls(listener *os.File) error {
	return serveCalls(listener, nil, func(call, func() bool) (int64, bool, error) { return 0, false, nil })
}

// notificationHandler is the type of Server.handleNotification.
type notificationHandler func(c call, isWaiting func() bool) (result int64, hasResult bool, err error)

var receiptReportsEnd = sync.OnceValue(func() bool { return kernel.HasVersion(6, 11) })

// serveCalls accepts a nil stop, whose descriptor -1 poll ignores.
func serveCalls(listener, stop *os.File, handle notificationHandler) error {
	connection := &listenerConnection{descriptor: listener.Fd()}
	isWaiting := func() bool {
		return connection.sendRequest(unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&connection.notification.id)) == nil
	}
	// Since Linux 6.6, this flag makes the kernel switch directly between the calling thread and this one, on the same CPU.
	_ = unix.IoctlSetInt(int(connection.descriptor), unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP)
	// Before Linux 6.11, only poll reports the end of the last thread. Since then, the receipt fails with ENOENT.
	needsPoll := stop != nil || !receiptReportsEnd()
	events := []unix.PollFd{{Fd: int32(connection.descriptor), Events: unix.POLLIN}, {Fd: int32(stop.Fd())}}
	for (events[0].Revents|events[1].Revents)&unix.POLLHUP == 0 {
		_, err := unix.Poll(events, -1)
		if err == nil && events[0].Revents&unix.POLLIN != 0 {
			for err = connection.serveNotification(handle, isWaiting); err == nil && !needsPoll; {
				err = connection.serveNotification(handle, isWaiting)
			}
		}
		// ENOENT means that a signal has interrupted the call.
		if err != nil && !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.ENOENT) {
			return fmt.Errorf("serve the seccomp listener: %w", err)
		}
	}
	return nil
}

// sendRequest performs an ioctl, and retries it after EINTR.
func (l *listenerConnection) sendRequest(request uintptr, argument unsafe.Pointer) error {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, l.descriptor, request, uintptr(argument)); errno == 0 {
			return nil
		} else if errno != unix.EINTR {
			return errno
		}
	}
}

func (l *listenerConnection) serveNotification(handle notificationHandler, isWaiting func() bool) error {
	l.notification = notification{}
	if err := l.sendRequest(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&l.notification)); err != nil {
		return err
	}
	n := &l.notification
	l.response = response{id: n.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	if result, hasResult, err := handle(newCall(int(n.tid), n.architecture, n.number, n.returnAddress, n.arguments), isWaiting); errors.Is(err, ErrRestart) {
		const restartErrno = 513 // ERESTARTNOINTR
		l.response = response{id: n.id, errno: -restartErrno}
	} else if err != nil {
		l.response = response{id: n.id, errno: -int32(unix.EIO)}
	} else if hasResult {
		l.response = response{id: n.id, result: result}
	}
	return l.sendRequest(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&l.response))
}
