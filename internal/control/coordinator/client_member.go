package coordinator

import (
	"context"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/control/eventloop"
	"allstop/internal/net/membership"
	"allstop/internal/stop/snapshot"
)

// This file makes the client agent a member of the build: of its epochs, of its failure cut and of its end.

const (
	// clientTickInterval is the unit in which the client's silence is measured. Counting
	// ticks excludes the time for which this process was suspended.
	clientTickInterval   = 125 * time.Millisecond
	unreachableTickCount = int64(membership.UnreachableTimeout / clientTickInterval)
)

func (l *clientLink) isSilent() bool { return l.health != pb.NodeHealth_NODE_HEALTH_ALIVE }

// updateTopology gives the debug server the shards, and the health states of the nodes and of the client.
func (c *Coordinator) updateTopology() {
	nodes := c.nodes.all
	if c.client != nil {
		nodes = append(slices.Clip(nodes), &pb.NodeStatus{Record: &pb.NodeRecord{Peer: &pb.Peer{Name: ids.ClientNode}}, Health: c.client.health})
	}
	c.debug.SetTopology(c.listShardsForStops(&pb.Peer{Name: ids.ClientNode}), nodes, time.Now())
}

// monitorClient declares a silent client unreachable.
func (c *Coordinator) monitorClient(ctx context.Context) {
	for c.client != nil && wakeup.SleepFor(ctx, clientTickInterval) {
		if c.client.silentTickCount.Add(1) == unreachableTickCount {
			c.loop.PostEvent(eventloop.Control, c.updateClientHealth)
		}
	}
}

func (c *Coordinator) recordClientContact() {
	if c.client.silentTickCount.Swap(0) >= unreachableTickCount {
		c.loop.PostEvent(eventloop.Control, c.updateClientHealth)
	}
}

func (c *Coordinator) updateClientHealth() {
	c.client.health = pb.NodeHealth_NODE_HEALTH_ALIVE
	if c.client.silentTickCount.Load() >= unreachableTickCount {
		c.client.health = pb.NodeHealth_NODE_HEALTH_UNREACHABLE
	}
	c.updateTopology()
}

// resendClientState must follow the start of a stream, because any frame of the previous stream may have been lost.
func (c *Coordinator) resendClientState(isControl bool) {
	if !isControl {
		c.announceEndedThreads(c.threads.ListEndedThreads())
	} else {
		c.requestMissingCutPart(ids.ClientNode, &c.client.member)
		if c.client.isEndOrdered {
			c.endClient()
		}
	}
	c.debug.HandleSessionStart(ids.ClientNode, time.Now())
}

func (c *Coordinator) applyClientFrame(frame *pb.NodeFrame) {
	switch kind := frame.Kind.(type) {
	case *pb.NodeFrame_Report:
		c.debug.HandleReport(ids.ClientNode, snapshot.PrepareReport(&pb.Report{
			Sequence: kind.Report.Sequence, Epoch: kind.Report.Epoch, RunCount: kind.Report.RunCount, Hits: kind.Report.Hits,
			UnconfirmedThreads: kind.Report.UnconfirmedThreads, FreezeNs: kind.Report.FreezeNs, TotalNs: kind.Report.TotalNs,
		}), time.Now())
	case *pb.NodeFrame_Cut:
		c.client.cut = &pb.StoredPart{Content: kind.Cut.Content}
	case *pb.NodeFrame_Ended:
		c.client.ended, c.client.survivors = true, frame.Survivors
	case *pb.NodeFrame_GateStatus, *pb.NodeFrame_Response, *pb.NodeFrame_StopRequest, *pb.NodeFrame_StepBlocked, *pb.NodeFrame_HitCountRequest, *pb.NodeFrame_BreakpointStatus:
		c.debug.HandleFrame(ids.ClientNode, frame, time.Now())
	}
}

// waitForClientCut returns once the client has sent its part of the failure cut or is silent, or after timeout.
func (c *Coordinator) waitForClientCut(timeout time.Duration) {
	if c.client != nil && timeout > 0 {
		// describeCutNode shows a client that has not answered by the timeout.
		_ = c.loop.WaitUntil(c.done, eventloop.Condition{Timeout: timeout, IsMet: func() bool { return c.client.cut != nil || c.client.isSilent() }})
	}
}

func (l *clientLink) describeCutNode() *pb.CutNode {
	node := &pb.CutNode{Node: &pb.SnapshotNode{Name: ids.ClientNode, State: pb.ThreadState_THREAD_STATE_UNCONFIRMED}}
	if l.cut.SizeVT() > 0 {
		node.Node.State, node.Dump = pb.ThreadState_THREAD_STATE_STOPPED, l.cut
	} else if l.isSilent() {
		node.Node.State = pb.ThreadState_THREAD_STATE_UNREACHABLE
	}
	return node
}

// endClient orders the client to kill its commands. pending has the client if the caller should wait for its confirmation.
func (c *Coordinator) endClient() (pending []*member) {
	if c.client == nil {
		return nil
	}
	c.client.isEndOrdered = true
	c.sendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_End{End: true}}, ids.ClientNode)
	if c.client.isSilent() || c.presence.HasExited() {
		return nil
	}
	return []*member{&c.client.member}
}

// waitForClientEnd has the client kill its commands before the end is recorded. No other controller could wait for that
// afterwards. If the record of a cancellation is not written, the client repeats the cancellation.
func (c *Coordinator) waitForClientEnd() {
	var pending []*member
	c.loop.RunEvent(func() { pending = c.endClient() })
	if len(pending) > 0 {
		// describeSurvivors names a client that has not confirmed by the timeout.
		_ = c.loop.WaitUntil(c.done, eventloop.Condition{Timeout: EndTimeout, IsMet: func() bool { return c.client.ended || c.client.isSilent() }})
	}
}

func (c *Coordinator) iterateMembersAndClient(yield func(name ids.Node, m *member) bool) {
	for name, m := range c.members {
		if !yield(name, m) {
			return
		}
	}
	if c.client != nil {
		yield(ids.ClientNode, &c.client.member)
	}
}
