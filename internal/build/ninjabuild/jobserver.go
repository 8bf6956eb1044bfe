package ninjabuild

import (
	"fmt"
	"os"
	"strings"
	"syscall"
)

// jobserver is a client of GNU make's jobserver, whose tokens are the bytes in a FIFO.
type jobserver struct {
	fifo   *os.File
	tokens []byte
}

// openJobserver returns nil if makeFlags, the value of MAKEFLAGS, names no jobserver.
func openJobserver(makeFlags string) (*jobserver, error) {
	var address string
	for index, flag := range strings.Fields(makeFlags) {
		if index == 0 && flag[0] != '-' && strings.Contains(flag, "n") {
			return nil, nil
		}
		if name, value, _ := strings.Cut(flag, "="); name == "--jobserver-auth" || name == "--jobserver-fds" {
			address = value
		}
	}
	// make withdraws its jobserver with negative descriptors.
	if address == "" || address[0] == '-' {
		return nil, nil
	}
	fifoPath, isFIFO := strings.CutPrefix(address, "fifo:")
	if !isFIFO {
		return nil, fmt.Errorf("the jobserver is %q, expected fifo:PATH as in GNU make 4.4", address)
	}
	if info, err := os.Stat(fifoPath); err == nil && info.Mode()&os.ModeNamedPipe == 0 {
		return nil, fmt.Errorf("%s is not a FIFO", fifoPath)
	}
	fifo, err := os.OpenFile(fifoPath, os.O_RDWR|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	return &jobserver{fifo: fifo}, nil
}

// acquireToken does not block.
func (j *jobserver) acquireToken() bool {
	var token [1]byte
	count := readAvailable(j.fifo, token[:])
	j.tokens = append(j.tokens, token[:count]...)
	return count > 0
}

func (j *jobserver) releaseToken() {
	if last := len(j.tokens) - 1; last >= 0 {
		_, _ = j.fifo.Write(j.tokens[last:]) // The FIFO has held the token before, and this process keeps it open.
		j.tokens = j.tokens[:last]
	}
}
