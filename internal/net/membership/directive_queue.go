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

// directiveQueue paces the control links. Stops are urgent: they have a budget of their own, so that resumes and
// breakpoints never use up their burst. Those are deferrable, and get what remains of the total budget.
// The frames of one link stay in order, and share a packet. journal/directive-pacing.md has the measurements.
type directiveQueue struct {
	totalBudget, urgentBudget *rate.Limiter
	// headBudget lets the first packet of a deferrable broadcast skip the queue. A node whose hit was consumed has
	// a resume of its own, and is the likeliest to cause the next stop, whose packets then carry the other resumes.
	headBudget *rate.Limiter

	mutex  sync.Mutex
	byLink map[messageSender]*pendingPacket
	// Each of these may hold packets that have been sent through the other.
	urgent, deferrable []*pendingPacket
	urgentSentCount    int
	isDraining         bool
}

// pendingPacket holds the frames that wait for one link; none once it has been sent.
type pendingPacket struct {
	link   messageSender
	frames []queuedFrame
}

// broadcast is one frame for several links.
type broadcast struct {
	frame    transport.Message
	isUrgent bool
	// recordSend, unless nil, runs under the queue's mutex just before the frame leaves the queue for the link with that index.
	recordSend func(linkIndex int)
}

type queuedFrame struct {
	*broadcast
	linkIndex int
}

// newDirectiveQueue returns a queue without a limit.
func newDirectiveQueue(burstSize int) *directiveQueue {
	return &directiveQueue{
		totalBudget: rate.NewLimiter(rate.Inf, burstSize), urgentBudget: rate.NewLimiter(rate.Inf, burstSize),
		headBudget: rate.NewLimiter(rate.Inf, deferrableShare), byLink: map[messageSender]*pendingPacket{},
	}
}

func (q *directiveQueue) setRate(packetRate rate.Limit) {
	q.totalBudget.SetLimit(packetRate)
	q.urgentBudget.SetLimit(packetRate)
	q.headBudget.SetLimit(packetRate / deferrableShare)
}

// sendBroadcast never blocks. b must not change afterwards. It skips the nil elements of links.
func (q *directiveQueue) sendBroadcast(b *broadcast, links []messageSender) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index, link := range links {
		if link == nil {
			continue
		}
		if q.byLink[link] == nil {
			q.byLink[link] = &pendingPacket{link: link}
		}
		packet := q.byLink[link]
		packet.frames = append(packet.frames, queuedFrame{b, index})
		switch {
		case b.isUrgent:
			q.urgent = append(q.urgent, packet)
		case index == 0 && q.headBudget.Allow():
			q.sendOverBudget(packet)
		default:
			q.deferrable = append(q.deferrable, packet)
		}
	}
	if q.sendAllowedPackets(); len(q.byLink) > 0 && !q.isDraining {
		q.isDraining = true
		time.AfterFunc(drainInterval, q.drainQueue)
	}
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
	for dropSentPackets(&q.urgent) && q.urgentBudget.Allow() {
		q.sendOverBudget(q.urgent[0])
		if q.urgentSentCount++; q.urgentSentCount%deferrableShare == 0 && dropSentPackets(&q.deferrable) {
			q.sendOverBudget(q.deferrable[0])
		}
	}
	for dropSentPackets(&q.deferrable) && q.totalBudget.Allow() {
		q.sendPacket(q.deferrable[0])
	}
}

// dropSentPackets reports whether queue, whose first packet is then unsent, has any left.
func dropSentPackets(queue *[]*pendingPacket) bool {
	for len(*queue) > 0 && (*queue)[0].frames == nil {
		(*queue)[0], *queue = nil, (*queue)[1:]
	}
	return len(*queue) > 0
}

// sendOverBudget charges totalBudget without waiting for it, down to a debt of one burst.
func (q *directiveQueue) sendOverBudget(packet *pendingPacket) {
	if q.totalBudget.Tokens() > -float64(q.totalBudget.Burst()) {
		q.totalBudget.Reserve()
	}
	q.sendPacket(packet)
}

func (q *directiveQueue) sendPacket(packet *pendingPacket) {
	for _, queued := range packet.frames {
		if queued.recordSend != nil {
			queued.recordSend(queued.linkIndex)
		}
		packet.link.SendMessage(queued.frame)
	}
	packet.frames = nil
	delete(q.byLink, packet.link)
}
