// Package fanout spreads the packets of a stop and a resume over all controllers.
//
// A coordinator's Router sends each other controller one batch with the directives for a share of the
// nodes. That controller's Relay forwards them over its own node sessions, and returns the answers in
// batches. A Tree holds the links from one controller to the relays of the others.
//
// A relay is only an optimization. It keeps no state of a build, and may lose or delay any frame:
//
//   - A directive with breakpoints, a step or a probe is sent directly. That includes the first
//     directive of every node session.
//   - A node applies a relayed directive only after the last direct one, in the same term. So it skips
//     no direct directive, and a restarted node never answers for its previous incarnation.
//   - A node keeps its relay from one directive to the next, so a stop does not overtake a resume.
//   - A relayed directive that is not confirmed within confirmationTimeout is repeated directly, and
//     a node repeats a relayed stop request directly after StopRequestTimeout.
//
// journal/fan-out.md has the measurements.
package fanout

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"allstop/internal/pb"
	"allstop/internal/transport"
	"allstop/internal/wakeup"
)

const (
	// DefaultMinNodeCount is the size of a broadcast from which the packets saved outweigh two more hops.
	DefaultMinNodeCount = 100

	// peerCheckInterval is the time between two comparisons of the links with the ready controllers.
	peerCheckInterval = 250 * time.Millisecond
	dialTimeout       = 3 * time.Second
)

// TreeConfig connects a Tree to its controller.
type TreeConfig struct {
	// MinNodeCount is the smallest number of directives in a broadcast that uses relays.
	MinNodeCount int
	Dialer       *transport.Dialer
	// ListPeers returns the other controllers that are ready.
	ListPeers func() []transport.Target
	// HandleAnswer runs in the reader goroutine of a relay's link, and may keep the frame.
	HandleAnswer func(node string, frame *pb.NodeFrame)
}

// sender is the sending half of a transport.Link.
type sender interface {
	SendMessage(message transport.Message)
}

// Tree is the coordinators' end of the relay links of one controller. It has no relay unless MaintainLinks runs.
type Tree struct {
	config TreeConfig

	mutex sync.Mutex
	// links holds the open links by the name of the relay.
	links map[string]sender
}

// NewTree returns a tree without relays.
func NewTree(config TreeConfig) *Tree {
	return &Tree{config: config, links: map[string]sender{}}
}

// MaintainLinks keeps a link to each ready controller until ctx ends.
func (t *Tree) MaintainLinks(ctx context.Context) {
	var workers transport.PeerWorkers[transport.Target]
	defer workers.WaitForWorkers()
	for ctx.Err() == nil {
		workers.SetPeers(ctx, t.config.ListPeers(), t.maintainLink)
		wakeup.SleepFor(ctx, peerCheckInterval)
	}
}

func (t *Tree) maintainLink(ctx context.Context, peer transport.Target) {
	for ctx.Err() == nil {
		err := t.runLink(ctx, peer)
		slog.Debug("relay link closed", "relay", peer.Name, "error", err)
		wakeup.SleepFor(ctx, peerCheckInterval)
	}
}

// runLink dials peer, handles its answers, and returns the reason why the link closed.
func (t *Tree) runLink(ctx context.Context, peer transport.Target) error {
	dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	link, err := t.config.Dialer.DialLink(dialCtx, peer, transport.LaneRelay)
	if err != nil {
		return err
	}
	defer link.Close()
	defer context.AfterFunc(ctx, link.Close)()
	t.addLink(peer.Name, link)
	defer t.removeLink(peer.Name, link)
	for {
		batch := &pb.AnswerBatch{}
		if err := link.ReceiveMessage(batch); err != nil {
			return err
		}
		for _, answer := range batch.Answers {
			t.config.HandleAnswer(answer.Node, answer.Frame)
		}
	}
}

func (t *Tree) addLink(relay string, link sender) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.links[relay] = link
}

func (t *Tree) removeLink(relay string, link sender) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.links[relay] == link {
		delete(t.links, relay)
	}
}

// selectRelays returns the links for a broadcast to nodeCount nodes, sorted by the name of the relay.
func (t *Tree) selectRelays(nodeCount int) []sender {
	if nodeCount < t.config.MinNodeCount {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var links []sender
	for _, relay := range slices.Sorted(maps.Keys(t.links)) {
		links = append(links, t.links[relay])
	}
	return links
}
