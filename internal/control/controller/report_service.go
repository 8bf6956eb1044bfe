package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
)

const (
	reportInterval = 500 * time.Millisecond
	// checkResultLifetime exceeds the duration of a check, so that after the first check a watching client always gets a result.
	checkResultLifetime = 4 * time.Second
	// syncNodeCount is the number of nodes that store a synced artifact.
	syncNodeCount = 2
)

// nodeCheckResult is the latest result of findNodeProblem, which all clients share.
type nodeCheckResult struct {
	mutex      sync.Mutex
	isChecking bool
	checkTime  time.Time
	problem    string
}

// WatchController checks nothing during the first reportInterval, within which most calls end.
func (s *poolService) WatchController(_ *pb.Empty, stream grpc.ServerStreamingServer[pb.ControllerReport]) error {
	ctx := stream.Context()
	if _, err := authenticateUser(ctx); err != nil {
		return err
	}
	for wakeup.SleepFor(ctx, reportInterval) {
		if err := stream.Send(s.createReport()); err != nil {
			return err
		}
	}
	return status.FromContextError(ctx.Err()).Err()
}

// createReport returns the latest result, and starts the next check unless one is running or has just ended.
func (s *poolService) createReport() *pb.ControllerReport {
	lastCheck := &s.lastCheck
	lastCheck.mutex.Lock()
	defer lastCheck.mutex.Unlock()
	age := time.Since(lastCheck.checkTime)
	if !lastCheck.isChecking && age > reportInterval/2 {
		lastCheck.isChecking = true
		go func() {
			problem := s.controller.findNodeProblem(context.Background())
			lastCheck.mutex.Lock()
			defer lastCheck.mutex.Unlock()
			lastCheck.isChecking, lastCheck.checkTime, lastCheck.problem = false, time.Now(), problem
		}()
	}
	if age > checkResultLifetime {
		return &pb.ControllerReport{}
	}
	return &pb.ControllerReport{Checked: true, NodeProblem: lastCheck.problem}
}

// findNodeProblem returns why this controller cannot store or fetch artifacts, or "". It needs no more than
// a session with a node, through which the node accepts tunnels.
func (c *controller) findNodeProblem(ctx context.Context) string {
	nodes := c.ListNodes()
	alive := slices.DeleteFunc(slices.Clone(nodes), func(node *pb.NodeStatus) bool { return !isAlive(node) })
	if 2*len(alive) <= len(nodes) {
		for name, sessions := range c.fetchPeerSessions(ctx) {
			if len(sessions.Nodes) > 2*len(alive) {
				return fmt.Sprintf("%s is in contact with %d of %d nodes, and %s with %d", c.name, len(alive), len(nodes), name, len(sessions.Nodes))
			}
		}
	}
	if count := countNodes(alive, func(node *pb.NodeStatus) bool { return !node.Record.Draining }); count < syncNodeCount {
		return fmt.Sprintf("artifact storage needs %d nodes in service, and the pool has %d; see `allstop nodes`", syncNodeCount, count)
	}
	return ""
}
