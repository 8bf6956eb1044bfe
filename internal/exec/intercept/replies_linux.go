//go:build amd64 || arm64

package intercept

import (
	"errors"
	"sync"

	"golang.org/x/sys/unix"
)

// reply is the outcome of a call that the agent has performed instead of the kernel.
type reply struct {
	// content belongs at address in the caller's memory.
	address uint64
	content []byte
	// result is negative for an errno.
	result int64
	// needsStop is set if the call must not be performed twice. A listener cannot deliver such a reply, because a signal
	// that coincides with its response makes the kernel discard the response and restart the call.
	needsStop bool
}

// writeContent returns the result of the call.
func (r *reply) writeContent(tid int) int64 {
	if len(r.content) == 0 {
		return r.result
	}
	size, err := unix.ProcessVMWritev(tid, []unix.Iovec{{Base: &r.content[0], Len: uint64(len(r.content))}}, []unix.RemoteIovec{{Base: uintptr(r.address), Len: len(r.content)}}, 0)
	if err != nil || size < len(r.content) {
		return -int64(unix.EFAULT)
	}
	return r.result
}

// replyKey identifies a call across its restarts.
type replyKey struct {
	tid       int
	number    uint32
	arguments [3]uint64
}

func (c *call) getReplyKey() replyKey { return replyKey{c.tid, c.number, [3]uint64(c.arguments[:])} }

// pendingReplies holds the replies that wait for the next ptrace stop of their threads.
type pendingReplies struct {
	// mutex is also held while a listener checks that a call is still waiting and writes its reply. Each signal passes takeReply
	// before its delivery, so no handler can reuse the buffer in between.
	mutex   sync.Mutex
	replies map[replyKey]*reply
}

func (p *pendingReplies) addReply(c *call, answer *reply) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.replies == nil {
		p.replies = map[replyKey]*reply{}
	}
	p.replies[c.getReplyKey()] = answer
}

// takeReply returns nil if c has none.
func (p *pendingReplies) takeReply(c *call) *reply {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	answer := p.replies[c.getReplyKey()]
	delete(p.replies, c.getReplyKey())
	return answer
}

// HasPendingReply reports whether the agent has performed a call of tid, whose result UndoInterruption has yet to deliver.
func (s *Server) HasPendingReply(tid int) bool {
	s.pendingReplies.mutex.Lock()
	defer s.pendingReplies.mutex.Unlock()
	for key := range s.pendingReplies.replies {
		if key.tid == tid {
			return true
		}
	}
	return false
}

// handleCall reports c. It returns nil if the kernel must perform c.
func (s *Server) handleCall(c call) (*reply, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.reportCall(c); err != nil || !c.isKnown || !s.isCommandCall(&c) {
		return nil, err
	}
	if s.answersStatusCall(&c) {
		return s.answerStatusCall(&c, statusCalls[c.number])
	} else if s.config.Statuses == nil && !s.config.UnifiesDevices {
		return nil, nil
	} else if c.number == unix.SYS_GETPPID {
		return s.answerParentCall(&c)
	} else if paths := callTable[c.number].paths; len(paths) == 0 || paths[0].effect != Lists {
		return nil, nil
	} else if answer := s.pendingReplies.takeReply(&c); answer != nil {
		return answer, nil
	} else if s.config.Statuses == nil && !s.canUnifyListing(&c) {
		return nil, nil
	}
	return s.answerListingCall(&c)
}

// handleNotification returns the result of c, unless the kernel must perform it. isWaiting reports whether the caller still waits for that.
func (s *Server) handleNotification(c call, isWaiting func() bool) (result int64, hasResult bool, err error) {
	answer, err := s.handleCall(c)
	if answer == nil || err != nil {
		return 0, false, err
	}
	if answer.needsStop {
		if s.pendingReplies.addReply(&c, answer); !s.config.InterruptThread(c.tid) && isWaiting() {
			return 0, false, s.config.Handler.HandleMachineState(errors.New("it lists a directory under a tracer of its own"))
		}
		return 0, false, ErrRestart
	}
	s.pendingReplies.mutex.Lock()
	defer s.pendingReplies.mutex.Unlock()
	if !isWaiting() {
		return 0, false, ErrRestart
	}
	return answer.writeContent(c.tid), true, nil
}
