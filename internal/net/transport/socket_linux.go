package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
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

	// writeMutex guards writing and unsent, since tls.Conn also writes from Read.
	writeMutex sync.Mutex
	// unsent is the end of a write that the kernel has refused while isDeferring was set. It precedes all later writes.
	unsent      []byte
	isDeferring atomic.Bool
}

// transfer is the state of one read or write. It exists so that neither allocates a closure.
type transfer struct {
	trap    uintptr
	buffer  []byte
	size    int
	errno   syscall.Errno
	attempt func(descriptor uintptr) (done bool)
	// mustNotWait makes attempt end with EAGAIN.
	mustNotWait bool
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
			return errno != unix.EAGAIN || t.mustNotWait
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

func (s *rawSocket) Write(buffer []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	remainder := buffer
	if len(s.unsent) > 0 {
		remainder, s.unsent = slices.Concat(s.unsent, buffer), nil
	}
	for s.writing.mustNotWait = s.isDeferring.Load(); len(remainder) > 0; {
		size, err := s.writing.runSyscall(s.raw.Write, remainder)
		if errors.Is(err, unix.EAGAIN) {
			s.unsent = bytes.Clone(remainder)
			break
		} else if err != nil {
			return max(len(buffer)-len(remainder), 0), err
		}
		remainder = remainder[size:]
	}
	return len(buffer), nil
}

// tryWrite is Write if the kernel takes all of packet at once. Otherwise it also returns without waiting, and the caller must call flush.
// It returns ErrUnsupported, without having written anything, if the socket cannot do that.
func (c *connection) tryWrite(packet []byte) (flush func() error, err error) {
	socket, isRaw := c.NetConn().(*rawSocket)
	// The mutex is busy only while an alert of TLS waits for the kernel.
	if !isRaw || !socket.writeMutex.TryLock() {
		return nil, errors.ErrUnsupported
	}
	socket.isDeferring.Store(true)
	socket.writeMutex.Unlock()
	_, err = c.Write(packet)
	socket.writeMutex.Lock()
	defer socket.writeMutex.Unlock()
	if socket.isDeferring.Store(false); len(socket.unsent) == 0 {
		return nil, err
	}
	return func() error {
		_, err := socket.Write(nil)
		return err
	}, err
}

// readSegmentSize returns the payload of one TCP segment on the connection's path, or 0 if that is unknown.
func (c *connection) readSegmentSize() (size int) {
	if socket, isRaw := c.NetConn().(*rawSocket); isRaw {
		// These fail only on a closed socket.
		_ = socket.raw.Control(func(descriptor uintptr) {
			size, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
		})
	}
	return size
}
