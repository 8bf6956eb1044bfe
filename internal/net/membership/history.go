package membership

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/poolhistory"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// Build ids and view indexes have a meaning only within one history of one pool. A node therefore learns the
// pool's history before its first session, and has sessions only with controllers whose history is compatible.

// SecondAnswerTimeout is how long a node or client that has the revocations of one controller waits for those of another.
const SecondAnswerTimeout = time.Second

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

// JoinPool returns true once accept has returned nil for the history of a controller that has a quorum, and
// false if ctx ends first. It must precede MaintainSessions. The calls of accept do not overlap.
// A revoked controller does not say so itself, so the first answer waits for a second one, up to SecondAnswerTimeout.
func (a *Agent) JoinPool(ctx context.Context, accept func(history *pb.PoolHistory, expectsUnidentifiedDirectory bool) error) (hasJoined bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group sync.WaitGroup
	var acceptMu sync.Mutex
	var revocations []*pb.Revocation
	hasAnswered, enoughAnswers := map[string]bool{}, make(chan struct{})
	for _, address := range a.config.Controllers {
		group.Go(func() {
			newSessionRedialer(address).KeepConnected(ctx, func() (bool, error) {
				frame, controller, err := a.fetchHistory(ctx, address)
				if err != nil {
					return false, err
				}
				acceptMu.Lock()
				revocations, hasAnswered[controller.Name] = mergeRevocations(revocations, frame.Revocations), true
				if len(hasAnswered) >= min(2, len(a.config.Controllers)) && !wakeup.IsClosed(enoughAnswers) {
					close(enoughAnswers)
				}
				acceptMu.Unlock()
				select {
				case <-enoughAnswers:
				case <-time.After(SecondAnswerTimeout):
				case <-ctx.Done():
					return false, ctx.Err()
				}
				acceptMu.Lock()
				defer acceptMu.Unlock()
				if hasJoined {
					return false, nil
				}
				if IsRevoked(revocations, controller) {
					return false, a.recordRefusal(fmt.Errorf("%s at %s has been revoked", controller, address))
				}
				history := frame.GetHistory()
				if err := accept(history, frame.ExpectsUnidentifiedDirectory); err != nil {
					return false, a.recordRefusal(err)
				}
				hasJoined = true
				a.view.Store(&pb.PoolView{Markers: history.Markers, Index: history.Index})
				a.refusal.Store(nil)
				cancel()
				return true, nil
			})
		})
	}
	group.Wait()
	return hasJoined
}

// mergeRevocations appends the elements of added that known lacks.
func mergeRevocations(known, added []*pb.Revocation) []*pb.Revocation {
	return append(known, slices.DeleteFunc(added, func(revocation *pb.Revocation) bool { return slices.ContainsFunc(known, revocation.EqualVT) })...)
}

// fetchHistory returns a frame with a history, and the identity of its sender.
func (a *Agent) fetchHistory(ctx context.Context, address string) (*pb.ControllerSessionFrame, identity.Identity, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	link, err := a.dialLink(ctx, transport.Target{Address: address, Role: identity.RoleController}, transport.LaneControl)
	if err != nil {
		return nil, identity.Identity{}, err
	}
	link.SendMessage(&pb.NodeSessionFrame{Kind: &pb.NodeSessionFrame_HistoryRequest{HistoryRequest: true}})
	frame, err := receiveFirstFrame[pb.ControllerSessionFrame](link)
	if frame.GetHistory() == nil {
		return nil, identity.Identity{}, errors.Join(errors.New("the controller has no quorum"), err)
	}
	return frame, link.GetPeer(), nil
}

// GetHistory describes the view that the agent has.
func (a *Agent) GetHistory() *pb.PoolHistory { return getViewHistory(a.view.Load()) }

func (a *Agent) checkControllerHistory(history *pb.PoolHistory) error {
	if err := checkSessionHistory(a.config.Self.Peer.Name, a.GetHistory(), history); err != nil {
		return a.recordRefusal(err)
	}
	return nil
}

// recordRefusal makes err, which it returns, the result of CheckHealth while the agent has no view.
func (a *Agent) recordRefusal(err error) error {
	if previous := a.refusal.Swap(&err); previous == nil {
		slog.Error("cannot join the pool", "error", err)
	}
	return err
}

// serveHistoryRequest answers once this controller has a quorum. A node that it leaves without an answer asks again.
func (r *Registry) serveHistoryRequest(link *transport.Link) {
	r.mu.RLock()
	hasQuorum := r.hasQuorum
	r.mu.RUnlock()
	select {
	case <-hasQuorum:
		r.sendHistory(link)
	case <-time.After(UnreachableTimeout):
	}
}

// sendHistory precedes the closing of link.
func (r *Registry) sendHistory(link *transport.Link) {
	r.mu.RLock()
	frame := &pb.ControllerSessionFrame{Kind: &pb.ControllerSessionFrame_History{History: getViewHistory(r.pool)}, Revocations: r.pool.Revocations}
	if entry := r.nodes[ids.Node(link.GetPeer().Name)]; entry != nil && entry.registered != nil {
		frame.ExpectsUnidentifiedDirectory = !entry.registered.HasPoolIdentity
	}
	r.mu.RUnlock()
	link.SendMessage(frame)
}

// checkNodeHistoryLocked returns the reason why a node with history can have no session, if there is one.
func (r *Registry) checkNodeHistoryLocked(node ids.Node, history *pb.PoolHistory) error {
	err := checkSessionHistory(node, history, getViewHistory(r.pool))
	if err != nil {
		if r.refusal == nil {
			slog.Error("refused node session", "node", node, "error", err)
		}
		r.refusal = err
	}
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

// confirmBuildIDsLocked waits for the nodes that may still be connecting, and for a majority, which overlaps the nodes of any lost build.
// A node that was off, or has an empty disk, knows nothing of such a build.
func (r *Registry) confirmBuildIDsLocked() {
	if r.hasConfirmedBuildIDs || !r.ready {
		return
	}
	connectedCount, informedCount := 0, 0
	for _, entry := range r.nodes {
		switch session := entry.session; {
		case entry.isAbsent && entry.health == pb.NodeHealth_NODE_HEALTH_ALIVE:
			return
		case session == nil || wakeup.IsClosed(session.closed):
		case entry.announced.LastBuild > r.pool.LastBuild:
			return // Its registration will raise the pool's last build id.
		default:
			connectedCount++
			if !r.hadBuildsAtStart || max(entry.announced.LastBuild, session.history.GetLastBuild()) > 0 {
				informedCount++
			}
		}
	}
	r.hasConfirmedBuildIDs = 2*informedCount > len(r.nodes) || connectedCount > 0 && time.Since(r.firstReadyTime) > nodeMajorityTimeout
}
