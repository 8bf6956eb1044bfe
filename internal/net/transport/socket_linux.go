package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// tcpRTOMinOption is TCP_RTO_MIN_US of Linux 6.15.
	tcpRTOMinOption = 45
	// minRetransmissionTimeoutUs lets TCP repeat a lost packet within the 230 ms for which a stop waits.
	minRetransmissionTimeoutUs = 100_000
)

// rawSocket reads and writes without announcing a system call to the Go scheduler, which is safe
// because the socket never blocks. The announcement wakes the runtime's monitor thread, which then
// polls every 20 µs: on a node that is idle between frames, that costs more than the frames do.
// journal/wakeups.md has the figures.
type rawSocket struct {
	net.Conn
	raw syscall.RawConn
	// One goroutine at a time reads, and one writes, as tls.Conn ensures.
	reading, writing transfer
}

// transfer is the state of one read or write. It exists so that neither allocates a closure.
type transfer struct {
	trap    uintptr
	buffer  []byte
	size    int
	errno   syscall.Errno
	attempt func(descriptor uintptr) (done bool)
}

func wrapSocket(socket net.Conn) net.Conn {
	tcpSocket, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket
	}
	raw, err := tcpSocket.SyscallConn()
	if err != nil {
		// The socket is closed, as its first use will report.
		return socket
	}
	// An older kernel refuses the option, and keeps its 200 ms.
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, tcpRTOMinOption, minRetransmissionTimeoutUs)
	})
	s := &rawSocket{Conn: socket, raw: raw, reading: transfer{trap: unix.SYS_RECVFROM}, writing: transfer{trap: unix.SYS_SENDTO}}
	s.reading.attempt, s.writing.attempt = s.reading.callKernel, s.writing.callKernel
	return s
}

func (t *transfer) callKernel(descriptor uintptr) bool {
	for {
		size, _, errno := unix.RawSyscall6(t.trap, descriptor, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(len(t.buffer)), unix.MSG_NOSIGNAL, 0, 0)
		// Package net also repeats a call that a signal has interrupted.
		if errno != unix.EINTR {
			t.size, t.errno = int(size), errno
			return errno != unix.EAGAIN
		}
	}
}

// runSyscall makes one successful system call on buffer, which is not empty. wait is the RawConn's Read or Write.
func (t *transfer) runSyscall(wait func(func(uintptr) bool) error, buffer []byte) (int, error) {
	t.buffer = buffer
	err := wait(t.attempt)
	t.buffer = nil
	if err != nil {
		return 0, err
	}
	if t.errno != 0 {
		return 0, os.NewSyscallError("socket", t.errno)
	}
	return t.size, nil
}

func (s *rawSocket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	size, err := s.reading.runSyscall(s.raw.Read, buffer)
	if size == 0 && err == nil {
		return 0, io.EOF
	}
	return size, err
}

func (s *rawSocket) Write(buffer []byte) (total int, err error) {
	for total < len(buffer) && err == nil {
		var size int
		size, err = s.writing.runSyscall(s.raw.Write, buffer[total:])
		total += size
	}
	return total, err
}
