package fanout

import (
	"log/slog"
	"sync"
	"time"

	"allstop/internal/identity"
	"allstop/internal/pb"
	"allstop/internal/transport"
)

const (
	// batchInterval is the minimum time between two batches of answers, and so the longest that an answer waits.
	batchInterval = time.Millisecond
	// maxBatchSize is the number of bytes from which a batch is sent without waiting for batchInterval.
	maxBatchSize = 256 << 10
)

// Relay forwards frames between the coordinators of other controllers and this controller's node sessions.
type Relay struct {
	sendFrame func(node string, frame *pb.ControllerFrame)

	mutex sync.Mutex
	// batchers holds the latest link of each controller that has one, by name.
	batchers map[string]*batcher
}

// NewRelay returns a relay that accepts links from controllers once server serves. sendFrame must not block.
func NewRelay(server *transport.Server, sendFrame func(node string, frame *pb.ControllerFrame)) *Relay {
	r := &Relay{sendFrame: sendFrame, batchers: map[string]*batcher{}}
	server.HandleLinks(transport.LaneRelay, []identity.Role{identity.RoleController}, r.serveLink)
	return r
}

// ForwardAnswer takes ownership of frame and queues it for frame.RelayTarget. It never blocks, and
// drops the frame if that controller has no link.
func (r *Relay) ForwardAnswer(node string, frame *pb.NodeFrame) {
	r.mutex.Lock()
	target := r.batchers[frame.RelayTarget]
	r.mutex.Unlock()
	if target != nil {
		frame.RelayTarget = ""
		target.addAnswer(&pb.RelayedAnswer{Node: node, Frame: frame})
	}
}

func (r *Relay) serveLink(link *transport.Link) {
	defer link.Close()
	origin, answers := link.GetPeer().Name, &batcher{link: link}
	r.mutex.Lock()
	r.batchers[origin] = answers
	r.mutex.Unlock()
	err := r.forwardDirectives(origin, link)
	slog.Debug("relay link closed", "origin", origin, "error", err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.batchers[origin] == answers {
		delete(r.batchers, origin)
	}
}

// forwardDirectives returns when link fails.
func (r *Relay) forwardDirectives(origin string, link *transport.Link) error {
	for {
		batch := &pb.DirectiveBatch{}
		if err := link.ReceiveMessage(batch); err != nil {
			return err
		}
		for node, relayed := range batch.Directives {
			if relayed.GetDirective() != nil {
				relayed.Origin = origin
				r.sendFrame(node, &pb.ControllerFrame{
					Build: batch.Build, Term: batch.Term, Kind: &pb.ControllerFrame_RelayedDirective{RelayedDirective: relayed},
				})
			}
		}
	}
}

// batcher sends an answer at once if its link is idle, so that a first stop request does not wait,
// and otherwise one batch in each batchInterval.
type batcher struct {
	link sender

	mutex sync.Mutex
	batch pb.AnswerBatch
	size  int
	// isThrottled is set while a timer is due to call endInterval.
	isThrottled bool
}

func (b *batcher) addAnswer(answer *pb.RelayedAnswer) {
	size := answer.SizeVT()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.batch.Answers = append(b.batch.Answers, answer)
	if b.size += size; !b.isThrottled || b.size >= maxBatchSize {
		b.flushBatchLocked()
	}
}

func (b *batcher) endInterval() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isThrottled = false
	if len(b.batch.Answers) > 0 {
		b.flushBatchLocked()
	}
}

func (b *batcher) flushBatchLocked() {
	b.link.SendMessage(&b.batch)
	b.batch.Answers, b.size = nil, 0
	if !b.isThrottled {
		b.isThrottled = true
		time.AfterFunc(batchInterval, b.endInterval)
	}
}
