package remotemake

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"
	"sync"

	"allstop/internal/base/keyvalue"
)

// jobserver gives GNU Make one token for each local core, and one more for each job that waits for the pool. A job returns that loan
// before it goes on, so the jobs that use this machine never outnumber its cores. It is safe for concurrent use.
type jobserver struct {
	reader, writer *os.File
	coreCount      int

	mutex sync.Mutex
	// loanCount is the number of jobs between lendToken and reclaimToken.
	loanCount int
	// waiters has a channel for each loan that has yet to be returned, the oldest first.
	waiters   []chan struct{}
	isReading bool
}

func newJobserver(coreCount int) (*jobserver, error) {
	reader, writer, err := os.Pipe()
	if err == nil {
		// Make has one token of its own.
		_, err = writer.Write(bytes.Repeat([]byte("+"), coreCount-1))
	}
	return &jobserver{reader: reader, writer: writer, coreCount: coreCount}, err
}

// wrapCommand returns argv and env with which Make joins the jobserver. A command inherits only its standard streams, so a shell opens the pipe.
func (s *jobserver) wrapCommand(argv, env []string) (wrappedArgv, wrappedEnv []string, err error) {
	connection, err := s.reader.SyscallConn()
	if err != nil {
		return nil, nil, err
	}
	var script string
	err = connection.Control(func(descriptor uintptr) {
		script = fmt.Sprintf(`exec "$@" 3<>/proc/%d/fd/%d 4>/proc/%[1]d/fd/%[2]d`, os.Getpid(), descriptor)
	})
	options, assignments, hasAssignments := strings.Cut(" "+os.Getenv("MAKEFLAGS"), " -- ")
	makeFlags := strings.TrimSpace(fmt.Sprintf("%s -j%d --jobserver-auth=3,4", options, max(s.coreCount, 2)))
	if hasAssignments {
		makeFlags += " -- " + assignments
	}
	return append([]string{"/bin/sh", "-c", script, "sh"}, argv...), keyvalue.SetEntries(env, "MAKEFLAGS="+makeFlags), err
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
	s.reader.Close()
	s.writer.Close()
}
