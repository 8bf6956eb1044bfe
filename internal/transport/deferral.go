package transport

import (
	"time"

	"allstop/internal/pb"
)

// A packet costs a busy node far more than its bytes do, so frames that can wait share packets.
// See journal/packets.md. The periods align the deadlines of all routes, so that one wake-up serves them.
const (
	// MaxLazyDelay bounds the time for which SendLazily holds a frame.
	MaxLazyDelay = 2 * lazyPeriod
	lazyPeriod   = 6 * aggregationPeriod
	// aggregationPeriod is below TCP's 40 ms for a delayed acknowledgement, which so needs no packet of its own.
	aggregationPeriod = 32 * time.Millisecond
	// maxPacingDelay bounds the time for which SendPaced waits for an answer that may never come.
	maxPacingDelay        = 10 * time.Millisecond
	congestedPacingPeriod = aggregationPeriod / 4
	maxDeferredSize       = 32 << 10
)

// urgency specifies how long a frame waits for others to share its packet. Any frame that leaves
// takes all that wait along.
type urgency uint8

const (
	urgencyPrompt urgency = iota
	// urgencyPaced waits while an earlier such frame is unanswered.
	urgencyPaced
	// urgencyPeriodic, urgencyAggregated and urgencyLazy wait for the end of a period.
	urgencyPeriodic
	urgencyAggregated
	urgencyLazy
)

// getDelay returns the longest wait of a frame that is sent at uptime.
func (u urgency) getDelay(uptime time.Duration) time.Duration {
	switch u {
	case urgencyPaced:
		return maxPacingDelay
	case urgencyPeriodic:
		return congestedPacingPeriod - uptime%congestedPacingPeriod
	case urgencyAggregated:
		return aggregationPeriod - uptime%aggregationPeriod
	case urgencyLazy:
		return MaxLazyDelay - uptime%lazyPeriod
	default:
		return 0
	}
}

// isAnswerExpected is false for a lazy frame on its direct path, which the other node watches. A leg
// to a corner may carry nothing else, so its failure would go unnoticed.
func isAnswerExpected(protocol Protocol, urgency urgency) bool {
	return urgency != urgencyLazy || protocol == protocolToCorner
}

// deferral describes the frames that wait in the first link of a route. The route's mutex guards it.
type deferral struct {
	size int
	// timer fires at deadline, which is zero while there are no frames.
	timer    *time.Timer
	deadline time.Time
	// answerTimeout is when the echo of the frames is overdue once they have left; 0 if none is expected.
	answerTimeout time.Duration
	// hasPacedFrame is set if one of the frames has urgencyPaced.
	hasPacedFrame bool
	// pacedSequence is that of the last paced frame sent; 0 once the node has answered it.
	pacedSequence uint64
}

// SendPaced is SendMessage for a frame that the node answers at once. While an earlier such frame is
// unanswered, it waits for that answer together with all that follow: a group commit across callers.
// A congested node commits at fixed intervals instead.
func (m *Mesh) SendPaced(to *pb.Peer, protocol Protocol, message Message) {
	urgency := urgencyPaced
	if m.isCongested() {
		urgency = m.getAggregatedUrgency(urgencyPeriodic)
	}
	m.sendWithUrgency(to, protocol, message, urgency)
}

// deferFrameLocked notes a frame of size bytes that has been queued in the link, and flushes if it cannot wait.
func (r *route) deferFrameLocked(protocol Protocol, size int, urgency urgency) {
	d := &r.deferral
	d.size += size
	d.hasPacedFrame = d.hasPacedFrame || urgency == urgencyPaced
	if timeout := protocol.getAnswerTimeout(); isAnswerExpected(protocol, urgency) && (d.answerTimeout == 0 || timeout < d.answerTimeout) {
		d.answerTimeout = timeout
	}
	if urgency == urgencyPrompt || urgency == urgencyPaced && d.pacedSequence == 0 || d.size > maxDeferredSize {
		r.flushDeferredLocked()
		return
	}
	now := time.Now()
	delay := urgency.getDelay(now.Sub(r.mesh.startTime))
	if deadline := now.Add(delay); d.deadline.IsZero() || deadline.Before(d.deadline) {
		if d.deadline = deadline; d.timer == nil {
			d.timer = time.AfterFunc(delay, r.flushDeferred)
		} else {
			d.timer.Reset(delay)
		}
	}
}

func (r *route) flushDeferred() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.flushDeferredLocked()
}

// flushDeferredLocked writes the queued frames. Those of a link that has closed are lost.
func (r *route) flushDeferredLocked() {
	d := &r.deferral
	if !d.deadline.IsZero() {
		d.timer.Stop()
	}
	if len(r.links) > 0 {
		r.links[0].flushFrames()
		if d.hasPacedFrame {
			d.pacedSequence = r.sentSequence
		}
		if d.answerTimeout != 0 {
			r.awaitEchoLocked(d.answerTimeout)
		}
	}
	d.size, d.deadline, d.answerTimeout, d.hasPacedFrame = 0, time.Time{}, 0, false
}

// recordEchoLocked releases the paced frames once the node has seen the earlier ones.
func (r *route) recordEchoLocked(echo uint64) {
	if d := &r.deferral; d.pacedSequence != 0 && d.pacedSequence <= echo && echo <= r.sentSequence {
		if d.pacedSequence = 0; d.hasPacedFrame {
			r.flushDeferredLocked()
		}
	}
}
