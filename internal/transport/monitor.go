package transport

import (
	"log/slog"
	"slices"
	"time"

	"allstop/internal/pb"
)

// A monitor counts ticks rather than time, so a stall of this process does not count against a peer.
const (
	tickInterval = 100 * time.Millisecond
	// pingTick leaves time for an answer of the layer above, which makes the ping unnecessary.
	pingTick = 2
	// suspectTick starts the search for a relay.
	suspectTick = 7
	// redialTick starts to replace a silent link although no relay reaches the node either. After a
	// partition, a new connection works sooner than TCP's next retransmission.
	redialTick = 30
	// idleTicks without a send end the monitor and close the silent link.
	idleTicks = 150

	maxDialIntervalTicks  = 10
	minProbeIntervalTicks = 4
	maxProbeIntervalTicks = 20
	// relayTimeoutTicks without a pong end the use of a relay.
	relayTimeoutTicks   = 12
	relayCandidateCount = 3
)

// monitor is the state of a route whose direct path is in doubt. The route's mutex guards it.
//
// It pings the node directly, then through other nodes. Frames take a relay only once a pong has
// come back through it, so a node that is dead, paused or starved of CPU causes a few small probes
// and no relayed traffic. Any proof of the direct path ends the monitor, and with it the relay.
type monitor struct {
	timer      *time.Timer
	tick       int
	demandTick int // Of the last send.
	dials      backoffSchedule
	probes     backoffSchedule
	relay      *pb.Peer
	relayTick  int // Of the last pong through relay.
}

// backoffSchedule spaces attempts by intervals that double, in ticks.
type backoffSchedule struct {
	nextTick, interval, maxInterval int
}

// takeAttempt reports whether an attempt is due at tick, and if so schedules the next.
func (s *backoffSchedule) takeAttempt(tick int) bool {
	if tick < s.nextTick {
		return false
	}
	s.nextTick, s.interval = tick+s.interval, min(2*s.interval, s.maxInterval)
	return true
}

func (r *route) isSuspectLocked() bool {
	return r.monitor != nil && r.monitor.tick >= suspectTick
}

// checkDirectPath starts a monitor for to, unless one is running.
func (r *route) checkDirectPath(to *pb.Peer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.monitor == nil {
		r.peer = to
		r.startMonitorLocked()
	}
}

func (r *route) startMonitorLocked() {
	if r.mesh.ctx.Err() != nil {
		return
	}
	m := &monitor{
		dials:  backoffSchedule{interval: 1, maxInterval: maxDialIntervalTicks},
		probes: backoffSchedule{nextTick: suspectTick, interval: minProbeIntervalTicks, maxInterval: maxProbeIntervalTicks},
	}
	m.timer = time.AfterFunc(tickInterval, func() {
		switch to, relay := r.advanceMonitor(m); {
		case relay != nil:
			r.mesh.sendThroughRelay(relay, to, protocolPing, RawMessage(nil))
		case to != nil:
			r.mesh.probeRelays(to)
		}
	})
	r.monitor = m
	r.dialIfDueLocked()
}

// advanceMonitor runs one tick of m. If to is not nil, the caller must ping it through relay, or
// through new candidates if relay is nil.
func (r *route) advanceMonitor(m *monitor) (to, relay *pb.Peer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.monitor != m {
		return nil, nil
	}
	m.tick++
	if m.tick-m.demandTick > idleTicks {
		r.resetRouteLocked()
		return nil, nil
	}
	m.timer.Reset(tickInterval)
	// A second link may be the peer's replacement for the first, whose closing never arrived.
	hasReplacement := m.tick == suspectTick && len(r.links) > 1
	if hasReplacement {
		r.links[0].Close()
		r.links = r.links[1:]
	}
	if hasReplacement || m.tick == pingTick && len(r.links) > 0 {
		r.sendFrameLocked(meshFrame{protocol: protocolPing}, RawMessage(nil), urgencyPrompt)
	}
	if m.relay != nil && m.tick-m.relayTick > relayTimeoutTicks {
		m.relay, m.probes.nextTick = nil, m.tick
	}
	r.dialIfDueLocked()
	if m.relay != nil {
		m.probes.interval = minProbeIntervalTicks
	}
	if !m.probes.takeAttempt(m.tick) {
		return nil, nil
	}
	return r.peer, m.relay
}

func (r *route) dialIfDueLocked() {
	m := r.monitor
	isNeeded := len(r.links) == 0 || m.relay != nil || m.tick >= redialTick
	if isNeeded && !r.isDialing && m.dials.takeAttempt(m.tick) {
		r.isDialing = true
		go r.dialLink(r.peer)
	}
}

// confirmRelay records a pong that came through relay. If that makes it the route's relay, it
// returns this node's queued frames, which the caller must send through it.
func (r *route) confirmRelay(relay *pb.Peer) []queuedFrame {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	m := r.monitor
	if !r.isSuspectLocked() || m.relay != nil && m.relay.Name != relay.Name {
		return nil
	}
	m.relayTick = m.tick
	if m.relay != nil {
		return nil
	}
	relaySwitchCount.Inc()
	slog.Info("direct path is silent, using a relay", "peer", r.peer.Name, "relay", relay.Name)
	m.relay, m.probes.nextTick = relay, m.tick+minProbeIntervalTicks
	return slices.DeleteFunc(r.takeQueueLocked(), func(queued queuedFrame) bool { return queued.frame.hop != hopDirect })
}

func (r *route) confirmDirectPathLocked() {
	if r.monitor != nil && r.monitor.relay != nil {
		slog.Info("direct path works again", "peer", r.peer.Name)
	}
	r.stopMonitorLocked()
}

func (r *route) stopMonitorLocked() {
	r.markSequence = 0
	if r.monitor != nil {
		r.monitor.timer.Stop()
		r.monitor = nil
	}
}
