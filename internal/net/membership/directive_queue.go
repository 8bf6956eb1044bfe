package membership

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"allstop/internal/net/transport"
)

const (
	// deferrableShare lets one deferrable packet follow this many urgent ones, so that stops cannot starve resumes.
	deferrableShare = 8
	drainInterval   = time.Millisecond
)

// messageSender is the part of transport.Link that a directiveQueue uses.
type messageSender interface{ SendMessage(transport.Message) }

// directiveQueue paces the control links by a sendWindow, so at the rate that the network has shown it can carry.
// Resumes and breakpoints are deferrable, and may fill only a small part of the window. Stops are urgent, and go first.
// The frames of one link stay in order, and share a packet. journal/directive-pacing.md has the measurements.
type directiveQueue struct {
	// A packet of each kind leaves while the window has fewer frames than this.
	urgentLimit, deferrableLimit int
	// headBudget lets the first packet of a deferrable broadcast skip the queue. A node whose hit was consumed has
	// a resume of its own, and is the likeliest to cause the next stop, whose packets then carry the other resumes.
	headBudget *rate.Limiter

	mutex  sync.Mutex
	window sendWindow
	byLink map[messageSender]*packet
	// Each of these may hold packets that have been sent through the other.
	urgent, deferrable []*packet
	urgentSentCount    int
	isDraining         bool
}

// packet holds the frames that wait for one link, or have been sent to it together.
type packet struct {
	link   messageSender
	frames []queuedFrame
	isSent bool
}

// broadcast is one frame for several links.
type broadcast struct {
	frame    transport.Message
	id       directiveID
	isUrgent bool
	// recordSend, unless nil, runs under the queue's mutex just before the frame leaves the queue for the link with that index.
	recordSend func(linkIndex int)
}

type queuedFrame struct {
	*broadcast
	linkIndex int
}

// newDirectiveQueue returns a queue without a limit.
func newDirectiveQueue(urgentLimit, deferrableLimit int) *directiveQueue {
	return &directiveQueue{
		urgentLimit: urgentLimit, deferrableLimit: deferrableLimit, headBudget: rate.NewLimiter(rate.Inf, deferrableShare),
		window: sendWindow{latestIndexes: map[messageSender]int{}}, byLink: map[messageSender]*packet{},
	}
}

// setRate sets the packets a second that leave without any answer. rate.Inf lifts the limit.
func (q *directiveQueue) setRate(packetRate rate.Limit) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.window.packetInterval = time.Duration(float64(time.Second) / float64(packetRate))
	q.headBudget.SetLimit(packetRate / deferrableShare)
}

// sendBroadcast never blocks. b must not change afterwards. It skips the nil elements of links.
func (q *directiveQueue) sendBroadcast(b *broadcast, links []messageSender) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	for index, link := range links {
		if link == nil {
			continue
		}
		if q.byLink[link] == nil {
			q.byLink[link] = &packet{link: link}
		}
		pending := q.byLink[link]
		pending.frames = append(pending.frames, queuedFrame{b, index})
		switch {
		case b.isUrgent:
			q.urgent = append(q.urgent, pending)
		case index == 0 && q.headBudget.Allow():
			q.sendPacket(pending, now)
		default:
			q.deferrable = append(q.deferrable, pending)
		}
	}
	if q.sendAllowedPackets(); len(q.byLink) > 0 && !q.isDraining {
		q.isDraining = true
		time.AfterFunc(drainInterval, q.drainQueue)
	}
}

// handleAnswer notes that the node of link has received the directive id. drainQueue uses the room that this makes.
func (q *directiveQueue) handleAnswer(link messageSender, id directiveID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.window.acknowledgeDirective(link, id)
}

func (q *directiveQueue) drainQueue() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sendAllowedPackets()
	if q.isDraining = len(q.byLink) > 0; q.isDraining {
		time.AfterFunc(drainInterval, q.drainQueue)
	}
}

func (q *directiveQueue) sendAllowedPackets() {
	now := time.Now()
	for dropSentPackets(&q.urgent) && q.window.countFrames(now) < q.urgentLimit {
		q.sendPacket(q.urgent[0], now)
		if q.urgentSentCount++; q.urgentSentCount%deferrableShare == 0 && dropSentPackets(&q.deferrable) {
			q.sendPacket(q.deferrable[0], now)
		}
	}
	for dropSentPackets(&q.deferrable) && q.window.countFrames(now) < q.deferrableLimit {
		q.sendPacket(q.deferrable[0], now)
	}
}

// dropSentPackets reports whether queue, whose first packet is then unsent, has any left.
func dropSentPackets(queue *[]*packet) bool {
	for len(*queue) > 0 && (*queue)[0].isSent {
		(*queue)[0], *queue = nil, (*queue)[1:]
	}
	return len(*queue) > 0
}

func (q *directiveQueue) sendPacket(pending *packet, now time.Time) {
	for _, queued := range pending.frames {
		if queued.recordSend != nil {
			queued.recordSend(queued.linkIndex)
		}
		pending.link.SendMessage(queued.frame)
	}
	pending.isSent = true
	delete(q.byLink, pending.link)
	q.window.addPacket(pending, now)
}
