package membership

import (
	"errors"
	"fmt"
	"log/slog"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/poolhistory"
)

// Build ids and view indexes have a meaning only within one history of one pool. A node therefore learns the
// pool's history before its first session, and has sessions only with controllers whose history is compatible.

func getViewHistory(view *pb.PoolView) *pb.PoolHistory {
	return &pb.PoolHistory{Markers: view.Markers, Index: view.Index, LastBuild: view.LastBuild}
}

// checkSessionHistory returns the reason why a running node and a controller can have no session, if there is one.
func checkSessionHistory(node ids.Node, nodeHistory, controllerHistory *pb.PoolHistory) error {
	if _, err := poolhistory.AdmitNode(poolhistory.NodeState{History: nodeHistory, IsRunning: true}, controllerHistory); err != nil {
		return fmt.Errorf("node %s: %w", node, err)
	}
	return nil
}

// GetHistory describes the view that the agent has.
func (a *Agent) GetHistory() *pb.PoolHistory { return getViewHistory(a.view.Load()) }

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
