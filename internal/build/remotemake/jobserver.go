package remotemake

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
)

// jobserver gives GNU Make one token for each local core, and one more for each job that waits for the pool. A job returns that loan
// before it goes on, so the jobs that use this machine never outnumber its cores. It is safe for concurrent use.
type jobserver struct {
	reader, writer *os.File
	// inheritedEnds are the reader and the writer of Make. Their numbers differ from those of the user's descriptors, which Make inherits too.
	inheritedEnds []*os.File
	coreCount     int

	mutex sync.Mutex
	// loanCount is the number of jobs between lendToken and reclaimToken.
	loanCount int
	// waiters has a channel for each loan that has yet to be returned, the oldest first.
	waiters   []chan struct{}
	isReading bool
}

func newJobserver(coreCount int) (*jobserver, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	s := &jobserver{reader: reader, writer: writer, coreCount: coreCount}
	// Make has one token of its own.
	_, writeErr := writer.Write(bytes.Repeat([]byte("+"), coreCount-1))
	if err := errors.Join(writeErr, s.openInheritedEnd(syscall.O_RDONLY), s.openInheritedEnd(syscall.O_WRONLY)); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// openInheritedEnd opens the pipe again, because a duplicate would share O_NONBLOCK with Make.
func (s *jobserver) openInheritedEnd(mode int) error {
	connection, err := s.reader.SyscallConn()
	if err != nil {
		return err
	}
	var name string
	if err := connection.Control(func(descriptor uintptr) { name = fmt.Sprint("/proc/self/fd/", descriptor) }); err != nil {
		return err
	}
	// os.OpenFile would set O_CLOEXEC.
	descriptor, err := syscall.Open(name, mode, 0)
	if err == nil {
		s.inheritedEnds = append(s.inheritedEnds, os.NewFile(uintptr(descriptor), name))
	}
	return err
}

// addFlags returns makeFlags, a value of MAKEFLAGS, with the options that make Make join the jobserver.
func (s *jobserver) addFlags(makeFlags string) string {
	options, assignments, hasAssignments := strings.Cut(" "+makeFlags, " -- ")
	makeFlags = strings.TrimSpace(fmt.Sprintf("%s -j%d --jobserver-auth=%d,%d", options, max(s.coreCount, 2), s.inheritedEnds[0].Fd(), s.inheritedEnds[1].Fd()))
	if hasAssignments {
		makeFlags += " -- " + assignments
	}
	return makeFlags
}

// lendToken lets another job start, unless there are maxLoanCount loans. If it returns true, reclaimToken must follow.
func (s *jobserver) lendToken(maxLoanCount int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.loanCount >= maxLoanCount {
		return false
	}
	s.loanCount++
	s.passToken()
	return true
}

// passToken prefers a waiter to Make, with which that would otherwise compete for the pipe. The caller holds mutex.
func (s *jobserver) passToken() {
	if len(s.waiters) > 0 {
		close(s.waiters[0])
		s.waiters = s.waiters[1:]
	} else {
		_, _ = s.writer.WriteString("+") // It fails only after Close.
	}
}

// reclaimToken waits for a free token. After the end of ctx the token is still taken, but later.
func (s *jobserver) reclaimToken(ctx context.Context) {
	reclaimed := make(chan struct{})
	s.mutex.Lock()
	s.loanCount, s.waiters = s.loanCount-1, append(s.waiters, reclaimed)
	if !s.isReading {
		s.isReading = true
		go s.readTokens()
	}
	s.mutex.Unlock()
	select {
	case <-reclaimed:
	case <-ctx.Done():
	}
}

// readTokens returns once no job waits, or after Close.
func (s *jobserver) readTokens() {
	for hasWaiters := true; hasWaiters; {
		if _, err := s.reader.Read(make([]byte, 1)); err != nil {
			return
		}
		s.mutex.Lock()
		s.passToken()
		hasWaiters = len(s.waiters) > 0
		s.isReading = hasWaiters
		s.mutex.Unlock()
	}
}

func (s *jobserver) Close() {
	for _, file := range append(s.inheritedEnds, s.reader, s.writer) {
		file.Close()
	}
}
