package membership

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"allstop/internal/transport"
)

// deferrableShare gives one packet in this many to the deferrable frames, so that stops cannot starve resumes.
const deferrableShare = 8

// messageSender is the part of transport.Link that a directiveQueue uses.
type messageSender interface{ SendMessage(transport.Message) }

// directiveQueue spends a packet budget on the control links, on stops first. Stops go in order, since each ends with its last packet.
// Resumes and breakpoints take turns, since the first node that has one may cause the next stop, whose packets then carry the rest.
// The frames of one link stay in order, and share a packet.
type directiveQueue struct {
	budget *rate.Limiter

	mutex  sync.Mutex
	byLink map[messageSender]*pendingPacket
	// urgent and each element of deferrable may hold packets that have been sent through the other.
	urgent     []*pendingPacket
	deferrable [][]*pendingPacket
	sentCount  int
	isDraining bool
}

// pendingPacket holds the frames that wait for one link; none once it has been sent.
type pendingPacket struct {
	link   messageSender
	frames []transport.Message
}

// sendBroadcast never blocks. frame must not change afterwards.
func (q *directiveQueue) sendBroadcast(frame transport.Message, links []messageSender, isUrgent bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var packets []*pendingPacket
	for _, link := range links {
		if !q.isDraining && packets == nil && q.budget.Allow() {
			link.SendMessage(frame)
			continue
		}
		if q.byLink[link] == nil {
			q.byLink[link] = &pendingPacket{link: link}
		}
		packet := q.byLink[link]
		packet.frames, packets = append(packet.frames, frame), append(packets, packet)
	}
	switch {
	case packets == nil:
		return
	case isUrgent:
		q.urgent = append(q.urgent, packets...)
	default:
		q.deferrable = append(q.deferrable, packets)
	}
	if !q.isDraining {
		q.isDraining = true
		go q.drainQueue()
	}
}

func (q *directiveQueue) drainQueue() {
	for {
		time.Sleep(q.budget.Reserve().Delay())
		if !q.sendNextPacket() {
			return
		}
	}
}

// sendNextPacket reports whether any packet remains.
func (q *directiveQueue) sendNextPacket() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	packet := q.takePacket()
	for packet.frames == nil {
		packet = q.takePacket()
	}
	for _, frame := range packet.frames {
		packet.link.SendMessage(frame)
	}
	packet.frames = nil
	delete(q.byLink, packet.link)
	if q.sentCount++; len(q.byLink) == 0 {
		q.urgent, q.deferrable, q.isDraining = nil, nil, false
	}
	return q.isDraining
}

func (q *directiveQueue) takePacket() (packet *pendingPacket) {
	if len(q.urgent) > 0 && (len(q.deferrable) == 0 || q.sentCount%deferrableShare != 0) {
		packet, q.urgent = q.urgent[0], q.urgent[1:]
		return packet
	}
	broadcast := q.deferrable[0]
	if q.deferrable = q.deferrable[1:]; len(broadcast) > 1 {
		q.deferrable = append(q.deferrable, broadcast[1:])
	}
	return broadcast[0]
}
