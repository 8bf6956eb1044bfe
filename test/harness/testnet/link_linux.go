package testnet

import (
	"cmp"
	"io"
	"math/rand/v2"
	"time"
)

const (
	defaultQueueDuration = 100 * time.Millisecond
	// maxQueuedFrameCount exceeds the frames of a full TCP send buffer of 4 MiB.
	maxQueuedFrameCount = 4096
)

// Conditions describe the path between two hosts. The zero value is a perfect path. Packets stay in order.
type Conditions struct {
	// LossPercent is the probability that a packet is dropped, in each direction.
	LossPercent float64
	// RoundTrip is added to each round trip, half in each direction, and so is a random time of up to Jitter.
	RoundTrip, Jitter time.Duration
	// BitsPerSecond, unless it is 0, limits each direction of each pair of hosts.
	BitsPerSecond int64
	// QueueDuration is the longest wait for that bandwidth; a packet that would wait longer is dropped. The default is 100 ms.
	QueueDuration time.Duration
}

type faults struct {
	Conditions
	isCut, blocksDials bool
}

type queuedFrame struct {
	content      []byte
	deliveryTime time.Time
}

// link carries the frames from one host to another. Network.mu guards all fields but queue.
type link struct {
	faults
	random *rand.Rand
	// idleTime is when the bandwidth limit has let all accepted frames pass.
	idleTime time.Time
	queue    chan queuedFrame
}

func newLink(seed uint64) *link {
	return &link{random: rand.New(rand.NewPCG(seed, 0)), queue: make(chan queuedFrame, maxQueuedFrameCount)}
}

// enqueueFrame returns false if it drops the frame.
func (l *link) enqueueFrame(frame []byte, isToListener bool) bool {
	if l.isCut || l.blocksDials && isToListener || 100*l.random.Float64() < l.LossPercent {
		return false
	}
	departureTime := time.Now()
	if l.BitsPerSecond > 0 {
		queueDelay := max(0, l.idleTime.Sub(departureTime))
		if queueDelay > cmp.Or(l.QueueDuration, defaultQueueDuration) {
			return false
		}
		bitCount := 8 * int64(len(frame)-ipOffset)
		departureTime = departureTime.Add(queueDelay + time.Duration(bitCount*int64(time.Second)/l.BitsPerSecond))
		l.idleTime = departureTime
	}
	roundTrip := l.RoundTrip + time.Duration(l.random.Float64()*float64(l.Jitter))
	select {
	case l.queue <- queuedFrame{frame, departureTime.Add(roundTrip / 2)}:
		return true
	default:
		return false
	}
}

func (l *link) deliverFrames(destination io.Writer, closed <-chan struct{}) {
	for {
		select {
		case <-closed:
			return
		case frame := <-l.queue:
			time.Sleep(time.Until(frame.deliveryTime))
			_, _ = destination.Write(frame.content) // A receiver without buffer space loses the frame.
		}
	}
}
