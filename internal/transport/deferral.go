package transport

import (
	"time"

	"allstop/internal/pb"
)

// A packet costs a busy node far more than its bytes do, so frames that can wait share packets.
// See journal/packets.md.
const (
	// MaxLazyDelay bounds the time for which SendLazily holds a frame.
	MaxLazyDelay = 2 * lazyPeriod
	// lazyPeriod aligns the deadlines of all routes, so that one wake-up serves them.
	lazyPeriod = 200 * time.Millisecond
	// maxPacingDelay bounds the time for which SendPaced waits for an answer that may never come.
	maxPacingDelay  = 10 * time.Millisecond
	maxDeferredSize = 32 << 10
)

// deferral holds the frames that wait for the next packet of a route. The route's mutex guards it.
type deferral struct {
	frames []queuedFrame
	size   int
	// timer fires at deadline, which is zero while there are no frames.
	timer    *time.Timer
	deadline time.Time
	// hasPacedFrame is set if frames has one from SendPaced.
	hasPacedFrame bool
	// pacedSequence is that of the last paced frame sent; 0 once the node has answered it.
	pacedSequence uint64
}

// SendLazily is Send for a frame that needs no answer. The frame goes with the next one to the same
// node, or after at most MaxLazyDelay.
func (m *Mesh) SendLazily(to *pb.Peer, protocol Protocol, message Message) {
	if !m.getRoute(to.Name).deferFrame(protocol, message, false) {
		m.Send(to, protocol, message)
	}
}

// SendPaced is Send for a frame that the node answers at once. While an earlier such frame is
// unanswered, it waits for that answer together with all that follow: a group commit across callers.
func (m *Mesh) SendPaced(to *pb.Peer, protocol Protocol, message Message) {
	if !m.getRoute(to.Name).deferFrame(protocol, message, true) {
		m.Send(to, protocol, message)
	}
}

// deferFrame returns false, and does nothing, if the direct path is in doubt.
func (r *route) deferFrame(protocol Protocol, message Message, isPaced bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.links) == 0 || r.monitor != nil {
		return false
	}
	d, frame := &r.deferral, meshFrame{protocol: protocol}
	if isPaced {
		r.recordDemandLocked(r.peer)
	}
	if isPaced && d.pacedSequence == 0 || d.size+message.SizeVT() > maxDeferredSize {
		r.sendLocked(frame, message)
		if isPaced {
			d.pacedSequence = r.sentSequence
		}
		return true
	}
	payload, err := AppendMessage(nil, message)
	if err != nil {
		return false
	}
	d.frames, d.size = append(d.frames, queuedFrame{frame: frame, payload: payload}), d.size+len(payload)
	d.hasPacedFrame = d.hasPacedFrame || isPaced
	now, delay := time.Now(), maxPacingDelay
	if !isPaced {
		delay = MaxLazyDelay - now.Sub(r.mesh.startTime)%lazyPeriod
	}
	if deadline := now.Add(delay); d.deadline.IsZero() || deadline.Before(d.deadline) {
		if d.deadline = deadline; d.timer == nil {
			d.timer = time.AfterFunc(delay, r.flushDeferred)
		} else {
			d.timer.Reset(delay)
		}
	}
	return true
}

func (r *route) flushDeferred() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.flushDeferredLocked()
}

// flushDeferredLocked writes the deferred frames, or drops them if the link has closed.
func (r *route) flushDeferredLocked() {
	d := &r.deferral
	if len(d.frames) == 0 {
		return
	}
	d.timer.Stop()
	if len(r.links) > 0 {
		for _, deferred := range d.frames {
			r.writeLocked(r.links[0], deferred.frame, deferred.payload)
		}
		if d.hasPacedFrame {
			d.pacedSequence = r.sentSequence
			r.markLocked(tickInterval)
		}
	}
	d.frames, d.size, d.deadline, d.hasPacedFrame = nil, 0, time.Time{}, false
}

// recordEchoLocked releases the paced frames once the node has seen the earlier ones.
func (r *route) recordEchoLocked(echo uint64) {
	if d := &r.deferral; d.pacedSequence != 0 && d.pacedSequence <= echo && echo <= r.sentSequence {
		if d.pacedSequence = 0; d.hasPacedFrame {
			r.flushDeferredLocked()
		}
	}
}
