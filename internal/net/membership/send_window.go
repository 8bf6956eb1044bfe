package membership

import (
	"slices"
	"time"

	"allstop/internal/base/ids"
)

// directiveID identifies a directive among those for one node. sequence is 0 for a frame that is no directive.
type directiveID struct {
	build    ids.Build
	term     ids.Term
	sequence uint64
}

// sendWindow estimates the frames that the controller has written and its network interface has yet to send.
// That queue is first in, first out, so the answer to one packet shows that all earlier packets have left too,
// whatever their nodes do. Without answers, packets are assumed to leave at a minimum rate.
type sendWindow struct {
	// packetInterval is the inverse of that rate. While it is 0, the window holds no packet.
	packetInterval time.Duration
	// packets is in the order of sending, and firstIndex is the number of packets before it.
	packets    []*packet
	firstIndex int
	// latestIndexes holds the index of each link's last packet in the window.
	latestIndexes map[messageSender]int
	frameCount    int
	// drainTime is when the first of packets leaves at the minimum rate.
	drainTime time.Time
}

func (w *sendWindow) addPacket(p *packet, now time.Time) {
	if w.packetInterval == 0 {
		return
	}
	if w.countFrames(now) == 0 {
		w.drainTime = now.Add(w.packetInterval)
	}
	w.latestIndexes[p.link] = w.firstIndex + len(w.packets)
	w.packets, w.frameCount = append(w.packets, p), w.frameCount+len(p.frames)
}

// countFrames returns the frames that may still be queued. It counts frames, not packets, because each has its own answer.
func (w *sendWindow) countFrames(now time.Time) int {
	for len(w.packets) > 0 && !now.Before(w.drainTime) {
		w.removeFirstPacket()
		w.drainTime = w.drainTime.Add(w.packetInterval)
	}
	return w.frameCount
}

// acknowledgeDirective removes the packets up to the last one of link, if that has the directive id.
func (w *sendWindow) acknowledgeDirective(link messageSender, id directiveID) {
	index, found := w.latestIndexes[link]
	if !found || !slices.ContainsFunc(w.packets[index-w.firstIndex].frames, func(frame queuedFrame) bool { return frame.id == id }) {
		return
	}
	for w.firstIndex <= index {
		w.removeFirstPacket()
	}
}

func (w *sendWindow) removeFirstPacket() {
	first := w.packets[0]
	if w.latestIndexes[first.link] == w.firstIndex {
		delete(w.latestIndexes, first.link)
	}
	w.packets[0], w.packets = nil, w.packets[1:]
	w.firstIndex, w.frameCount = w.firstIndex+1, w.frameCount-len(first.frames)
}
