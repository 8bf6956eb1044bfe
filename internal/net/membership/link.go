// Package membership implements both ends of node sessions, and failure detection on top of them.
//
// Every node keeps one session with every controller: a control link, for heartbeats and the frames
// of an epoch, and a bulk link for the rest. The Agent is the node's end and the Registry the
// controller's. The frames of one build on one link are handled in order. The agent handles those of
// different builds concurrently, and a large report takes the bulk link, so control frames can overtake it.
// If either link breaks or is silent, both close, frames under way are lost, and the agent starts a new
// session. All frames of the old session are handled before any frame of the new one.
//
// Health is one controller's soft state, and safety never depends on it. Silence is counted only
// while the observer itself runs, so a stalled or newly started process declares no peer dead.
//
// A node follows the pool view of one controller that has a quorum, and never accepts a view whose
// Raft index is below that of the view it has.
package membership

import (
	"context"
	"sync/atomic"
	"time"

	"allstop/internal/net/transport"
)

// journal/failure-detection.md has the measurements behind these values.
const (
	// UnreachableTimeout is the silence after which a node is unreachable and its session is closed.
	UnreachableTimeout = 2 * time.Second
	// DeadTimeout is the silence after which a node is dead.
	DeadTimeout = 4 * time.Second

	heartbeatInterval = 400 * time.Millisecond
	// maxSkippedHeartbeatCount bounds the age of the load that heartbeats carry.
	maxSkippedHeartbeatCount = 3
	// The bulk link has heartbeats only to detect its own failure. They can queue behind large frames.
	bulkHeartbeatInterval = 5 * time.Second
	bulkSilenceTimeout    = 20 * time.Second
	// handshakeTimeout bounds the dialling of a link, and the wait for its first frame. An
	// overloaded node that timed out sooner would only start the same work again.
	handshakeTimeout = 8 * time.Second
)

// silenceTimer measures the time for which a reader has waited for a frame.
type silenceTimer struct {
	silence atomic.Int64
	// handling is set while the reader runs a handler, and so cannot see the peer's frames.
	handling atomic.Bool
}

// advanceTime adds elapsed to the silence and returns the sum.
func (t *silenceTimer) advanceTime(elapsed time.Duration) time.Duration {
	if t.handling.Load() {
		return 0
	}
	return time.Duration(t.silence.Add(int64(elapsed)))
}

func (t *silenceTimer) resetSilence() {
	t.silence.Store(0)
}

// runTicker calls tick at every interval until ctx ends. It passes the time since the previous call,
// but at most two intervals: a longer delay is a stall of this process, not silence of a peer.
func runTicker(ctx context.Context, interval time.Duration, tick func(elapsed time.Duration)) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for previous := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now := time.Now()
		tick(min(now.Sub(previous), 2*interval))
		previous = now
	}
}

// framePointer is the pointer type of a session frame.
type framePointer[Frame any] interface {
	*Frame
	transport.DecodableMessage
}

// receiveFirstFrame returns the next frame of link, and closes link if none arrives within handshakeTimeout.
func receiveFirstFrame[Frame any, Pointer framePointer[Frame]](link *transport.Link) (*Frame, error) {
	defer time.AfterFunc(handshakeTimeout, link.Close).Stop()
	frame := new(Frame)
	return frame, link.ReceiveMessage(Pointer(frame))
}

// readFrames passes each frame of link to handle, and resets timer, until the link fails.
func readFrames[Frame any, Pointer framePointer[Frame]](link *transport.Link, timer *silenceTimer, handle func(*Frame)) error {
	// The state of a node's threads can be large. Heartbeats wait behind it, so its parts and their answers stand in for them.
	link.AllowLargeFrames(func() {
		timer.resetSilence()
		link.SendMessage(transport.RawMessage(nil))
	})
	for {
		frame := new(Frame)
		if err := link.ReceiveMessage(Pointer(frame)); err != nil {
			return err
		}
		timer.handling.Store(true)
		handle(frame)
		timer.resetSilence()
		timer.handling.Store(false)
	}
}
