package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"allstop/internal/base/wakeup"
	"allstop/internal/net/identity"
)

const (
	// maxBacklogSize bounds the bytes that wait behind the write in progress.
	maxBacklogSize = 2 * MaxFrameSize
	// lingerTimeout bounds the time for which a closed link writes its remaining frames.
	lingerTimeout = time.Second
	// A write counts as one more packet of a budget for each budgetUnitSize bytes.
	budgetUnitSize = 6 << 10
	// maxInlineSize bounds the work of SendInline, whose caller may hold a lock.
	maxInlineSize = 16 << 10
	// lazyInterval is the least time between two writes for lazy frames alone.
	lazyInterval = 250 * time.Millisecond
)

// Link carries frames in both directions, in order, until it is closed.
//
// An idle link has no buffer, timer or goroutine of its own. SendMessage starts a goroutine that writes
// until the backlog is empty, so frames sent during a write share the next system call, and a
// broadcast uses all cores. journal/link-transport.md compares the alternatives.
type Link struct {
	connection *connection
	decoder    frameDecoder
	// packetSize is the largest frame that the path carries in one packet.
	packetSize int

	mutex      sync.Mutex
	backlog    *[]byte // Nil if empty.
	isWriting  bool
	closeCause error // Nil while open.
	// packetBudget is nil unless the link shares one.
	packetBudget *rate.Limiter
	// immediateFrame ends a wait for packetBudget.
	immediateFrame wakeup.Signal
	// isHoldingLazy is set for lazyInterval after a write for lazy frames.
	isHoldingLazy     bool
	allowsLargeFrames bool
	// largeBacklogSize is the part of backlog that does not count towards maxBacklogSize.
	largeBacklogSize int
}

func newLink(c *connection) *Link {
	return &Link{
		connection: c, immediateFrame: wakeup.NewSignal(), decoder: frameDecoder{reader: c.Conn, maxSize: MaxFrameSize, acceptsCompressed: true},
		packetSize: min(max(c.readSegmentSize()-packetOverhead, minPacketSize), maxPacketSize),
	}
}

// AllowLargeFrames raises the limit of both directions to MaxLargeFrameSize. ReceiveFrame calls reportProgress while
// it reads a large frame. Only the goroutine that receives may call it.
func (l *Link) AllowLargeFrames(reportProgress func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.allowsLargeFrames, l.decoder.maxSize, l.decoder.reportProgress = true, MaxLargeFrameSize, reportProgress
}

// GetPeer returns the verified identity of the other end.
func (l *Link) GetPeer() identity.Identity {
	return l.connection.peer
}

// SendMessage encodes message and queues it as one frame. It never blocks, and does nothing on a closed
// link. It closes the link if message exceeds MaxFrameSize or the backlog overflows.
func (l *Link) SendMessage(message Message) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queueFrameLocked(message)
	l.flushFramesLocked()
}

// SendInline is SendMessage for a frame that a stop waits for. On an idle link the caller's goroutine makes the system call,
// because on a saturated machine a new goroutine waits behind all others. It never blocks either.
func (l *Link) SendInline(message Message) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer l.flushFramesLocked()
	if l.queueFrameLocked(message); l.isWriting || l.backlog == nil || len(*l.backlog) > maxInlineSize || l.packetBudget != nil {
		return
	}
	packet := acquireBuffer()
	defer releaseBuffer(packet)
	*packet = appendCompressed(*packet, *l.backlog, l.packetSize)
	flush, err := l.connection.tryWrite(*packet)
	if errors.Is(err, errors.ErrUnsupported) {
		return
	}
	releaseBuffer(l.backlog)
	if l.backlog = nil; err != nil {
		l.closeWithCauseLocked(err)
	} else if flush != nil {
		l.isWriting = true
		go func() {
			_ = flush() // The next read or write fails too.
			l.writeBacklog()
		}()
	}
}

// SendImmediately is SendMessage for a frame whose write counts against the packet budget, but does not wait for it.
func (l *Link) SendImmediately(message Message) {
	l.SendMessage(message)
	l.immediateFrame.NotifyReceiver()
}

// SendLazily is SendMessage for a frame that may wait for other frames, for up to 250 ms. On an idle link it does not wait.
func (l *Link) SendLazily(message Message) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queueFrameLocked(message); !l.isHoldingLazy {
		l.flushLazyFramesLocked()
	}
}

func (l *Link) flushLazyFramesLocked() {
	if l.isHoldingLazy = l.backlog != nil; l.isHoldingLazy {
		l.flushFramesLocked()
		time.AfterFunc(lazyInterval, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.flushLazyFramesLocked()
		})
	}
}

// SetPacketBudget makes each write of queued frames wait for budget. Frames that are sent meanwhile share that write.
func (l *Link) SetPacketBudget(budget *rate.Limiter) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.packetBudget = budget
}

func (l *Link) waitForBudgetLocked() {
	if l.packetBudget == nil {
		return
	}
	if delay := l.packetBudget.Reserve().Delay(); delay > 0 {
		l.mutex.Unlock()
		defer l.mutex.Lock()
		select {
		case <-time.After(delay):
		case <-l.immediateFrame:
		}
	}
}

func (l *Link) queueFrameLocked(message Message) {
	if l.closeCause != nil {
		return
	}
	if l.backlog == nil {
		l.backlog, l.largeBacklogSize = acquireBuffer(), 0
	}
	var err error
	if start := len(*l.backlog); l.allowsLargeFrames {
		*l.backlog, err = appendBoundedFrame(*l.backlog, message, MaxLargeFrameSize)
		if size := len(*l.backlog) - start; size > progressSize {
			l.largeBacklogSize = min(l.largeBacklogSize+size, MaxLargeFrameSize)
		}
	} else {
		*l.backlog, err = appendFrame(*l.backlog, message)
	}
	if size := len(*l.backlog) - l.largeBacklogSize; size > maxBacklogSize {
		err = fmt.Errorf("backlog of %d bytes exceeds the limit of %d bytes", size, maxBacklogSize)
	}
	if err != nil {
		slog.Warn("closing link", "peer", l.GetPeer().Name, "error", err)
		l.backlog = nil
		l.closeWithCauseLocked(err)
	}
}

func (l *Link) flushFramesLocked() {
	if l.backlog != nil && !l.isWriting {
		l.isWriting = true
		go l.writeBacklog()
	}
}

func (l *Link) writeBacklog() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.backlog != nil {
		if l.waitForBudgetLocked(); l.backlog == nil {
			break // The backlog has overflowed meanwhile.
		}
		batch := l.backlog
		l.backlog = nil
		l.mutex.Unlock()
		packet := acquireBuffer()
		*packet = appendCompressed(*packet, *batch, l.packetSize)
		releaseBuffer(batch)
		_, err := l.connection.Write(*packet)
		l.mutex.Lock()
		if l.packetBudget != nil {
			l.packetBudget.ReserveN(time.Now(), min(len(*packet)/budgetUnitSize, l.packetBudget.Burst()))
		}
		releaseBuffer(packet)
		if err != nil {
			l.backlog = nil
			l.closeWithCauseLocked(err)
		}
	}
	l.isWriting = false
	if l.closeCause != nil {
		l.connection.Close()
	}
}

// WriteFrame writes the bytes that appendContent appends as one frame, and blocks until the kernel has
// them. It is for a caller that does its own queueing: calls must not overlap, nor be mixed with SendMessage.
// An error closes the link.
func (l *Link) WriteFrame(appendContent func([]byte) []byte) {
	frame := acquireBuffer()
	defer releaseBuffer(frame)
	*frame = appendContent(binary.BigEndian.AppendUint32(*frame, 0))
	binary.BigEndian.PutUint32(*frame, uint32(len(*frame)-frameHeaderSize))
	if len(*frame) > tlsRecordSize {
		defer l.connection.corkSocket()()
	}
	if _, err := l.connection.Write(*frame); err != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.closeWithCauseLocked(err)
	}
}

// ReceiveFrame returns the next frame, which is valid until the next call. Only one goroutine may call
// it. An error closes the link, and names the first cause of its closing.
func (l *Link) ReceiveFrame() ([]byte, error) {
	frame, err := l.decoder.readFrame()
	if err == nil {
		return frame, nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closeWithCauseLocked(err)
	return nil, l.closeCause
}

// ReceiveMessage is ReceiveFrame, and decodes the frame into message. A decoding error leaves the link open.
func (l *Link) ReceiveMessage(message DecodableMessage) error {
	frame, err := l.ReceiveFrame()
	if err != nil {
		return err
	}
	if err := message.UnmarshalVT(frame); err != nil {
		return fmt.Errorf("decode frame of %d bytes: %w", len(frame), err)
	}
	return nil
}

// Close interrupts ReceiveFrame and returns at once. Frames that were sent before are still written,
// for up to one second.
func (l *Link) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closeWithCauseLocked(net.ErrClosed)
}

func (l *Link) closeWithCauseLocked(cause error) {
	if l.closeCause != nil {
		return
	}
	l.closeCause = cause
	if l.flushFramesLocked(); !l.isWriting {
		l.connection.Close()
		return
	}
	// writeBacklog closes the connection. A deadline fails only if it is closed already.
	_ = l.connection.SetReadDeadline(time.Now())
	_ = l.connection.SetWriteDeadline(time.Now().Add(lingerTimeout))
}
