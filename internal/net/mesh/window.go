package mesh

import "time"

const (
	// maxPacketSize bounds the time between two answers. A larger frame spans several packets.
	maxPacketSize = 128 << 10
	// maxUnansweredCount bounds the full packets in flight.
	maxUnansweredCount = 16

	// A channel counts ticks rather than time, so that a stall of this process does not count against the peer.
	tickInterval = 200 * time.Millisecond
	// stallTickCount ticks without an answer make senders prefer another path.
	stallTickCount = 4
	// failureTickCount ticks without an answer close the link. After a partition, a new connection
	// works sooner than TCP's next retransmission.
	failureTickCount = 25
	// probeTickCount ticks without a packet from the peer cause an empty request.
	probeTickCount = 25
)

// packetHeader precedes the bytes of each packet.
type packetHeader struct {
	// isRequest asks the peer to answer as soon as it has handled the packet.
	isRequest bool
	// answerCount is the number of the peer's requests that this packet answers.
	answerCount uint8
}

// window decides when one end of a channel writes a packet. It has no lock, clock or I/O.
//
// The rule is Nagle's, with the application's answers in place of TCP's: a frame leaves at once if no
// request is unanswered, and otherwise with the next answer in either direction. So an idle channel
// adds no delay, and a busy one writes one packet for each round trip, whatever its rate of frames.
// A slow receiver answers later, and gets fewer and larger packets.
type window struct {
	queuedSize int
	// needsRequest is set while prompt frames are queued, or a probe is due.
	needsRequest bool
	// hasPromptFrames also counts those that a handler has queued.
	hasPromptFrames bool
	// isFlushDue is set once lazy frames have waited for a tick, or an immediate frame is queued.
	isFlushDue bool
	// isHandling is set while the frames of a packet are handled, and isHandlingRequest if that is a request.
	isHandling, isHandlingRequest bool
	// holdCount counts the callers that are queueing frames for one packet.
	holdCount int
	// isAnswerDelayed is set while the pending answer waits for a prompt frame, or for the channel's timer.
	isAnswerDelayed bool
	// unansweredCount counts this end's requests, and pendingAnswerCount the peer's.
	unansweredCount, pendingAnswerCount uint8
	// unansweredTicks is the time since the last answer, and idleTicks since the last packet of any kind.
	unansweredTicks, idleTicks int
}

// addFrame notes a queued frame. One that a handler queues is part of the answer, and so needs no request.
func (w *window) addFrame(size int, isLazy bool) {
	w.queuedSize += size
	w.hasPromptFrames = w.hasPromptFrames || !isLazy
	w.needsRequest = w.needsRequest || !isLazy && !w.isHandlingRequest
}

func (w *window) beginHandling(header packetHeader) {
	w.isHandling, w.isHandlingRequest, w.idleTicks = true, header.isRequest, 0
	if header.answerCount > 0 {
		w.unansweredCount -= min(header.answerCount, w.unansweredCount)
		w.unansweredTicks = 0
	}
}

// endHandling reports whether it has delayed an answer, which needs mayDelay. Only the answer to a single request is delayed.
func (w *window) endHandling(mayDelay bool) (hasDelayed bool) {
	if w.isHandlingRequest {
		w.pendingAnswerCount++
		hasDelayed = mayDelay && w.pendingAnswerCount == 1 && !w.hasPromptFrames
		w.isAnswerDelayed = hasDelayed
	}
	w.isHandling, w.isHandlingRequest = false, false
	return hasDelayed
}

func (w *window) isPacketFull() bool { return w.queuedSize >= maxPacketSize }

func (w *window) mayRequest() bool {
	if w.isPacketFull() {
		return w.unansweredCount < maxUnansweredCount
	}
	return w.needsRequest && w.unansweredCount == 0
}

func (w *window) isWriteDue() bool {
	isAnswerDue := w.pendingAnswerCount > 0 && (!w.isAnswerDelayed || w.hasPromptFrames)
	return !w.isHandling && w.isFlushDue || w.holdCount <= 0 && (isAnswerDue || !w.isHandling && w.mayRequest())
}

// holdPacket makes the frames that are queued until releasePacket share a packet. An immediate frame does not wait for that.
func (w *window) holdPacket() { w.holdCount++ }

func (w *window) releasePacket() { w.holdCount-- }

func (w *window) endAnswerDelay() { w.isAnswerDelayed = false }

// takePacket returns the header of the next packet, and the number of queued bytes that it carries.
func (w *window) takePacket() (header packetHeader, size int) {
	header = packetHeader{isRequest: w.mayRequest(), answerCount: w.pendingAnswerCount}
	if header.isRequest {
		w.unansweredCount++
	}
	size = min(w.queuedSize, maxPacketSize)
	w.queuedSize -= size
	w.pendingAnswerCount, w.isFlushDue, w.needsRequest = 0, false, w.queuedSize > 0
	w.hasPromptFrames, w.isAnswerDelayed = w.needsRequest, false
	return header, size
}

// advanceTick counts no time while a handler runs, because the peer's answer may be waiting behind it.
func (w *window) advanceTick() {
	switch {
	case w.isHandling:
	case w.unansweredCount > 0:
		w.unansweredTicks++
	default:
		w.idleTicks++
		w.needsRequest = w.needsRequest || w.idleTicks >= probeTickCount
		w.isFlushDue = w.queuedSize > 0
	}
}

func (w *window) isStalled() bool { return w.unansweredTicks >= stallTickCount }

func (w *window) hasFailed() bool { return w.unansweredTicks >= failureTickCount }
