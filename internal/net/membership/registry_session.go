package membership

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/metrics"
	"allstop/internal/base/monotonic"
	"allstop/internal/base/pb"
	"allstop/internal/base/poolhistory"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

var sessionCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
	Name: "allstop_node_sessions_total",
	Help: "Node sessions that have started.",
})

// nodeSession is the controller's end of one session with one node.
type nodeSession struct {
	id      uint64
	control *transport.Link
	// history and startTimeUnixNs are those of the node's hello.
	history         *pb.PoolHistory
	startTimeUnixNs int64
	// readers counts the goroutines that read the links.
	readers sync.WaitGroup
	// started closes when HandleSessionStart has returned, and closed when the links close.
	started, closed chan struct{}
	load            atomic.Pointer[pb.NodeLoad]
	bulkSilence     silenceTimer

	// Registry.mu guards the following fields.
	acceptsBulkLink    bool
	bulk               *transport.Link
	sinceBulkHeartbeat time.Duration
	subscription       *pb.ViewSubscription
	// hasFullView is set once the subscription has received the full view that deltas build on.
	hasFullView bool
}

// close ends both readers. Registry.mu must be held.
func (s *nodeSession) close() {
	if wakeup.IsClosed(s.closed) {
		return
	}
	close(s.closed)
	s.control.Close()
	if s.bulk != nil {
		s.bulk.Close()
	}
}

// serveControlLink starts a session, which replaces the node's previous one, and ends it when the link fails.
func (r *Registry) serveControlLink(link *transport.Link) {
	defer link.Close()
	name := ids.Node(link.GetPeer().Name)
	frame, err := receiveFirstFrame[pb.NodeSessionFrame](link)
	if err != nil {
		return
	}
	if request := frame.GetHistoryRequest(); request != nil {
		r.serveHistoryRequest(link, request)
		return
	}
	hello := frame.GetHello()
	if err := checkRecord(link.GetPeer(), hello.GetRecord()); err != nil {
		slog.Warn("refused node session", "node", name, "error", err)
		return
	}
	if r.refuseDuplicateAgent(link, hello) {
		return
	}
	session := &nodeSession{id: hello.Session, control: link, history: hello.History, startTimeUnixNs: hello.StartTimeUnixNs, started: make(chan struct{}), closed: make(chan struct{})}
	entry := r.addSession(session, hello.Record)
	if entry == nil {
		r.sendHistory(link, nil)
		return
	}
	err = readFrames(link, &entry.silence, func(frame *pb.NodeSessionFrame) { r.handleSessionFrame(name, session, frame) })
	slog.Debug("node session ended", "node", name, "error", err)

	r.mu.Lock()
	session.close()
	r.mu.Unlock()
	session.readers.Done()
	session.readers.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	if entry.session == session {
		entry.session = nil
	}
}

func checkRecord(holder identity.Identity, record *pb.NodeRecord) error {
	peer := record.GetPeer()
	if peer.GetName() != ids.Node(holder.Name) {
		return fmt.Errorf("node name %q differs from %q, the name in its credentials", peer.GetName(), holder.Name)
	}
	if record.GetRouter() && !holder.MayRoute {
		return fmt.Errorf("the credentials of node %q do not permit it to be a router", holder.Name)
	}
	if peer.GetAddress() == "" {
		return fmt.Errorf("the record of node %q has no address", holder.Name)
	}
	return CheckRecordSize(record)
}

// CheckRecordSize omits the incarnation, so a node that has joined once can do so again.
func CheckRecordSize(record *pb.NodeRecord) error {
	record = record.CloneVT()
	record.Peer.Incarnation = 0
	if size := record.SizeVT(); size > limits.NodeRecordSize {
		return fmt.Errorf("the name, address and labels of the node have %d bytes, and the limit is %d", size, limits.NodeRecordSize)
	}
	return nil
}

// addSession makes session the current one of its node, marks the node alive, and sends the first heartbeat.
// It returns nil, and does none of that, if the node has another history.
func (r *Registry) addSession(session *nodeSession, record *pb.NodeRecord) *nodeEntry {
	const alive = pb.NodeHealth_NODE_HEALTH_ALIVE
	session.readers.Add(1)
	r.mu.Lock()
	if r.checkNodeHistoryLocked(record.Peer.Name, session.history) != nil {
		r.mu.Unlock()
		return nil
	}
	entry := r.getEntryLocked(record.Peer.Name)
	entry.noteRestart(cmp.Or(entry.announced, entry.registered), record)
	entry.isAbsent = false
	previous, returned := entry.session, entry.health != alive
	if previous != nil {
		previous.close()
	}
	entry.session, entry.announced, entry.health = session, record, alive
	entry.silence.resetSilence()
	r.invalidateViewLocked()
	r.mu.Unlock()

	r.config.HandleNodeChange()
	if returned {
		reportHealthChange(record.Peer.Name, alive)
	}
	if previous != nil {
		previous.readers.Wait()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	session.acceptsBulkLink = true
	session.control.SendMessage(r.buildHeartbeatLocked())
	return entry
}

// serveBulkLink completes the session that the link's hello names.
func (r *Registry) serveBulkLink(link *transport.Link) {
	defer link.Close()
	name := ids.Node(link.GetPeer().Name)
	frame, err := receiveFirstFrame[pb.NodeSessionFrame](link)
	if err != nil {
		return
	}
	session := r.attachBulkLink(name, frame.GetHello().GetSession(), link)
	if session == nil {
		return
	}
	defer session.readers.Done()
	defer session.control.Close()
	link.SetPacketBudget(r.pacer.bulkBudget)
	sessionCount.Inc()
	r.config.HandleSessionStart(name)
	close(session.started)
	err = readFrames(link, &session.bulkSilence, func(frame *pb.NodeSessionFrame) { r.handleSessionFrame(name, session, frame) })
	slog.Debug("bulk link closed", "node", name, "error", err)
}

// attachBulkLink returns nil unless the node's current session has this id and waits for its bulk link.
func (r *Registry) attachBulkLink(name ids.Node, id uint64, link *transport.Link) *nodeSession {
	r.mu.Lock()
	defer r.mu.Unlock()
	entry := r.nodes[name]
	if entry == nil || entry.session == nil || entry.session.id != id || !entry.session.acceptsBulkLink || wakeup.IsClosed(entry.session.closed) {
		return nil
	}
	session := entry.session
	session.bulk, session.acceptsBulkLink = link, false
	// A random phase spreads the bulk heartbeats of nodes that connected together.
	session.sinceBulkHeartbeat = rand.N(bulkHeartbeatInterval)
	session.readers.Add(1)
	r.viewChanged.NotifyReceiver() // A subscription may have preceded the link.
	return session
}

func (r *Registry) handleSessionFrame(name ids.Node, session *nodeSession, frame *pb.NodeSessionFrame) {
	switch kind := frame.Kind.(type) {
	case *pb.NodeSessionFrame_Build:
		if id := getAnsweredDirective(kind.Build); id.sequence != 0 {
			r.pacer.directives.handleAnswer(session.control, id)
		}
		if session.waitUntilStarted() {
			r.config.HandleFrame(name, kind.Build)
		}
	case *pb.NodeSessionFrame_Heartbeat:
		r.updateImpairment(name, kind.Heartbeat.GetImpairment())
		if session.load.Swap(kind.Heartbeat) == nil {
			r.mu.Lock() // A concurrent ListNodes must not cache a list without the load.
			r.statuses.Store(nil)
			r.mu.Unlock()
		}
		// A waiting writer would make every broadcast wait for the longest reader.
		r.mu.RLock()
		defer r.mu.RUnlock()
		// An answer carries TCP's acknowledgement, and the answers are spread over time as the nodes'
		// heartbeats are. A burst to all nodes would delay any stop that met it.
		answer := r.buildHeartbeatLocked()
		answer.GetHeartbeat().RequestTimeNs = frame.SendTimeNs
		session.control.SendMessage(answer)
	case *pb.NodeSessionFrame_Subscription:
		r.mu.Lock()
		defer r.mu.Unlock()
		session.subscription, session.hasFullView = kind.Subscription, false
		r.viewChanged.NotifyReceiver()
	}
}

// waitUntilStarted returns true once HandleSessionStart has returned, or false if the session closes first.
func (s *nodeSession) waitUntilStarted() bool {
	select {
	case <-s.started:
		return true
	case <-s.closed:
		return false
	}
}

func (r *Registry) buildHeartbeatLocked() *pb.ControllerSessionFrame {
	heartbeat := &pb.ControllerHeartbeat{Ready: r.ready, Shares: r.shares, SendTimeNs: monotonic.GetTimestampNs(time.Now())}
	heartbeat.CommandIndex, heartbeat.LastMarkerId = r.appliedHistory.GetIndex(), poolhistory.GetLastMarkerID(r.appliedHistory.GetMarkers())
	return &pb.ControllerSessionFrame{Kind: &pb.ControllerSessionFrame_Heartbeat{Heartbeat: heartbeat}}
}

// tickSessions updates the users' shares, sends the bulk heartbeats that are due, and closes the sessions whose bulk link is silent.
func (r *Registry) tickSessions(elapsed time.Duration) {
	shares := r.shareTracker.updateShares(r.ListNodes(), elapsed)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shares = shares
	for _, entry := range r.nodes {
		session := entry.session
		if session == nil || session.bulk == nil {
			continue
		}
		if session.sinceBulkHeartbeat += elapsed; session.sinceBulkHeartbeat >= bulkHeartbeatInterval {
			session.sinceBulkHeartbeat = 0
			// An empty frame, because a delayed heartbeat would carry stale readiness.
			session.bulk.SendMessage(&pb.ControllerSessionFrame{})
		}
		if session.bulkSilence.advanceTime(elapsed) >= bulkSilenceTimeout {
			session.close()
		}
	}
}
