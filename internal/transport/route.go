package transport

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"allstop/internal/pb"
)

const (
	// maxQueueSize bounds the frames that wait for a dial; one frame may cross it.
	maxQueueSize = 32 << 20
	// maxSuspectBacklogSize bounds the retransmissions that accumulate in the link to a paused node.
	maxSuspectBacklogSize = 1 << 20
)

// route is the path to one node: a direct link, or a relay while the direct path is suspect.
//
// The route marks one sent frame at a time, and waits for its echo, which normally arrives on an
// answer of the layer above and so costs nothing. If another frame is sent while the mark is
// overdue, or there is no link, a monitor runs until the echo arrives (monitor.go). A lost frame
// that is not retransmitted therefore starts nothing.
type route struct {
	mesh *Mesh

	mutex sync.Mutex
	peer  *pb.Peer // Where to dial.
	// links[0] carries this node's frames. Others exist only if both nodes dialled at once.
	links            []*Link
	incarnation      uint64        // At the other end of links.
	queue            []queuedFrame // Empty while there is a link.
	queueSize        int
	isDialing        bool
	isEarlyDialDue   bool
	sentSequence     uint64
	receivedSequence uint64
	markSequence     uint64 // Zero if no echo is awaited.
	markDeadline     time.Time
	deferral         deferral
	monitor          *monitor // Nil unless the direct path is in doubt.
	// forwarding.go uses the following. The times count from the start of the mesh.
	nextPacketTime, busyWindowEnd time.Duration
	forwardedCount                int
}

type queuedFrame struct {
	frame   meshFrame
	payload RawMessage
}

func newRoute(mesh *Mesh) *route {
	// From a random start, an echo meant for an earlier incarnation of this node confirms nothing.
	return &route{mesh: mesh, sentSequence: rand.Uint64() >> 1}
}

// sendOrGetRelay sends message over the direct path, unless it returns a relay for the caller to use.
func (r *route) sendOrGetRelay(to *pb.Peer, protocol Protocol, message Message, urgency urgency) *pb.Peer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isAnswerExpected(protocol, urgency) || len(r.links) == 0 || r.monitor != nil {
		r.recordDemandLocked(to)
	}
	if r.monitor != nil && r.monitor.relay != nil {
		return r.monitor.relay
	}
	r.sendFrameLocked(meshFrame{protocol: protocol}, message, urgency)
	return nil
}

func (r *route) sendDirect(to *pb.Peer, frame meshFrame, message Message) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recordDemandLocked(to)
	r.sendFrameLocked(frame, message, urgencyPrompt)
}

func (r *route) recordDemandLocked(to *pb.Peer) {
	r.peer = to
	if r.monitor != nil {
		r.monitor.demandTick = r.monitor.tick
	} else if len(r.links) == 0 || r.markSequence != 0 && time.Now().After(r.markDeadline) {
		r.startMonitorLocked()
	}
}

func (r *route) sendFrameLocked(frame meshFrame, message Message, urgency urgency) {
	if len(r.links) == 0 {
		r.queueForDialLocked(frame, message)
		return
	}
	if r.isSuspectLocked() && r.links[0].getBacklogSize() > maxSuspectBacklogSize {
		return
	}
	r.deferFrameLocked(frame.protocol, r.queueInLinkLocked(r.links[0], frame, message), urgency)
}

// awaitEchoLocked awaits the echo of the last frame for timeout, unless an earlier one is awaited.
func (r *route) awaitEchoLocked(timeout time.Duration) {
	if r.markSequence == 0 {
		r.markSequence, r.markDeadline = r.sentSequence, time.Now().Add(timeout)
	}
}

func (r *route) queueInLinkLocked(link *Link, frame meshFrame, message Message) (frameSize int) {
	r.sentSequence++
	frame.sequence, frame.echo = r.sentSequence, r.receivedSequence
	var header [meshHeaderSize]byte
	return link.queueFrame(frame.appendHeader(header[:0]), message)
}

func (r *route) queueForDialLocked(frame meshFrame, message Message) {
	if r.queueSize >= maxQueueSize || r.mesh.ctx.Err() != nil {
		return
	}
	payload, err := AppendMessage(nil, message)
	if err != nil {
		slog.Warn("dropping mesh frame", "peer", r.peer.Name, "error", err)
		return
	}
	r.queue = append(r.queue, queuedFrame{frame: frame, payload: payload})
	r.queueSize += meshHeaderSize + len(payload)
}

func (r *route) takeQueueLocked() []queuedFrame {
	queue := r.queue
	r.queue, r.queueSize = nil, 0
	return queue
}

// recordArrival processes the header of a frame that came over link, and answers a direct ping.
func (r *route) recordArrival(link *Link, frame *meshFrame) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.receivedSequence = frame.sequence
	if r.markSequence != 0 && r.markSequence <= frame.echo && frame.echo <= r.sentSequence {
		r.confirmDirectPathLocked()
	}
	r.recordEchoLocked(frame.echo)
	if frame.hop == hopDirect && frame.protocol == protocolPing {
		r.queueInLinkLocked(link, meshFrame{protocol: protocolPong}, RawMessage(nil))
		link.flushFrames()
	}
}

func (r *route) hasWorkingLink() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.links) > 0 && !r.isSuspectLocked()
}

func (r *route) isSuspect() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isSuspectLocked()
}

// beginEarlyDial reports whether the caller must call finishEarlyDial.
func (r *route) beginEarlyDial(to *pb.Peer) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.links) > 0 || r.isEarlyDialDue {
		return false
	}
	r.peer, r.isEarlyDialDue = to, true
	return true
}

// finishEarlyDial dials and returns true, unless a link, a dial or congestion has appeared since beginEarlyDial.
func (r *route) finishEarlyDial() bool {
	isCongested := r.mesh.isCongested()
	r.mutex.Lock()
	r.isEarlyDialDue = false
	to, isNeeded := r.peer, len(r.links) == 0 && !r.isDialing && !isCongested
	r.isDialing = r.isDialing || isNeeded
	r.mutex.Unlock()
	if isNeeded {
		r.dialLink(to)
	}
	return isNeeded
}

// dialLink makes one attempt. The caller has set isDialing.
func (r *route) dialLink(to *pb.Peer) {
	link, peer, err := r.mesh.dialPeer(to)
	if err == nil {
		r.addLink(link, peer)
		go r.mesh.readLink(r, link, peer)
	} else {
		slog.Debug("mesh dial failed", "peer", to.Name, "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isDialing = false
	if err != nil && r.isSuspectLocked() {
		// The frames are old enough to have been retransmitted, and the node may be dead.
		r.takeQueueLocked()
	}
}

// addLink adopts a link whose handshake has just proved the direct path.
func (r *route) addLink(link *Link, peer *pb.Peer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.mesh.ctx.Err() != nil {
		link.Close()
		return
	}
	if peer.Incarnation != r.incarnation || r.isSuspectLocked() {
		r.closeLinksLocked()
	}
	r.links, r.incarnation = append(r.links, link), peer.Incarnation
	if len(r.links) == 1 {
		r.confirmDirectPathLocked()
		for _, queued := range r.takeQueueLocked() {
			r.sendFrameLocked(queued.frame, queued.payload, urgencyPrompt)
		}
	}
}

func (r *route) removeLink(link *Link) {
	link.Close()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.links = slices.DeleteFunc(r.links, func(other *Link) bool { return other == link })
}

func (r *route) closeLinksLocked() {
	for _, link := range r.links {
		link.Close()
	}
	r.links = nil
}

func (r *route) close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.resetRouteLocked()
}

func (r *route) resetRouteLocked() {
	r.closeLinksLocked()
	r.takeQueueLocked()
	r.stopMonitorLocked()
}
