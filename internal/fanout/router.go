package fanout

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"allstop/internal/epoch"
	"allstop/internal/pb"
)

// A relay that fails before a hit delays the stop by the sum of the two timeouts, which leaves 190 ms
// of the 300 ms that a stop may take.
const (
	// StopRequestTimeout is how long a node waits for a directive after a relayed stop request.
	StopRequestTimeout = 40 * time.Millisecond
	// confirmationTimeout is how long a router waits for the answer to a relayed directive.
	confirmationTimeout = 70 * time.Millisecond
	// bypassDuration is how long a node gets direct directives after it has missed confirmationTimeout.
	bypassDuration = 10 * time.Second
)

var (
	relayedCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "allstop_relayed_directives_total",
		Help: "Directives sent through another controller.",
	})
	repeatedCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "allstop_relay_timeouts_total",
		Help: "Relayed directives that were not confirmed in time, and were repeated directly.",
	})
)

// route is the state of the path to one node.
type route struct {
	// index selects the relay. It is fixed, so that the node keeps its relay while the set of relays is unchanged.
	index int
	// directSequence is that of the last direct directive; 0 before the first of a node session.
	directSequence uint64
	// relayed is the node's latest directive; nil if that was sent directly.
	relayed *pb.Directive
	// deadline is when relayed is repeated directly; zero once it is confirmed.
	deadline time.Time
	// bypassDeadline is not zero while the node gets direct directives after a timeout.
	bypassDeadline time.Time
}

// Router chooses the path of each directive in one term of one build.
type Router struct {
	ctx         context.Context
	tree        *Tree
	build, term uint64
	sendFrame   func(node string, frame *pb.ControllerFrame)
	firstReport sync.Once

	mutex  sync.Mutex
	routes map[string]*route
}

// NewRouter returns a router that repeats directives until ctx ends. sendFrame sends a frame directly,
// and must not block or call the router. If tree is nil, all directives are sent directly.
func NewRouter(ctx context.Context, tree *Tree, build, term uint64, sendFrame func(node string, frame *pb.ControllerFrame)) *Router {
	return &Router{ctx: ctx, tree: tree, build: build, term: term, sendFrame: sendFrame, routes: map[string]*route{}}
}

// SendDirectives sends the directives of one transition, which must not be mutated afterwards. It never blocks.
func (r *Router) SendDirectives(directives []epoch.NodeDirective) {
	if len(directives) == 0 {
		return
	}
	var relays []sender
	if r.tree != nil {
		relays = r.tree.selectRelays(len(directives))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	var direct []epoch.NodeDirective
	shares := make([]map[string]*pb.RelayedDirective, len(relays))
	for _, outgoing := range directives {
		route := r.getRouteLocked(outgoing.Node)
		// The last share is this controller's own.
		share := route.index % (len(relays) + 1)
		if share == len(relays) || !route.admitsRelay(outgoing.Directive, now) {
			route.recordDirect(outgoing.Directive)
			direct = append(direct, outgoing)
			continue
		}
		route.relayed, route.deadline, route.bypassDeadline = outgoing.Directive, now.Add(confirmationTimeout), time.Time{}
		if shares[share] == nil {
			shares[share] = map[string]*pb.RelayedDirective{}
		}
		shares[share][outgoing.Node] = &pb.RelayedDirective{Directive: outgoing.Directive, DirectSequence: route.directSequence}
	}
	// The batches go first, because their path is longer.
	for index, share := range shares {
		if len(share) > 0 {
			relays[index].SendMessage(&pb.DirectiveBatch{Build: r.build, Term: r.term, Directives: share})
		}
	}
	for _, outgoing := range direct {
		r.sendDirectly(outgoing.Node, outgoing.Directive)
	}
	if count := len(directives) - len(direct); count > 0 {
		relayedCount.Add(float64(count))
		time.AfterFunc(confirmationTimeout, r.repeatUnconfirmed)
	}
}

// AdmitAnswer notes a frame that has come through a relay, and reports whether the coordinator must
// handle it. An answer to any but the node's latest directive is dropped: it may have been overtaken,
// and the node answers the latest one too.
func (r *Router) AdmitAnswer(node string, frame *pb.NodeFrame) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	route := r.routes[node]
	// A frame of any other kind has sequence 0, which no directive has.
	sequence := max(frame.GetAppliedSequence(), frame.GetStopRequest().GetSequence(), frame.GetReport().GetSequence())
	if route == nil || route.relayed == nil || frame.GetTerm() != r.term || sequence != route.relayed.Sequence {
		return false
	}
	route.deadline = time.Time{}
	if frame.GetReport() != nil {
		r.firstReport.Do(func() { slog.Info("build stops through relays", "build", r.build, "term", r.term) })
	}
	return frame.GetAppliedSequence() == 0
}

// HandleSessionStart forgets the directives of the node's previous session, which may have been that
// of another incarnation.
func (r *Router) HandleSessionStart(node string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if previous := r.routes[node]; previous != nil {
		r.routes[node] = &route{index: previous.index}
	}
}

func (r *Router) getRouteLocked(node string) *route {
	if r.routes[node] == nil {
		r.routes[node] = &route{index: len(r.routes)}
	}
	return r.routes[node]
}

func (r *Router) sendDirectly(node string, directive *pb.Directive) {
	r.sendFrame(node, &pb.ControllerFrame{Kind: &pb.ControllerFrame_Directive{Directive: directive}})
}

// repeatUnconfirmed sends the relayed directives whose deadlines have passed directly.
func (r *Router) repeatUnconfirmed() {
	if r.ctx.Err() != nil {
		return
	}
	r.mutex.Lock()
	now, count := time.Now(), 0
	for node, route := range r.routes {
		if !route.deadline.IsZero() && !now.Before(route.deadline) {
			r.sendDirectly(node, route.relayed)
			route.recordDirect(route.relayed)
			route.bypassDeadline = now.Add(bypassDuration)
			count++
		}
	}
	r.mutex.Unlock()
	if count > 0 {
		repeatedCount.Add(float64(count))
		slog.Info("repeated relayed directives directly", "build", r.build, "node_count", count, "timeout", confirmationTimeout.String())
	}
}

// admitsRelay reports whether directive may go through a relay. Only a resume ends a bypass, so that
// a relay that is still faulty delays no stop.
func (r *route) admitsRelay(directive *pb.Directive, now time.Time) bool {
	if r.directSequence == 0 || directive.Breakpoints != nil || directive.Step != nil {
		return false
	}
	if directive.Mode == pb.Mode_MODE_STOP {
		return r.bypassDeadline.IsZero()
	}
	return directive.Mode == pb.Mode_MODE_RUN && !now.Before(r.bypassDeadline)
}

func (r *route) recordDirect(directive *pb.Directive) {
	r.directSequence, r.relayed, r.deadline = directive.Sequence, nil, time.Time{}
}
