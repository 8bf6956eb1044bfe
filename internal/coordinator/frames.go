package coordinator

import (
	"fmt"
	"slices"

	"allstop/internal/limits"
	"allstop/internal/pb"
	"allstop/internal/snapshot"
)

// HandleFrame takes a frame from node. It is called from the reader goroutines of all links at once.
func (c *Coordinator) HandleFrame(node string, frame *pb.NodeFrame) {
	// The work that is linear in a report's threads runs concurrently, outside the mutex.
	var report *snapshot.Report
	if frame.GetReport() != nil {
		report = snapshot.PrepareReport(frame.GetReport())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if frame.Term > c.record.Term {
		c.stop()
	}
	if frame.Term == c.record.Term && frame.GetSpans() != nil {
		c.addSpansLocked(node, frame.GetSpans())
		return
	}
	m := c.members[node]
	if frame.Term != c.record.Term || m == nil {
		c.debug.HandleFrameLocked(node, frame)
		return
	}
	switch kind := frame.Kind.(type) {
	case *pb.NodeFrame_Report:
		m.heldReport = report
		c.releaseReportLocked(node, m)
	case *pb.NodeFrame_Events:
		c.applyEventsLocked(node, m, kind.Events)
	case *pb.NodeFrame_LeaseRequest:
		c.admitLeaseRequestLocked(node, kind.LeaseRequest)
	case *pb.NodeFrame_SlotStatus:
		c.applySlotStatusLocked(m, kind.SlotStatus)
	case *pb.NodeFrame_Ended:
		m.ended, m.survivors = true, frame.Survivors
		c.notifyWatchersLocked()
	default:
		c.debug.HandleFrameLocked(node, frame)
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

// releaseReportLocked passes the node's held report on once its output from before the cut has arrived, so that
// the output reaches clients before the stop does. Output waits for the event log, and a report does not.
func (c *Coordinator) releaseReportLocked(node string, m *member) {
	report := m.heldReport
	if report == nil || report.LogpointSequence > m.eventSequence || slices.ContainsFunc(report.Shards, func(shard *pb.ShardReport) bool {
		return shard.LineCount > c.log.receivedCounts[shard.Shard] && int(shard.Shard) < len(c.shards) && c.shards[shard.Shard].Current.GetOwner().GetName() == node
	}) {
		return
	}
	m.heldReport = nil
	c.debug.HandleReportLocked(node, report)
}

func (c *Coordinator) applyEventsLocked(node string, m *member, events *pb.BuildEvents) {
	if events.Sequence <= m.eventSequence {
		return
	}
	m.eventSequence = events.Sequence
	if events.FatalError != "" {
		c.decideEndLocked(&pb.BuildEnd{State: pb.BuildState_BUILD_STATE_FAILED, Error: events.FatalError})
	}
	if events.LogpointOutput != nil {
		c.debug.AdmitLogpointOutputLocked(events.LogpointOutput)
	}
	for _, shardEvents := range events.Shards {
		// A build that is ending takes only a whole state, which has all unsaved lines (collectLastLines).
		if c.pendingEnd == nil || shardEvents.Full {
			c.applyShardEventsLocked(node, shardEvents)
		}
	}
	c.checkTerminationLocked(c.debug.IsStoppedLocked())
	c.releaseReportLocked(node, m)
}

// isCurrentLocked reports whether events come from the present generation of their shard.
func (c *Coordinator) isCurrentLocked(node string, events *pb.ShardEvents) bool {
	if int(events.Shard) >= len(c.shards) {
		return false
	}
	current := c.shards[events.Shard].Current
	return current.GetGeneration() == events.Generation && current.GetOwner().GetName() == node
}

func (c *Coordinator) applyShardEventsLocked(node string, events *pb.ShardEvents) {
	switch {
	case !c.isCurrentLocked(node, events):
		// The shard's next generation starts by sending its whole state.
	case events.RecoveryError != "":
		c.recoveryErrors[events.Shard] = recoveryError{generation: events.Generation, text: events.RecoveryError}
		c.placementSignal.NotifyReceiver()
	case events.Ready:
		c.readyGenerations[events.Shard] = events.Generation
		c.placementSignal.NotifyReceiver()
	default:
		c.threads.applyEvents(events)
		c.debug.AdmitLinesLocked(c.log.receiveLines(events.Lines))
		if events.Full {
			c.acknowledgeLinesLocked(events.Shard)
			c.debug.HandleShardStateLocked(events.Shard)
		}
		if events.Full && c.awaitedShards[events.Shard] {
			delete(c.awaitedShards, events.Shard)
			c.notifyWatchersLocked()
		}
	}
}
