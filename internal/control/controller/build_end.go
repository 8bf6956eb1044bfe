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

// A build's end is in Raft before its coordinator has the commands killed. A request that reports the end as final
// therefore waits for that coordinator, on whichever controller it runs. If that has failed, a controller asks the nodes itself.

// endRepeatInterval is how often a controller repeats its order to the nodes that have not confirmed an end. It is lost without a session.
const endRepeatInterval = 250 * time.Millisecond

// endConfirmations has what this controller knows about the commands of ended builds. It is safe for concurrent use.
type endConfirmations struct {
	mutex sync.Mutex
	// isConfirmed has the builds whose commands are dead on all live nodes.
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

// handleFrame passes a frame of node to those that wait for it.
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

// waitForLastCoordinator returns once the live nodes have killed the commands of the ended build, or have had coordinator.EndTimeout for that.
func (c *controller) waitForLastCoordinator(ctx context.Context, record *pb.BuildRecord) error {
	if record.Coordinator == c.name || !c.waitForRemoteCoordinator(ctx, record) {
		c.waitForDeadCommands(ctx, record.Id)
	}
	return status.FromContextError(ctx.Err()).Err()
}

// waitForRemoteCoordinator returns false if the controller of record has failed.
func (c *controller) waitForRemoteCoordinator(ctx context.Context, record *pb.BuildRecord) bool {
	raftStatus, _ := c.raft.GetStatus()
	member, _ := raftStatus.FindMember(record.Coordinator)
	if !member.Ready {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, coordinator.EndTimeout+peerCallTimeout)
	defer cancel()
	connection, err := c.dialer.GetConnection(transport.Target{Address: member.Address, Role: identity.RoleController, Name: member.Name})
	if err == nil {
		_, err = pb.NewControllerServiceClient(connection).WaitForCoordinator(ctx, &pb.BuildRequest{Build: record.Id})
	}
	return err == nil
}

// waitForDeadCommands is waitForLastCoordinator without another controller.
func (c *controller) waitForDeadCommands(ctx context.Context, build ids.Build) {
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
	if c.ends.runLocked(func() { isConfirmed = c.ends.isConfirmed[build] }); !isConfirmed && c.endOnAllNodes(ctx, build) {
		c.markEndConfirmed(build)
	}
}

// endOnAllNodes reports whether every live node has confirmed the end of build before ctx has ended. The record of an ended build names no nodes.
func (c *controller) endOnAllNodes(ctx context.Context, build ids.Build) bool {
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
	s.controller.waitForDeadCommands(ctx, request.Build)
	// A controller without a quorum has no sessions, and one that is shutting down may have lost them.
	return &pb.Empty{}, s.controller.checkReady()
}
