package membership

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"allstop/internal/base/ids"
	"allstop/internal/base/metrics"
	"allstop/internal/base/pb"
	"allstop/internal/base/poolhistory"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// healthInterval is the resolution of health states, and the age limit of the loads in ListNodes.
const healthInterval = 125 * time.Millisecond

var healthChangeCount = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
	Name: "allstop_node_verdicts_total",
	Help: "Changes of a node's health, by the new health.",
}, []string{"health"})

// RegistryConfig connects a Registry to its controller. No handler runs under a lock of the registry.
type RegistryConfig struct {
	// HandleSessionStart runs after all frames of the node's previous session and before any of the new one.
	HandleSessionStart func(node ids.Node)
	// HandleFrame runs in the reader goroutine of the frame's link, and may keep the frame.
	HandleFrame func(node ids.Node, frame *pb.NodeFrame)
	// HandleNodeChange runs after the health or the record of some node has changed, unless SetReady
	// changed it. It must not block.
	HandleNodeChange func()
	// ListTraceDigests returns the digests of artifacts that only this pool can have written.
	ListTraceDigests func() [][]byte
}

// Registry is a controller's end of all node sessions. It derives the health of nodes, and sends them
// the pool view.
type Registry struct {
	pacer *pacer

	config RegistryConfig
	// statuses caches the result of ListNodes. It is nil after a change.
	statuses    atomic.Pointer[[]*pb.NodeStatus]
	viewChanged wakeup.Signal
	// shareTracker belongs to the goroutine of tickSessions.
	shareTracker shareTracker

	mu sync.RWMutex
	// nodes holds the nodes that are registered or have a session, by name.
	nodes map[ids.Node]*nodeEntry
	// pool is the replicated part of the view. Its nodes have no health.
	pool  *pb.PoolView
	ready bool
	// appliedHistory is the argument of SetAppliedHistory.
	appliedHistory *pb.PoolHistory
	// hasQuorum is closed while ready is set.
	hasQuorum chan struct{}
	// unadmittedHistories has the history of each node that has asked to join or was refused, until it has a session.
	unadmittedHistories map[ids.Node]*pb.PoolHistory
	// hasHeardNodes is described at CheckNodesHeard.
	hasHeardNodes bool
	// wasReady is set once the controller has had a quorum.
	wasReady bool
	// shares goes to the nodes in heartbeats, and is immutable.
	shares *pb.PoolShares
	// peerSessions is the argument of SetPeerSessions.
	peerSessions map[ids.Node]bool
	// viewIsStale is set if pool or a node has changed since publishView last ran.
	viewIsStale bool
}

// A node that returns counts as unstable for instabilityFactor times as long as it was unreachable or
// dead, and for at most maxInstability.
const (
	instabilityFactor = 30
	maxInstability    = 2 * time.Minute
)

// nodeEntry is guarded by Registry.mu, apart from silence.
type nodeEntry struct {
	// registered is the record in Raft. announced is the record of the latest session, until Raft has
	// a newer one. Either may be nil.
	registered, announced *pb.NodeRecord
	health                pb.NodeHealth
	session               *nodeSession
	// wasDeadWithQuorum is set if the present silence had made the node dead before the controller lost its quorum.
	wasDeadWithQuorum bool
	// isAbsent is as in pb.NodeStatus.
	isAbsent bool
	// instability is the time until the node's recent silences are forgotten.
	instability time.Duration
	// impairment is that of the node's last heartbeat.
	impairment *pb.Impairment
	// silence covers the control links of all sessions.
	silence silenceTimer
}

// noteRestart makes a node whose agent has restarted as unstable as one that has fallen silent. It has just
// lost its shards, so by load alone it would get them back, and lose them again at its next restart.
func (e *nodeEntry) noteRestart(previous, next *pb.NodeRecord) {
	if previous != nil && !e.isAbsent && previous.Peer.Incarnation != next.Peer.Incarnation {
		e.instability = max(e.instability, instabilityFactor*UnreachableTimeout)
	}
}

// NewRegistry returns a registry that accepts node sessions once server serves.
func NewRegistry(server *transport.Server, config RegistryConfig) *Registry {
	r := &Registry{
		config: config, viewChanged: wakeup.NewSignal(), nodes: map[ids.Node]*nodeEntry{},
		unadmittedHistories: map[ids.Node]*pb.PoolHistory{}, pool: &pb.PoolView{}, hasQuorum: make(chan struct{}),
	}
	r.pacer = newPacer()
	roles := []identity.Role{identity.RoleNode}
	server.HandleLinks(transport.LaneControl, roles, r.serveControlLink)
	server.HandleLinks(transport.LaneBulk, roles, r.serveBulkLink)
	return r
}

// MonitorNodes sends heartbeats and views, and updates health, until ctx ends.
func (r *Registry) MonitorNodes(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { r.publishViews(ctx) })
	group.Go(func() { runTicker(ctx, heartbeatInterval, r.tickSessions) })
	runTicker(ctx, healthInterval, r.updateHealth)
}

// SetPool replaces the replicated part of the view with pool, a full view that is immutable and
// whose index is not below the previous one.
func (r *Registry) SetPool(pool *pb.PoolView) {
	r.mu.Lock()
	changed := len(pool.Nodes) != len(r.pool.Nodes)
	for _, node := range r.pool.Nodes {
		if _, found := findNode(pool.Nodes, getNodeName(node)); !found {
			r.nodes[getNodeName(node)].registered = nil
		}
	}
	for _, node := range pool.Nodes {
		entry := r.getEntryLocked(getNodeName(node))
		if entry.registered.EqualVT(node.Record) {
			continue
		}
		if entry.session == nil && entry.registered.GetPeer().GetIncarnation() != node.Record.Peer.Incarnation {
			entry.announced = nil
		}
		if r.ready {
			entry.noteRestart(entry.registered, node.Record)
		}
		entry.registered, changed = node.Record, true
	}
	hasNewMarker := !poolhistory.HasSameMarkers(r.pool.Markers, pool.Markers)
	r.pool = pool
	if hasNewMarker {
		r.closeDivergedSessionsLocked()
	}
	r.invalidateViewLocked()
	r.mu.Unlock()
	if changed {
		r.config.HandleNodeChange()
	}
}

// SetReady informs the nodes whether this controller has a quorum, so that they may follow its view.
// A controller that regains its quorum may have been isolated, so it discards the silence of that time.
func (r *Registry) SetReady(ready bool) {
	for _, name := range r.updateReadiness(ready) {
		reportHealthChange(name, pb.NodeHealth_NODE_HEALTH_ALIVE)
	}
}

// updateReadiness returns the nodes whose health states it has reset.
func (r *Registry) updateReadiness(ready bool) (resetNodes []ids.Node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ready == ready {
		return nil
	}
	if r.ready = ready; ready {
		close(r.hasQuorum)
		r.wasReady = true
	} else {
		r.hasQuorum = make(chan struct{})
	}
	for name, entry := range r.nodes {
		if !ready {
			entry.wasDeadWithQuorum = entry.health == pb.NodeHealth_NODE_HEALTH_DEAD
		} else if !entry.wasDeadWithQuorum && entry.health != pb.NodeHealth_NODE_HEALTH_ALIVE {
			entry.silence.resetSilence()
			entry.health, entry.instability = pb.NodeHealth_NODE_HEALTH_ALIVE, 0
			resetNodes = append(resetNodes, name)
			r.invalidateViewLocked()
		}
		if session := entry.session; session != nil && session.bulk != nil {
			session.control.SendMessage(r.buildHeartbeatLocked())
		}
	}
	return resetNodes
}

// ListNodes returns the registered nodes, sorted by name, with this controller's health states and the
// incarnations of their last heartbeats. Only a node with a session has a load. The caller must not mutate
// the result.
func (r *Registry) ListNodes() []*pb.NodeStatus {
	if statuses := r.statuses.Load(); statuses != nil {
		return *statuses
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	statuses := r.buildStatusesLocked()
	for _, status := range statuses {
		entry := r.nodes[getNodeName(status)]
		status.Instability, status.IsAbsent = uint32(entry.instability.Milliseconds()), entry.isAbsent
		status.DeadDurationNs = max(entry.silence.silence.Load()-int64(DeadTimeout), 0)
		if entry.session != nil {
			status.Load = entry.session.load.Load()
		}
	}
	r.statuses.Store(&statuses)
	return statuses
}

// ListUnregistered returns the records of the connected nodes that Raft lacks or has in another form.
func (r *Registry) ListUnregistered() []*pb.NodeRecord {
	r.mu.RLock()
	defer r.mu.RUnlock()
	var records []*pb.NodeRecord
	for _, entry := range r.nodes {
		if entry.session != nil && !entry.announced.Peer.EqualVT(entry.registered.GetPeer()) && !wakeup.IsClosed(entry.session.closed) {
			records = append(records, entry.announced)
		}
	}
	return records
}

// HasSession reports whether the node is connected to this controller.
func (r *Registry) HasSession(node ids.Node) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.nodes[node] != nil && r.nodes[node].session != nil
}

// SendFrame encodes frame once, and queues it on each node's link for its kind. It never blocks or calls a handler,
// and skips a node that has no session.
func (r *Registry) SendFrame(frame *pb.ControllerFrame, nodes ...ids.Node) {
	if frame.GetDirective() != nil || frame.GetMissedStop() {
		r.SendControlFrame(frame, nodes, nil)
		return
	}
	r.pacer.recordFrame(frame.Build, time.Now())
	var message transport.Message = &pb.ControllerSessionFrame{Kind: &pb.ControllerSessionFrame_Build{Build: frame}}
	if len(nodes) > 1 {
		message = encodeBuildFrame(frame)
	}
	send := (*transport.Link).SendMessage
	if isInteractive(frame) {
		send = (*transport.Link).SendImmediately
	}
	for _, node := range nodes {
		if link := r.findLink(node, transport.LaneBulk); link != nil {
			send(link, message)
		}
	}
}

// SendControlFrame is SendFrame for the control links. recordSend, unless nil, runs when the frame leaves the directive
// queue for the node with that index in nodes. It may run in any goroutine, and must not block.
func (r *Registry) SendControlFrame(frame *pb.ControllerFrame, nodes []ids.Node, recordSend func(nodeIndex int)) {
	r.pacer.recordFrame(frame.Build, time.Now())
	links := make([]messageSender, len(nodes))
	r.mu.RLock()
	for index, node := range nodes {
		if link := r.findLinkLocked(node, transport.LaneControl); link != nil {
			links[index] = link
		}
	}
	r.mu.RUnlock()
	isUrgent := frame.GetDirective().GetMode() != pb.Mode_MODE_RUN
	id := directiveID{frame.Build, frame.Term, frame.GetDirective().GetSequence()}
	r.pacer.directives.sendBroadcast(&broadcast{frame: encodeBuildFrame(frame), id: id, isUrgent: isUrgent, recordSend: recordSend}, links)
}

func encodeBuildFrame(frame *pb.ControllerFrame) transport.RawMessage {
	// The generated encoder has no failure path.
	encoded, _ := transport.AppendMessage(nil, &pb.ControllerSessionFrame{Kind: &pb.ControllerSessionFrame_Build{Build: frame}})
	return encoded
}

// PingNode sends an empty frame on the node's link of that lane, which the node answers with one. The two packets
// reveal the loss of an earlier one in either direction to TCP, which then retransmits it without its timeout.
func (r *Registry) PingNode(node ids.Node, lane transport.Lane) {
	if link := r.findLink(node, lane); link != nil {
		link.SendMessage(&pb.ControllerSessionFrame{})
	}
}

func (r *Registry) findLink(node ids.Node, lane transport.Lane) *transport.Link {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.findLinkLocked(node, lane)
}

func (r *Registry) findLinkLocked(node ids.Node, lane transport.Lane) *transport.Link {
	switch entry := r.nodes[node]; {
	case entry == nil || entry.session == nil || entry.session.bulk == nil:
		return nil
	case lane == transport.LaneControl:
		return entry.session.control
	default:
		return entry.session.bulk
	}
}

// getEntryLocked creates a missing entry, which has the full timeout ahead of it.
func (r *Registry) getEntryLocked(name ids.Node) *nodeEntry {
	if r.nodes[name] == nil {
		r.nodes[name] = &nodeEntry{health: pb.NodeHealth_NODE_HEALTH_ALIVE, isAbsent: !r.wasReady}
	}
	return r.nodes[name]
}

func (r *Registry) invalidateViewLocked() {
	r.statuses.Store(nil)
	r.viewIsStale = true
	r.viewChanged.NotifyReceiver()
}

// buildStatusesLocked returns new statuses, without loads, for the registered nodes.
func (r *Registry) buildStatusesLocked() []*pb.NodeStatus {
	statuses := make([]*pb.NodeStatus, len(r.pool.Nodes))
	for index, node := range r.pool.Nodes {
		entry := r.nodes[getNodeName(node)]
		record := entry.registered
		if entry.announced != nil && !entry.announced.Peer.EqualVT(record.Peer) {
			record = entry.announced.CloneVT()
			record.Draining = entry.registered.Draining || record.Router
		}
		statuses[index] = &pb.NodeStatus{Record: record, Health: entry.health, Impairment: entry.impairment, AwaitsRegistration: record != entry.registered}
	}
	return statuses
}

// updateHealth adds elapsed to the silence of every node and derives its health.
func (r *Registry) updateHealth(elapsed time.Duration) {
	changes := map[ids.Node]pb.NodeHealth{}
	r.mu.Lock()
	for name, entry := range r.nodes {
		if entry.registered == nil && entry.session == nil {
			delete(r.nodes, name)
			continue
		}
		health := pb.NodeHealth_NODE_HEALTH_ALIVE
		switch silence := entry.silence.advanceTime(elapsed); {
		case silence >= DeadTimeout:
			health = pb.NodeHealth_NODE_HEALTH_DEAD
		case silence >= UnreachableTimeout:
			health = pb.NodeHealth_NODE_HEALTH_UNREACHABLE
		}
		entry.wasDeadWithQuorum = entry.wasDeadWithQuorum && health == pb.NodeHealth_NODE_HEALTH_DEAD
		if health == pb.NodeHealth_NODE_HEALTH_ALIVE {
			entry.instability = max(entry.instability-elapsed, 0)
		} else {
			entry.instability = min(entry.instability+instabilityFactor*elapsed, maxInstability)
		}
		if health == entry.health {
			continue
		}
		entry.health, changes[name] = health, health
		if health != pb.NodeHealth_NODE_HEALTH_ALIVE && entry.session != nil {
			entry.session.close()
		}
		r.invalidateViewLocked()
	}
	r.updateHeardNodesLocked()
	r.statuses.Store(nil) // The loads have changed.
	r.mu.Unlock()
	if len(changes) > 0 {
		r.config.HandleNodeChange()
	}
	for name, health := range changes {
		reportHealthChange(name, health)
	}
}

func reportHealthChange(node ids.Node, health pb.NodeHealth) {
	healthChangeCount.WithLabelValues(FormatHealth(health)).Inc()
	slog.Info("node health changed", "node", node, "health", FormatHealth(health))
}

// FormatHealth returns the lowercase name of health, for logs and metric labels.
func FormatHealth(health pb.NodeHealth) string {
	return strings.ToLower(strings.TrimPrefix(health.String(), "NODE_HEALTH_"))
}
