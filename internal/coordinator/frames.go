package coordinator

import (
	"fmt"

	"allstop/internal/limits"
	"allstop/internal/pb"
)

// HandleFrame takes a frame from node. It is called from the reader goroutines of all links at once.
func (c *Coordinator) HandleFrame(node string, frame *pb.NodeFrame) {
	if frame.Term > c.record.Term {
		c.stop()
	}
	if frame.Term != c.record.Term {
		c.debug.HandleFrame(node, frame)
		return
	}
	switch kind := frame.Kind.(type) {
	case *pb.NodeFrame_Report:
		if !c.holdReport(node, frame) {
			c.debug.HandleFrame(node, frame)
		}
	case *pb.NodeFrame_Events:
		c.applyEvents(node, kind.Events)
	case *pb.NodeFrame_LeaseRequest:
		c.updateMember(node, func(*member) { c.admitLeaseRequestLocked(node, kind.LeaseRequest) })
	case *pb.NodeFrame_SlotStatus:
		c.updateMember(node, func(m *member) { c.applySlotStatusLocked(m, kind.SlotStatus) })
	case *pb.NodeFrame_Spans:
		c.addSpans(node, kind.Spans)
	case *pb.NodeFrame_Ended:
		c.updateMember(node, func(m *member) {
			m.ended = true
			c.notifyWatchersLocked()
		})
	default:
		c.debug.HandleFrame(node, frame)
	}
}

// admitLeaseRequestLocked queues request for the next placement round, or refuses it at the limit of live threads.
func (c *Coordinator) admitLeaseRequestLocked(node string, request *pb.LeaseRequest) {
	if liveCount := len(c.threads.locations); liveCount >= limits.LiveThreadCount {
		refusal := fmt.Sprintf("the build has %d threads that have not ended; the limit is %d", liveCount, limits.LiveThreadCount)
		c.sendFrame(node, &pb.ControllerFrame{Kind: &pb.ControllerFrame_Lease{Lease: &pb.Lease{Id: request.Id, Refusal: refusal}}})
		return
	}
	c.leaseRequests = append(c.leaseRequests, leaseRequest{node: node, LeaseRequest: request})
	c.placementSignal.NotifyReceiver()
}

// updateMember calls update with the lock held, if node is a member.
func (c *Coordinator) updateMember(node string, update func(*member)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if m := c.members[node]; m != nil {
		update(m)
	}
}

// holdReport keeps a report that has overtaken events on the bulk link, so that the log lines from
// before the cut reach clients before the stop does.
func (c *Coordinator) holdReport(node string, frame *pb.NodeFrame) (held bool) {
	c.updateMember(node, func(m *member) {
		m.heldReport = nil
		if held = frame.GetReport().EventSequence > m.eventSequence; held {
			m.heldReport = frame
		}
	})
	return held
}

func (c *Coordinator) applyEvents(node string, events *pb.BuildEvents) {
	c.admissionMutex.Lock()
	defer c.admissionMutex.Unlock()
	var lines []*pb.LogLine
	var resentShards []uint32
	c.updateMember(node, func(m *member) {
		if events.Sequence <= m.eventSequence {
			return
		}
		if events.FatalError != "" {
			c.decideEndLocked(&pb.BuildEnd{State: pb.BuildState_BUILD_STATE_FAILED, Error: events.FatalError})
		}
		for _, shardEvents := range events.Shards {
			isResent := c.isResentStateLocked(node, shardEvents)
			if isResent {
				resentShards = append(resentShards, shardEvents.Shard)
			}
			// A build that is ending takes only the lines that clients may have read in an earlier term.
			if c.pendingEnd == nil || isResent {
				lines = c.applyShardEventsLocked(node, shardEvents, lines)
			}
		}
	})
	if len(lines) > 0 {
		c.debug.AdmitLogs(lines)
	}
	isStopped := c.debug.GetState().Stopped
	var report *pb.NodeFrame
	c.updateMember(node, func(m *member) {
		c.completeLogRecoveryLocked(resentShards)
		c.checkTerminationLocked(isStopped)
		m.eventSequence = max(m.eventSequence, events.Sequence)
		if m.heldReport != nil && m.heldReport.GetReport().EventSequence <= m.eventSequence {
			report, m.heldReport = m.heldReport, nil
		}
	})
	if report != nil {
		c.debug.HandleFrame(node, report)
	}
}

// isCurrentLocked reports whether events come from the present generation of their shard.
func (c *Coordinator) isCurrentLocked(node string, events *pb.ShardEvents) bool {
	if int(events.Shard) >= len(c.shards) {
		return false
	}
	current := c.shards[events.Shard].Current
	return current.GetGeneration() == events.Generation && current.GetOwner().GetName() == node
}

// applyShardEventsLocked appends the new log lines in events to lines.
func (c *Coordinator) applyShardEventsLocked(node string, events *pb.ShardEvents, lines []*pb.LogLine) []*pb.LogLine {
	if !c.isCurrentLocked(node, events) {
		// The shard's next generation starts by sending its whole state.
		return lines
	}
	if events.RecoveryError != "" {
		c.recoveryErrors[events.Shard] = recoveryError{generation: events.Generation, text: events.RecoveryError}
		c.placementSignal.NotifyReceiver()
		return lines
	}
	if events.Ready {
		c.readyGenerations[events.Shard] = events.Generation
		c.placementSignal.NotifyReceiver()
		return lines
	}
	c.threads.applyEvents(events)
	if events.Full {
		c.acknowledgeLinesLocked(events.Shard)
	}
	return c.log.appendNewLines(lines, events.Lines)
}
