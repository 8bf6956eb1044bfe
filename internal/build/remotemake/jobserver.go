package remotemake

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
)

// jobserver gives GNU Make one token for each local core, and one more for each job that waits for the pool. Each such loan
// becomes a debt, which the next free token repays before Make gets any. It is safe for concurrent use.
//
// A job's progress never depends on that repayment, because all holders of tokens may be waiting for the job: see paceWaiters.
type jobserver struct {
	reader, writer *os.File
	// inheritedEnds are the reader and the writer of Make. Their numbers differ from those of the user's descriptors, which Make inherits too.
	inheritedEnds []*os.File
	coreCount     int

	mutex sync.Mutex
	// loanCount is the number of jobs between lendToken and reclaimToken.
	loanCount int
	// waiters has a channel for each job in reclaimToken, the oldest first.
	waiters []chan struct{}
	// overdraftCount is the number of tokens that are owed for jobs that have continued without one.
	overdraftCount int
	// repaymentCount is the number of all tokens that have repaid a loan.
	repaymentCount int
	isReading      bool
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

// getFlags returns the options that make Make join the jobserver.
func (s *jobserver) getFlags() string {
	return fmt.Sprintf("-j%d --jobserver-auth=%d,%d", max(s.coreCount, 2), s.inheritedEnds[0].Fd(), s.inheritedEnds[1].Fd())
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

// passToken prefers a debt to Make, with which that would otherwise compete for the pipe. The caller holds mutex.
func (s *jobserver) passToken() {
	switch {
	case s.overdraftCount > 0:
		s.overdraftCount--
	case len(s.waiters) > 0:
		close(s.waiters[0])
		s.waiters, s.repaymentCount = s.waiters[1:], s.repaymentCount+1
	default:
		_, _ = s.writer.WriteString("+") // It fails only after Close.
	}
}

// reclaimToken returns once a free token has repaid the loan, releaseWaiters has released the job, or ctx has ended.
func (s *jobserver) reclaimToken(ctx context.Context) {
	released := make(chan struct{})
	s.mutex.Lock()
	s.loanCount, s.waiters = s.loanCount-1, append(s.waiters, released)
	if !s.isReading {
		s.isReading = true
		go s.readTokens()
	}
	s.mutex.Unlock()
	select {
	case <-released:
	case <-ctx.Done():
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if index := slices.Index(s.waiters, released); index >= 0 {
			s.waiters, s.overdraftCount = slices.Delete(s.waiters, index, index+1), s.overdraftCount+1
		}
	}
}

// releaseWaiters lets the oldest count waiters continue without a token.
func (s *jobserver) releaseWaiters(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count = min(count, len(s.waiters))
	for _, released := range s.waiters[:count] {
		close(released)
	}
	s.waiters, s.overdraftCount = s.waiters[count:], s.overdraftCount+count
}

// getProgress returns the number of waiters, and repaymentCount.
func (s *jobserver) getProgress() (waiterCount, repaymentCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.waiters), s.repaymentCount
}

// readTokens returns once there is no debt, or after Close.
func (s *jobserver) readTokens() {
	for hasDebt := true; hasDebt; {
		if _, err := s.reader.Read(make([]byte, 1)); err != nil {
			return
		}
		s.mutex.Lock()
		s.passToken()
		hasDebt = len(s.waiters)+s.overdraftCount > 0
		s.isReading = hasDebt
		s.mutex.Unlock()
	}
}

func (s *jobserver) Close() {
	for _, file := range append(s.inheritedEnds, s.reader, s.writer) {
		file.Close()
	}
}
