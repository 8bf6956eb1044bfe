package dap

import (
	"io"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// pollTimeout covers the time in which a client wakes, decodes a response and sends its next request.
	pollTimeout = 200 * time.Microsecond
	// unpolledReadCount reads follow a poll that has timed out, as it does if the client is idle or needs this CPU.
	unpolledReadCount = 128
)

// pollingReader polls its input briefly before a read that would block. A client that requests thousands of stacks, one after
// another, would otherwise wake the adapter for each, which takes longer than the answer. See journal/debug-adapter.md.
type pollingReader struct {
	input io.Reader
	raw   syscall.RawConn
	// skipCount is the number of reads before the next poll.
	skipCount int
}

// newPollingReader returns input itself unless that has a file descriptor.
func newPollingReader(input io.Reader) io.Reader {
	if connection, hasDescriptor := input.(syscall.Conn); hasDescriptor {
		if raw, err := connection.SyscallConn(); err == nil {
			return &pollingReader{input: input, raw: raw}
		}
	}
	return input
}

func (r *pollingReader) Read(buffer []byte) (int, error) {
	if r.skipCount > 0 {
		r.skipCount--
	} else {
		_ = r.raw.Control(r.pollDescriptor) // This fails only on a closed input, which the read reports.
	}
	return r.input.Read(buffer)
}

func (r *pollingReader) pollDescriptor(descriptor uintptr) {
	polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
	for startTime := time.Now(); ; {
		if readyCount, _ := unix.Poll(polled, 0); readyCount > 0 {
			return
		}
		if time.Since(startTime) >= pollTimeout {
			r.skipCount = unpolledReadCount
			return
		}
	}
}
