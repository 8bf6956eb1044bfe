package controller

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/control/coordinator"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// Raft records the end of a build before its coordinator orders the nodes to kill the commands. A request that
// reports the end as final therefore waits for that coordinator, on whichever controller it runs. If that
// controller has failed, the controller that serves the request asks the nodes itself.

// endRepeatInterval is how often a controller resends the End frame to the nodes that have
// not confirmed it. A frame for a node without a session is dropped.
const endRepeatInterval = 250 * time.Millisecond

// endConfirmations tracks which ended builds are known to have no running commands. It is safe for concurrent use.
type endConfirmations struct {
	mutex sync.Mutex
	// isConfirmed is the set of the builds whose commands all live nodes have killed.
	isConfirmed map[ids.Build]bool
	queries     map[*endQuery]struct{}
}

// endQuery collects the confirmations for one request.
type endQuery struct {
	build ids.Build
	// hasConfirmed is guarded by the mutex of endConfirmations.
	hasConfirmed map[ids.Node]bool
	hasChanged   wakeup.Signal
}

func newEndConfirmations() *endConfirmations {
	return &endConfirmations{isConfirmed: map[ids.Build]bool{}, queries: map[*endQuery]struct{}{}}
}

func (e *endConfirmations) runLocked(operation func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	operation()
}

func (c *controller) markEndConfirmed(build ids.Build) {
	c.ends.runLocked(func() {
		maps.DeleteFunc(c.ends.isConfirmed, func(other ids.Build, _ bool) bool { return c.state.IsExpired(other) })
		c.ends.isConfirmed[build] = true
	})
}

// handleFrame passes a frame of node to the coordinator of its build and, if it confirms an end, to that build's queries.
func (c *controller) handleFrame(node ids.Node, frame *pb.NodeFrame) {
	if c.coordinators.handleFrame(node, frame); frame.GetEnded() {
		c.ends.runLocked(func() {
			for query := range c.ends.queries {
				if query.build == frame.Build {
					query.hasConfirmed[node] = true
					query.hasChanged.NotifyReceiver()
				}
			}
		})
	}
}

// waitForLastCoordinator returns once the live nodes have killed the commands of
// the ended build of record, or after coordinator.EndTimeout.
func (c *controller) waitForLastCoordinator(ctx context.Context, record *pb.BuildRecord) error {
	if record.Coordinator == c.name || !c.waitForRemoteCoordinator(ctx, record) {
		c.waitForCommandTermination(ctx, record.Id)
	}
	return status.FromContextError(ctx.Err()).Err()
}

// waitForRemoteCoordinator calls WaitForCoordinator on the controller record.Coordinator. It
// returns false if that controller is not ready, or the call fails.
func (c *controller) waitForRemoteCoordinator(ctx context.Context, record *pb.BuildRecord) bool {
	raftStatus, _ := c.raft.GetStatus()
	member, _ := raftStatus.FindMember(record.Coordinator)
	if !member.Ready {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, coordinator.EndTimeout+peerCallTimeout)
	defer cancel()
	client, err := c.getPeerClient(member)
	if err == nil {
		_, err = client.WaitForCoordinator(ctx, &pb.BuildRequest{Build: record.Id})
	}
	return err == nil
}

// waitForCommandTermination waits for this controller's coordinator of build, if there is one. Unless the nodes have then
// confirmed the end, it asks them itself. It returns after coordinator.EndTimeout at the latest.
func (c *controller) waitForCommandTermination(ctx context.Context, build ids.Build) {
	ctx, cancel := context.WithTimeout(ctx, coordinator.EndTimeout)
	defer cancel()
	if term := (*c.coordinators.terms.Load())[build]; term != nil && term.coordinator != nil {
		select {
		case <-term.coordinator.Done():
		case <-ctx.Done():
			return
		}
	}
	var isConfirmed bool
	if c.ends.runLocked(func() { isConfirmed = c.ends.isConfirmed[build] }); !isConfirmed && c.broadcastBuildEnd(ctx, build) {
		c.markEndConfirmed(build)
	}
}

// broadcastBuildEnd sends the End frame of build to all live nodes, because the record of an ended build
// lists none. It reports whether all have confirmed it before ctx has ended.
func (c *controller) broadcastBuildEnd(ctx context.Context, build ids.Build) bool {
	query := &endQuery{build: build, hasConfirmed: map[ids.Node]bool{}, hasChanged: wakeup.NewSignal()}
	c.ends.runLocked(func() { c.ends.queries[query] = struct{}{} })
	defer c.ends.runLocked(func() { delete(c.ends.queries, query) })
	for {
		var pending []ids.Node
		for _, node := range c.ListNodes() {
			if isAlive(node) {
				pending = append(pending, node.Record.Peer.Name)
			}
		}
		haveAllConfirmed := func() bool {
			c.ends.runLocked(func() {
				pending = slices.DeleteFunc(pending, func(node ids.Node) bool { return query.hasConfirmed[node] })
			})
			return len(pending) == 0
		}
		if haveAllConfirmed() {
			return true
		}
		c.SendFrame(&pb.ControllerFrame{Build: build, Kind: &pb.ControllerFrame_End{End: true}}, pending...)
		intervalCtx, cancel := context.WithTimeout(ctx, endRepeatInterval)
		for intervalCtx.Err() == nil && !haveAllConfirmed() {
			query.hasChanged.WaitForNotification(intervalCtx, nil)
		}
		if cancel(); ctx.Err() != nil {
			return false
		}
	}
}

func (s *controllerService) WaitForCoordinator(ctx context.Context, request *pb.BuildRequest) (*pb.Empty, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleController); err != nil {
		return nil, err
	}
	s.controller.waitForCommandTermination(ctx, request.Build)
	// A controller without a quorum has no sessions, and one that is shutting down may have lost them.
	return &pb.Empty{}, s.controller.checkReady()
}
