package membership

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/poolhistory"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/transport"
)

// ErrNoNodeSession means that the nodes have yet to compare their histories with that of the controller.
var ErrNoNodeSession = errors.New("the controller has just started, and is waiting for the nodes to connect")

// serveHistoryRequest answers once this controller has a quorum. A node that it leaves without an answer asks again.
func (r *Registry) serveHistoryRequest(link *transport.Link, request *pb.HistoryRequest) {
	node := ids.Node(link.GetPeer().Name)
	r.mu.Lock()
	hasQuorum := r.hasQuorum
	if r.unadmittedHistories[node] = request.History; request.IsAdopted {
		delete(r.unadmittedHistories, node)
	}
	r.mu.Unlock()
	select {
	case <-hasQuorum:
		var traceDigests [][]byte
		if request.NeedsTraceDigests {
			traceDigests = r.config.ListTraceDigests()
		}
		r.sendHistory(link, traceDigests)
	case <-time.After(UnreachableTimeout):
	}
}

// sendHistory precedes the closing of link.
func (r *Registry) sendHistory(link *transport.Link, traceDigests [][]byte) {
	r.mu.RLock()
	pool := r.pool
	r.mu.RUnlock()
	link.SendMessage(&pb.ControllerSessionFrame{
		Kind: &pb.ControllerSessionFrame_History{History: getViewHistory(pool)}, Revocations: pool.Revocations,
		ControllerAddresses: pool.ControllerAddresses, TraceDigests: traceDigests,
	})
}

// checkNodeHistoryLocked returns the reason why a node with history can have no session, if there is one.
func (r *Registry) checkNodeHistoryLocked(node ids.Node, history *pb.PoolHistory) error {
	err := checkSessionHistory(node, history, getViewHistory(r.pool))
	if err == nil {
		delete(r.unadmittedHistories, node)
		return nil
	}
	if r.unadmittedHistories[node] == nil {
		slog.Error("refused node session", "node", node, "error", err)
	}
	r.unadmittedHistories[node] = history
	return err
}

// closeDivergedSessionsLocked follows a change of the markers: a session may have begun before the marker of this controller's start.
func (r *Registry) closeDivergedSessionsLocked() {
	for name, entry := range r.nodes {
		if entry.session != nil && r.checkNodeHistoryLocked(name, entry.session.history) != nil {
			entry.session.close()
		}
	}
}

// CheckStateCurrent returns an error once a node has shown that this controller's state is old, until an operator
// has acted. A pool that has since accepted builds goes on, and only that node is refused.
func (r *Registry) CheckStateCurrent() error {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, node := range slices.Sorted(maps.Keys(r.unadmittedHistories)) {
		err := checkSessionHistory(node, r.unadmittedHistories[node], getViewHistory(r.pool))
		if loss, isLoss := errors.AsType[*poolhistory.UndeclaredLossError](err); isLoss && loss.IsReversible {
			return err
		}
	}
	return nil
}

// CheckNodesHeard returns ErrNoNodeSession until a node has been admitted since the controller's start, and each
// registered one has been admitted or is unreachable. Until then, CheckStateCurrent may lack the history of a live node.
func (r *Registry) CheckNodesHeard() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.updateHeardNodesLocked(); !r.hasHeardNodes && len(r.pool.Nodes) > 0 {
		return ErrNoNodeSession
	}
	return nil
}

func (r *Registry) updateHeardNodesLocked() {
	if !r.ready || r.hasHeardNodes {
		return
	}
	hasSession := false
	for _, entry := range r.nodes {
		if entry.isAbsent && entry.health == pb.NodeHealth_NODE_HEALTH_ALIVE {
			return
		}
		hasSession = hasSession || entry.session != nil && !wakeup.IsClosed(entry.session.closed)
	}
	r.hasHeardNodes = hasSession
}
