package mesh

import (
	"runtime"
	"sync/atomic"
	"time"

	"allstop/internal/base/wakeup"
	"allstop/internal/net/transport"
)

// A busy channel writes a packet for each round trip, and on a small machine those packets take more of the CPU than their
// messages do. A throttled node therefore batches its frames for longer. journal/fair-shares.md has the figures.
const (
	// throttleInterval, divided by the number of CPUs, is the time in which a throttled channel writes one packet.
	throttleInterval = 30 * time.Millisecond
	// suspensionTime covers the part of a stop that can wait for a commit.
	suspensionTime = 200 * time.Millisecond
)

// throttle paces the channels of one node. It is safe for concurrent use.
type throttle struct {
	// isRequested is nil unless SetThrottleCheck has been called.
	isRequested func() bool
	// The intervals of all channels count from origin, so that one wakeup serves them all.
	origin   time.Time
	interval time.Duration
	// suspensionEnd and nextAnnouncementTime are in nanoseconds after origin.
	suspensionEnd, nextAnnouncementTime atomic.Int64
}

func newThrottle() *throttle {
	return &throttle{origin: time.Now(), interval: throttleInterval / time.Duration(runtime.NumCPU())}
}

// isActive is false for a nil throttle.
func (t *throttle) isActive() bool { return t != nil && t.isRequested != nil && t.isRequested() }

// waitForTurn delays a channel that has written in the present interval until the next one, or until immediateFrame.
// intervalEnd is the result of the channel's previous call, so an idle channel never waits.
func (t *throttle) waitForTurn(intervalEnd time.Duration, immediateFrame wakeup.Signal) time.Duration {
	if !t.isActive() {
		return 0
	}
	if now := time.Since(t.origin); now < intervalEnd && int64(now) >= t.suspensionEnd.Load() {
		select {
		case <-time.After(intervalEnd - now):
		case <-immediateFrame:
		}
	}
	return time.Since(t.origin).Truncate(t.interval) + t.interval
}

func (t *throttle) suspendPacing() {
	t.suspensionEnd.Store(int64(time.Since(t.origin) + suspensionTime))
}

// SetThrottleCheck must precede all links. While isRequested returns true, the node writes fewer and larger packets.
// Full packets and the frames of SendImmediately do not wait.
func (m *Mesh) SetThrottleCheck(isRequested func() bool) { m.throttle.isRequested = isRequested }

// SuspendThrottles lifts the throttles of this node and of the peers of its direct links for a moment, because a stop waits for a commit.
// It writes only to the peers whose last packet was throttled.
func (m *Mesh) SuspendThrottles() {
	m.throttle.suspendPacing()
	now := time.Since(m.throttle.origin)
	if int64(now) < m.throttle.nextAnnouncementTime.Load() {
		return
	}
	m.throttle.nextAnnouncementTime.Store(int64(now + suspensionTime/2))
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, direct := range m.directLinks {
		if c := direct.current.Load(); c.isWorking() && c.isPeerThrottled.Load() {
			c.sendMessage(frameHeader{protocol: protocolSuspension, urgency: urgencyImmediate}, transport.RawMessage(nil))
		}
	}
}

func (m *Mesh) handleSuspension(from Sender, _ []byte) {
	m.throttle.suspendPacing()
	from.channel.immediateFrame.NotifyReceiver()
}
