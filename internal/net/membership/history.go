package membership

import (
	"context"
	"errors"
	"fmt"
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

// Build ids and view indexes have a meaning only within one history of one pool. A node therefore learns the
// pool's history before its first session, and has sessions only with controllers whose history is compatible.

func getViewHistory(view *pb.PoolView) *pb.PoolHistory {
	return &pb.PoolHistory{Markers: view.Markers, Index: view.Index, LastBuild: view.LastBuild}
}

// checkSessionHistory returns the reason why a running node and a controller can have no session, if there is one.
func checkSessionHistory(node ids.Node, nodeHistory, controllerHistory *pb.PoolHistory) error {
	err := poolhistory.CheckCompatible(nodeHistory, controllerHistory)
	if _, hasDiverged := errors.AsType[*poolhistory.DivergenceError](err); hasDiverged {
		return fmt.Errorf("the controllers have lost state that node %s has seen: %w; give them their newest data directories, or restart all nodes to accept the loss", node, err)
	}
	if err != nil {
		return fmt.Errorf("the data directories of node %s and the controllers do not match: %w", node, err)
	}
	return nil
}

// GetHistory describes the view that the agent has.
func (a *Agent) GetHistory() *pb.PoolHistory { return getViewHistory(a.view.Load()) }

// CountControllers returns the number of controllers in the view that the agent has.
func (a *Agent) CountControllers() int { return len(a.view.Load().ControllerAddresses) }

// getSessionHistory extends GetHistory by the commands that have not changed the view, on which running builds depend too.
func (a *Agent) getSessionHistory() *pb.PoolHistory {
	// The index is loaded first, so that the view has every marker up to it.
	commandIndex := a.commandIndex.Load()
	history := a.GetHistory()
	history.Index = max(history.Index, commandIndex)
	return history
}

// recordCommandIndex ignores a heartbeat whose markers are not those of the view: an index beyond a marker that the view lacks means a divergence.
func (a *Agent) recordCommandIndex(heartbeat *pb.ControllerHeartbeat) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if id := heartbeat.GetLastMarkerId(); id != 0 && id == poolhistory.GetLastMarkerID(a.view.Load().Markers) {
		a.commandIndex.Store(max(a.commandIndex.Load(), heartbeat.CommandIndex))
	}
}

// SetAppliedHistory sets the history that heartbeats announce, which is immutable.
func (r *Registry) SetAppliedHistory(history *pb.PoolHistory) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.appliedHistory = history
}

func (a *Agent) checkControllerHistory(history *pb.PoolHistory) error {
	if err := checkSessionHistory(a.config.Self.Peer.Name, a.getSessionHistory(), history); err != nil {
		return a.recordRefusal(err)
	}
	return nil
}

// recordRefusal makes err, which it returns, the result of CheckHealth while the agent has no view.
func (a *Agent) recordRefusal(err error) error {
	if previous := a.refusal.Swap(&err); previous == nil || errors.Is(*previous, ErrUnconfirmedController) {
		slog.Error("cannot join the pool", "error", err)
	}
	return err
}

// serveHistoryRequest answers once this controller has a quorum. A node that it leaves without an answer asks again.
func (r *Registry) serveHistoryRequest(link *transport.Link, request *pb.HistoryRequest) {
	node := ids.Node(link.GetPeer().Name)
	r.mu.Lock()
	hasQuorum := r.hasQuorum
	delete(r.divergences, node) // The node has restarted, and so accepts the loss.
	r.mu.Unlock()
	select {
	case <-hasQuorum:
		r.sendHistory(link, r.acceptsUnidentifiedDirectory(node, request))
	case <-time.After(UnreachableTimeout):
	}
}

// acceptsUnidentifiedDirectory reports whether the data directory in request, which has no pool identity, counts as this pool's.
// If its trace samples do not decide that, the record of node must.
func (r *Registry) acceptsUnidentifiedDirectory(node ids.Node, request *pb.HistoryRequest) bool {
	if len(request.TraceSamples) > 0 {
		if hasMatch, hasConflict := r.config.CompareTraceSamples(request.TraceSamples); hasMatch || hasConflict {
			return hasMatch
		}
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	entry := r.nodes[node]
	if entry != nil && entry.registered != nil {
		return !entry.registered.HasPoolIdentity || request.HasLostIdentity
	}
	// A backup from before the first marker gives the pool a new identity, and lacks the nodes that were added later.
	return request.HasLostIdentity && len(r.pool.Markers) > 0 && r.pool.Markers[0].LastBuild > 0
}

// sendHistory precedes the closing of link.
func (r *Registry) sendHistory(link *transport.Link, acceptsUnidentified bool) {
	r.mu.RLock()
	pool := r.pool
	r.mu.RUnlock()
	link.SendMessage(&pb.ControllerSessionFrame{
		Kind: &pb.ControllerSessionFrame_History{History: getViewHistory(pool)}, Revocations: pool.Revocations,
		ControllerAddresses: pool.ControllerAddresses, ExpectsUnidentifiedDirectory: acceptsUnidentified,
	})
}

// nodeDivergence is the latest refused session of a node that has seen a lost history.
type nodeDivergence struct {
	reason error
	age    time.Duration
}

// countRefusingNodesLocked omits the nodes that have stopped: a running one retries its session continuously.
func (r *Registry) countRefusingNodesLocked() (nodeCount int) {
	for _, divergence := range r.divergences {
		if divergence.age <= nodeMajorityTimeout {
			nodeCount++
		}
	}
	return nodeCount
}

// checkNodeHistoryLocked returns the reason why a node with history can have no session, if there is one.
func (r *Registry) checkNodeHistoryLocked(node ids.Node, history *pb.PoolHistory) error {
	err := checkSessionHistory(node, history, getViewHistory(r.pool))
	if err != nil {
		if r.refusal == nil {
			slog.Error("refused node session", "node", node, "error", err)
		}
		r.refusal = err
		close(r.refused)
		r.refused = make(chan struct{})
	}
	if _, hasDiverged := errors.AsType[*poolhistory.DivergenceError](err); hasDiverged {
		r.divergences[node] = &nodeDivergence{reason: err}
	}
	return err
}

// WaitForRefusal reports whether the history of a node is refused before ctx ends. A running node retries its
// session continuously, so false means that the earlier refusals may be those of agents that have exited.
func (r *Registry) WaitForRefusal(ctx context.Context) bool {
	r.mu.RLock()
	refused := r.refused
	r.mu.RUnlock()
	select {
	case <-refused:
		return true
	case <-ctx.Done():
		return false
	}
}

// CheckStateCurrent returns an error while a running node has seen commands that this controller's state lacks,
// unless enough other nodes have accepted that state.
func (r *Registry) CheckStateCurrent() error {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.hasConfirmedBuildIDs || len(r.divergences) == 0 {
		return nil
	}
	return r.divergences[slices.Min(slices.Collect(maps.Keys(r.divergences)))].reason
}

// closeDivergedSessionsLocked follows a change of the markers: a session may have begun before the marker of this controller's start.
func (r *Registry) closeDivergedSessionsLocked() {
	for name, entry := range r.nodes {
		if entry.session != nil && r.checkNodeHistoryLocked(name, entry.session.history) != nil {
			entry.session.close()
		}
	}
}

// nodeMajorityTimeout lets a pool that has lost most of its nodes accept builds before its clients give up.
const nodeMajorityTimeout = 15 * time.Second

// ErrNoNodeSession means that too few nodes have had a session since the controller's start.
var ErrNoNodeSession = errors.New("the controller has just started, and is waiting for the nodes to connect")

// CheckBuildIDsConfirmed returns nil once the pool's last build id is at least that of the nodes, which a state
// restored from a backup need not be. Until then it returns ErrNoNodeSession, or the reason for refusing a node.
func (r *Registry) CheckBuildIDsConfirmed() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.confirmBuildIDsLocked()
	switch {
	case r.hasConfirmedBuildIDs:
		return nil
	case r.refusal != nil:
		return r.refusal
	case len(r.pool.Nodes) > 0:
		return ErrNoNodeSession
	}
	return nil
}

// HaveAllNodesReported reports whether no registered node can know of a build id that the pool state lacks.
func (r *Registry) HaveAllNodesReported() bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.hasInformedMajority && !slices.ContainsFunc(r.pool.Nodes, func(node *pb.NodeStatus) bool {
		return !r.nodes[getNodeName(node)].hasReportedHistory
	})
}

// confirmBuildIDsLocked waits for the nodes that may still be connecting, and for a majority, which overlaps the nodes of any lost build.
// A node that was off, or has an empty disk, knows nothing of such a build.
func (r *Registry) confirmBuildIDsLocked() {
	if !r.ready {
		return
	}
	connectedCount, informedCount, isWaiting := 0, 0, false
	for _, entry := range r.nodes {
		switch session := entry.session; {
		case entry.isAbsent && entry.health == pb.NodeHealth_NODE_HEALTH_ALIVE:
			isWaiting = true
		case session == nil || wakeup.IsClosed(session.closed):
		case entry.announced.LastBuild > r.pool.LastBuild, entry.announced.LastCommonBuild > 0 && !entry.announced.Peer.EqualVT(entry.registered.GetPeer()):
			isWaiting = true // Its registration will raise the pool's last build id, or fail queued builds.
		case poolhistory.HasLostHistory(entry.registered, entry.announced):
			isWaiting = true // Its registration will make the confirmation skip build ids.
		default:
			entry.hasReportedHistory = true
			connectedCount++
			if !r.hadBuildsAtStart || max(entry.announced.LastBuild, session.history.GetLastBuild()) > 0 {
				informedCount++
			}
		}
	}
	if isWaiting {
		return
	}
	r.hasInformedMajority = r.hasInformedMajority || 2*informedCount > len(r.nodes)
	r.hasConfirmedBuildIDs = r.hasConfirmedBuildIDs || r.hasInformedMajority ||
		connectedCount > r.countRefusingNodesLocked() && time.Since(r.firstReadyTime) > nodeMajorityTimeout
}
