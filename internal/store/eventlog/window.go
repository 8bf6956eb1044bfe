package eventlog

import (
	"math"
	"slices"
	"time"
)

const (
	// chunkSize and windowFrameCount bound the bytes of one stream that can be ahead of an envelope on a link.
	chunkSize = 128 << 10
	// windowFrameCount also causes group commit: what is flushed while the window is full shares a frame.
	windowFrameCount = 4
	// urgentFrameCount replaces it while a stop waits for the stream, as long as the frames hold no more bytes than a full window.
	urgentFrameCount = 32
	// probeChunkSize replaces chunkSize after a timeout, so that a dead backup costs little traffic.
	probeChunkSize = 8 << 10

	minRetransmitTimeout = 200 * time.Millisecond
	maxBackoffShift      = 2

	// never is the deadline of a state machine that needs no timer. The state machines take time as
	// the duration since an arbitrary origin.
	never = time.Duration(math.MaxInt64)
)

// window tracks the transmission of one byte stream to one backup, with cumulative
// acknowledgements and go-back-N retransmission.
type window struct {
	acknowledged uint64
	sent         uint64
	inFlight     []sentChunk
	progressTime time.Duration // The start of the retransmission timeout.
	timeoutCount int           // Since the last progress.
	// extraTimeout is added to each retransmission timeout.
	extraTimeout time.Duration
	// isUrgent selects urgentFrameCount.
	isUrgent bool
	// rewound is what was in flight at the first of those timeouts.
	rewound []sentChunk
	// gapEnd is what had been sent at the last rewind for a gap.
	gapEnd uint64
}

type sentChunk struct {
	end      uint64
	sendTime time.Duration
}

// takeChunk returns the next range to send, if one starts below dueOffset and the window is not full.
// The range extends as far as endOffset allows.
func (w *window) takeChunk(now time.Duration, dueOffset, endOffset uint64) (start, end uint64, found bool) {
	frameLimit, sizeLimit := windowFrameCount, uint64(chunkSize)
	if w.timeoutCount > 0 {
		frameLimit, sizeLimit = 1, probeChunkSize
	} else if w.isUrgent && w.sent-w.acknowledged <= (windowFrameCount-1)*chunkSize {
		frameLimit = urgentFrameCount
	}
	if w.sent >= dueOffset || len(w.inFlight) >= frameLimit {
		return 0, 0, false
	}
	if len(w.inFlight) == 0 {
		w.progressTime = now
	}
	start, w.sent = w.sent, min(endOffset, w.sent+sizeLimit)
	w.inFlight = append(w.inFlight, sentChunk{end: w.sent, sendTime: now})
	return start, w.sent, true
}

// acknowledgeOffset returns the round trip of the newest chunk that offset covers, or 0 if that is
// unknown or ambiguous.
func (w *window) acknowledgeOffset(now time.Duration, offset uint64) (roundTrip time.Duration) {
	if offset <= w.acknowledged {
		return 0
	}
	// An offset beyond the retransmission shows that the link is only slow. Sending the rest again would fill it with duplicates.
	if last := len(w.rewound) - 1; last >= 0 && offset > w.sent {
		w.inFlight, w.sent = w.rewound, w.rewound[last].end
	}
	w.rewound = nil
	count := 0
	for count < len(w.inFlight) && w.inFlight[count].end <= offset {
		count++
	}
	if count > 0 && w.timeoutCount == 0 {
		roundTrip = now - w.inFlight[count-1].sendTime
	}
	w.inFlight = slices.Delete(w.inFlight, 0, count)
	w.acknowledged, w.sent = offset, max(w.sent, offset)
	w.progressTime, w.timeoutCount = now, 0
	return roundTrip
}

func (w *window) getDeadline() time.Duration {
	if len(w.inFlight) == 0 {
		return never
	}
	return w.progressTime + w.extraTimeout + minRetransmitTimeout<<min(w.timeoutCount, maxBackoffShift)
}

// rewindAfterGap sends the chunks in flight again without a timeout, since the backup has dropped one that overtook another.
// That happens when a direct link replaces the path through the routers. The other chunks of the same window cause no second rewind.
func (w *window) rewindAfterGap() {
	if w.timeoutCount == 0 && w.acknowledged >= w.gapEnd {
		w.gapEnd, w.sent, w.inFlight = w.sent, w.acknowledged, w.inFlight[:0]
	}
}

// rewindIfExpired treats all chunks in flight as lost once the deadline has passed.
func (w *window) rewindIfExpired(now time.Duration) {
	if now >= w.getDeadline() {
		if w.timeoutCount == 0 {
			w.rewound = slices.Clone(w.inFlight)
		}
		w.sent, w.inFlight = w.acknowledged, w.inFlight[:0]
		w.timeoutCount++
	}
}
