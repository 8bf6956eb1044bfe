package mesh

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"allstop/internal/base/wakeup"
	"allstop/internal/net/transport"
)

const (
	// maxQueueSize bounds the bytes that wait in a channel; one frame may cross it. Later frames are dropped.
	maxQueueSize = 32 << 20
	// maxIdleCapacity is the largest buffer that an empty queue keeps.
	maxIdleCapacity = 64 << 10
)

const (
	flagRequest = 1 << iota
	// flagIsolated is set by a router that reaches none of the other routers.
	flagIsolated
	// flagThrottled is set by a node whose throttle is requested.
	flagThrottled

	// A packet starts with a byte of flags and a byte for packetHeader.answerCount.
	packetHeaderSize = 2
)

// channel batches frames into packets on one link, in both directions. window has the rule.
type channel struct {
	link *transport.Link
	// leadsToRouter is set at a node's end of its channel to a router.
	leadsToRouter bool
	// These are set only at a router's end of a node's channel.
	packetBudget *rate.Limiter
	isIsolated   func() bool
	// throttle is nil at a router. intervalEnd belongs to the goroutine that writes.
	throttle    *throttle
	intervalEnd time.Duration
	// getGroup is nil at a router and for a shortcut. Only the goroutine that reads uses it.
	getGroup func() *frameGroup
	// immediateFrame ends a wait for packetBudget or throttle.
	immediateFrame wakeup.Signal

	isStalled, isPeerIsolated, isPeerThrottled atomic.Bool

	mutex               sync.Mutex
	window              window
	answerTimer         *time.Timer // Nil until an answer has been delayed.
	queue               bytes.Buffer
	isWriting, isClosed bool
}

func newChannel(link *transport.Link, throttle *throttle) *channel {
	return &channel{link: link, throttle: throttle, immediateFrame: wakeup.NewSignal()}
}

// isWorking is false for a nil channel, and for one whose peer has stopped answering.
func (c *channel) isWorking() bool { return c != nil && !c.isStalled.Load() }

// sendMessage encodes message and queues it as a frame. It never blocks.
func (c *channel) sendMessage(header frameHeader, message transport.Message) {
	c.queueFrame(header, message.SizeVT(), func(payload []byte) {
		_, _ = message.MarshalToSizedBufferVT(payload) // A generated encoder fails only for a buffer that is too small.
	})
}

// forwardFrame is sendMessage for a payload that is already encoded.
func (c *channel) forwardFrame(header frameHeader, payload []byte) {
	c.queueFrame(header, len(payload), func(buffer []byte) { copy(buffer, payload) })
}

func (c *channel) queueFrame(header frameHeader, payloadSize int, encodePayload func([]byte)) {
	const maxVarintsSize = 16
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || c.queue.Len() >= maxQueueSize {
		droppedFrameCount.Inc()
		return
	}
	c.queue.Grow(maxVarintsSize + fixedHeaderSize + len(header.origin) + len(header.destination) + payloadSize)
	frame := header.appendTo(c.queue.AvailableBuffer(), payloadSize)
	frame = frame[:len(frame)+payloadSize]
	encodePayload(frame[len(frame)-payloadSize:])
	c.queue.Write(frame)
	c.window.addFrame(len(frame), header.urgency == urgencyLazy)
	if header.urgency == urgencyImmediate {
		c.window.isFlushDue = true
		c.immediateFrame.NotifyReceiver()
	}
	c.startWriterLocked()
}

// startWriterLocked writes from a new goroutine, so the frames that the caller queues next share the packet.
func (c *channel) startWriterLocked() {
	if !c.isWriting && c.window.isWriteDue() {
		c.isWriting = true
		go c.writePackets(c.window.isPacketFull())
	}
}

func (c *channel) writePackets(isPacketFull bool) {
	for isDue := true; isDue; {
		if c.packetBudget != nil {
			if delay := c.packetBudget.Reserve().Delay(); delay > 0 {
				delayedPacketCount.Inc()
				select {
				case <-time.After(delay):
				case <-c.immediateFrame:
				}
			}
		}
		if c.throttle != nil && !isPacketFull {
			c.intervalEnd = c.throttle.waitForTurn(c.intervalEnd, c.immediateFrame)
		}
		c.link.WriteFrame(c.appendPacket)
		sentPacketCount.Inc()
		c.mutex.Lock()
		isDue = !c.isClosed && c.window.isWriteDue()
		c.isWriting, isPacketFull = isDue, c.window.isPacketFull()
		c.mutex.Unlock()
	}
}

func (c *channel) appendPacket(buffer []byte) []byte {
	var flags byte
	if c.isIsolated != nil && c.isIsolated() {
		flags = flagIsolated
	}
	if c.throttle.isActive() {
		flags |= flagThrottled
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.window.isAnswerDelayed {
		c.answerTimer.Stop()
	}
	header, size := c.window.takePacket()
	if header.isRequest {
		flags |= flagRequest
	}
	buffer = append(append(buffer, flags, header.answerCount), c.queue.Next(size)...)
	if c.queue.Len() == 0 && c.queue.Cap() > maxIdleCapacity {
		c.queue = bytes.Buffer{}
	}
	return buffer
}

// updateWindow calls update with the lock held, and then writes whatever has become due.
func (c *channel) updateWindow(update func(*window)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(&c.window)
	c.isStalled.Store(c.isClosed || c.window.isStalled())
	if c.window.hasFailed() {
		c.link.Close()
	}
	c.startWriterLocked()
}

// serveFrames passes the peer's frames to handle until the link fails, and then closes the channel.
// Channels with the same tickOrigin tick together.
func (c *channel) serveFrames(tickOrigin time.Time, handle frameHandler) {
	getTickDelay := func() time.Duration { return tickInterval - time.Since(tickOrigin)%tickInterval }
	var ticker *time.Timer
	c.updateWindow(func(*window) {
		ticker = time.AfterFunc(getTickDelay(), func() {
			c.updateWindow(func(w *window) {
				if !c.isClosed {
					w.advanceTick()
					ticker.Reset(getTickDelay())
				}
			})
		})
	})
	err := c.readPackets(handle)
	slog.Debug("mesh link closed", "peer", c.link.GetPeer().Name, "error", err)
	c.link.Close()
	c.updateWindow(func(w *window) { c.isClosed, c.queue, *w = true, bytes.Buffer{}, window{} })
}

func (c *channel) readPackets(handle frameHandler) error {
	// partialFrame is the start of a frame that continues in the next packet.
	var partialFrame []byte
	for {
		packet, err := c.link.ReceiveFrame()
		if err != nil {
			return err
		}
		if len(packet) < packetHeaderSize {
			return fmt.Errorf("packet has %d bytes, expected at least %d", len(packet), packetHeaderSize)
		}
		header := packetHeader{isRequest: packet[0]&flagRequest != 0, answerCount: packet[1]}
		c.isPeerIsolated.Store(packet[0]&flagIsolated != 0)
		c.isPeerThrottled.Store(packet[0]&flagThrottled != 0)
		stream := packet[packetHeaderSize:]
		if len(partialFrame) > 0 {
			stream = append(partialFrame, stream...)
		}
		var remainder []byte
		c.handlePacket(header, len(packet), func() { remainder, err = parseFrames(stream, handle) })
		if err != nil {
			return err
		}
		if len(partialFrame) > 0 && len(remainder) == len(stream) {
			partialFrame = stream
		} else {
			partialFrame = bytes.Clone(remainder)
		}
	}
}

// dialledChannel is a channel that this member dials, and dials again whenever it fails.
type dialledChannel struct {
	dialer *transport.Dialer
	target transport.Target
	lane   transport.Lane
	// throttle is nil for a trunk.
	throttle *throttle
	// current is nil until the first dial has succeeded.
	current atomic.Pointer[channel]
}

// dialChannel makes one attempt.
func (d *dialledChannel) dialChannel(ctx context.Context) error {
	link, err := d.dialer.DialLink(ctx, d.target, d.lane)
	if err == nil {
		c := newChannel(link, d.throttle)
		c.leadsToRouter = d.lane == transport.LaneRouter
		d.current.Store(c)
	}
	return err
}

// keepChannel serves the channel, and replaces it after each failure, until ctx ends.
func (d *dialledChannel) keepChannel(ctx context.Context, serve func(*channel)) {
	reportOutage := func(err error) { slog.Debug("no mesh link", "peer", d.target.Name, "error", err) }
	redialer := transport.Redialer{MinDelay: 20 * time.Millisecond, MaxDelay: 2 * time.Second, ReportOutage: reportOutage}
	redialer.KeepConnected(ctx, func() (hasLasted bool, err error) {
		if !d.current.Load().isWorking() {
			if err := d.dialChannel(ctx); err != nil {
				return false, err
			}
		}
		startTime, c := time.Now(), d.current.Load()
		defer context.AfterFunc(ctx, c.link.Close)()
		serve(c)
		return time.Since(startTime) > redialer.MaxDelay, nil
	})
}
