package coordinator

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/control/eventloop"
	"allstop/internal/net/transport"
	"allstop/internal/stop/snapshot"
)

// HandleFrame passes a frame from node to the event loop. The reader goroutines of all links call it concurrently.
func (c *Coordinator) HandleFrame(node ids.Node, frame *pb.NodeFrame) {
	if frame.Term > c.record.Term {
		c.stop()
	}
	if frame.Term != c.record.Term {
		return
	}
	switch kind := frame.Kind.(type) {
	case *pb.NodeFrame_Report:
		// The work that is linear in a report's threads runs in parallel, outside the loop.
		report := &receivedReport{receiveTime: time.Now(), Report: snapshot.PrepareReport(kind.Report)}
		c.loop.PostNodeEvent(node, eventloop.Control, func() {
			if m := c.members[node]; m != nil && !report.isOlderThan(m.heldReport) {
				m.heldReport, report.dequeueTime = report, time.Now()
				c.releaseReport(node, m)
			}
		})
	case *pb.NodeFrame_ClientRequest:
		c.handleClientRequest(node, kind.ClientRequest)
	default:
		c.loop.PostNodeEvent(node, c.choosePriority(frame), func() { c.applyFrame(node, frame) })
	}
}

// choosePriority may run in any goroutine.
func (c *Coordinator) choosePriority(frame *pb.NodeFrame) eventloop.Priority {
	switch kind := frame.Kind.(type) {
	case *pb.NodeFrame_Events:
		// A report may be waiting for these lines, so the deadline of the stop must not overtake them.
		if c.isCollectingReports.Load() && slices.ContainsFunc(kind.Events.Shards, func(events *pb.ShardEvents) bool { return len(events.Lines) > 0 }) {
			return eventloop.Control
		}
		return eventloop.Bulk
	case *pb.NodeFrame_LastLines, *pb.NodeFrame_LeaseRequest, *pb.NodeFrame_SlotStatus:
		return eventloop.Bulk
	default:
		return eventloop.Control
	}
}

func (c *Coordinator) applyFrame(node ids.Node, frame *pb.NodeFrame) {
	switch m := c.members[node]; {
	case frame.GetLastLines().GetThreads() != nil:
		c.applyThreadList(node, frame.GetLastLines())
	case frame.GetLastLines() != nil:
		c.applyLastLines(node, frame.GetLastLines())
	case m != nil && frame.GetEvents() != nil:
		c.applyEvents(node, m, frame.GetEvents())
	case m != nil && frame.GetLeaseRequest().GetNode() != "":
		request := frame.GetLeaseRequest()
		lease := &pb.Lease{Id: request.Id, Shards: c.slots.reserveShard(request.Node, request.Selector, time.Now())}
		c.sendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_Lease{Lease: lease}}, node)
	case m != nil && frame.GetLeaseRequest().GetListsUnplacedShards():
		lease := &pb.Lease{Id: frame.GetLeaseRequest().Id}
		for _, record := range c.shards {
			if record.Active == nil {
				lease.Shards = append(lease.Shards, record.Id)
			}
		}
		c.sendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_Lease{Lease: lease}}, node)
	case m != nil && frame.GetLeaseRequest() != nil:
		c.admitLeaseRequest(node, frame.GetLeaseRequest())
	case m != nil && frame.GetSlotStatus() != nil:
		c.sendMoves(c.slots.applyStatus(node, frame.GetSlotStatus(), time.Now()))
		c.balanceThreads()
	case m != nil && frame.GetCut() != nil:
		m.cut = frame.GetCut()
	case m != nil && frame.GetPartialCut() != nil:
		m.partialCut = frame.GetPartialCut()
	case m != nil && frame.GetEnded():
		m.ended, m.survivors = true, frame.Survivors
	default:
		c.debug.HandleFrame(node, frame, time.Now())
	}
}

// HandleTimeout implements eventloop.Machine.
func (c *Coordinator) HandleTimeout() { c.debug.HandleTimeout(time.Now()) }

// ExecuteEffects implements eventloop.Machine.
func (c *Coordinator) ExecuteEffects() (deadline time.Time) {
	effects := c.debug.TakeEffects()
	openTime, _ := c.debug.GetCollectionState()
	c.isCollectingReports.Store(!openTime.IsZero())
	for _, broadcast := range effects.Directives {
		c.sendDirective(broadcast)
	}
	if len(effects.Directives) > 0 {
		c.debug.HandleDirectivesSent(time.Now())
	}
	for _, node := range effects.Pings {
		lane := transport.LaneControl
		if m := c.members[node]; m != nil && m.heldReport != nil {
			lane = transport.LaneBulk // The report has arrived, but the log lines before it have not.
		}
		c.pool.PingNode(node, lane)
	}
	for _, node := range effects.LateNodes {
		// If the node's report is only waiting for log lines, the node has not missed the stop.
		if m := c.members[node]; m != nil && m.heldReport == nil {
			c.sendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_MissedStop{MissedStop: true}}, node)
		}
	}
	for _, outgoing := range effects.Frames {
		c.sendFrame(outgoing.Frame, outgoing.Node)
	}
	c.appendLines(effects.Lines)
	for _, event := range effects.Events {
		if event.GetStopped() != nil {
			c.flushLines()
		}
		if event.GetRunning() != 0 && c.nodes.unimpairedCount < len(c.nodes.usable) || slices.ContainsFunc(c.shards, hasHandover) {
			// Shards leave an impaired node only between epochs, and no handover ends while one opens. The next
			// epoch may open before the next periodic placement round.
			c.placementSignal.NotifyReceiver()
		}
		c.trace.AddDebugEvent(event)
		c.traceSignal.NotifyReceiver()
		c.progressVersion++
	}
	if effects.CancelReason != "" {
		c.decideEnd(&pb.BuildEnd{State: pb.BuildState_BUILD_STATE_CANCELLED, Error: effects.CancelReason})
	}
	if effects.ExpiredEpoch != 0 {
		go c.expireStop(effects.ExpiredEpoch)
	}
	return c.debug.GetDeadline()
}

// expireStop records the expiry before it resumes the build, so that a crash cannot leave the resume unexplained.
func (c *Coordinator) expireStop(epoch ids.Epoch) {
	if err := c.recordStopExpiry(); err != nil {
		slog.Warn("cannot record the expiry of the stop, so the build stays stopped", "build", c.record.Id, "error", err)
		return
	}
	c.loop.PostEvent(eventloop.Control, func() { c.debug.ExpireStop(epoch, time.Now()) })
}

// admitLeaseRequest queues request for the next placement round, or refuses it at the limit of live threads.
func (c *Coordinator) admitLeaseRequest(node ids.Node, request *pb.LeaseRequest) {
	if liveCount, _ := c.threads.CountThreads(); liveCount >= limits.LiveThreadCount {
		refusal := fmt.Sprintf("the build has %d threads that have not ended; the limit is %d", liveCount, limits.LiveThreadCount)
		c.sendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_Lease{Lease: &pb.Lease{Id: request.Id, Refusal: refusal}}}, node)
		return
	}
	c.leaseRequests = append(c.leaseRequests, leaseRequest{node: node, LeaseRequest: request})
	c.placementSignal.NotifyReceiver()
}

// releaseReport passes the node's held report on once the log lines that precede it have arrived,
// so that they reach clients before the stop does. A report can overtake them, because they wait for the event log
// and use the bulk link.
func (c *Coordinator) releaseReport(node ids.Node, m *member) {
	report := m.heldReport
	if report == nil || slices.ContainsFunc(report.Shards, func(shard *pb.ShardReport) bool {
		return shard.LineCount > c.log.receivedCounts[shard.Shard] && int(shard.Shard) < len(c.shards) && c.shards[shard.Shard].Current.GetOwner().GetName() == node
	}) {
		return
	}
	m.heldReport = nil
	now := time.Now()
	c.recordTransit(node, m.stopDirective, report, now)
	c.debug.HandleReport(node, report.Report, now)
}

func (c *Coordinator) applyEvents(node ids.Node, m *member, events *pb.BuildEvents) {
	if events.Sequence <= m.eventSequence {
		return
	}
	m.eventSequence = events.Sequence
	if events.FatalError != "" && !c.recordLostState(events) {
		c.decideEnd(&pb.BuildEnd{State: pb.BuildState_BUILD_STATE_FAILED, Error: events.FatalError})
	}
	if events.HasCrashedThreads && c.pendingEnd == nil {
		c.termination.hasCrashedThreads = true
	}
	for _, shardEvents := range events.Shards {
		// A build that is ending takes only a whole state, which has all unsaved lines and spans (requestLastState),
		// and the readiness of a moved shard (waitForCutParts).
		if c.pendingEnd == nil || shardEvents.Full || shardEvents.Ready {
			c.applyShardEvents(node, shardEvents)
		}
	}
	c.checkTermination(c.debug.IsStopped())
	c.releaseReport(node, m)
}

// isCurrent reports whether events come from the present generation of their shard, or announce that its successor is ready.
func (c *Coordinator) isCurrent(node ids.Node, events *pb.ShardEvents) bool {
	if int(events.Shard) >= len(c.shards) {
		return false
	}
	current := c.shards[events.Shard].Current
	if log := c.shards[events.Shard].Handover.GetLog(); (events.Ready || events.RecoveryError != "") && log.GetGeneration() == events.Generation {
		current = log
	}
	return current.GetGeneration() == events.Generation && current.GetOwner().GetName() == node
}

func (c *Coordinator) applyShardEvents(node ids.Node, events *pb.ShardEvents) {
	switch shard := ids.Shard(events.Shard); {
	case !c.isCurrent(node, events):
		// The shard's next generation starts by sending its whole state.
	case events.RecoveryError != "":
		c.recoveryErrors[shard] = recoveryError{generation: events.Generation, text: events.RecoveryError}
		c.placementSignal.NotifyReceiver()
	case events.Ready:
		c.readyGenerations[shard] = events.Generation
		// A successor may have been overdue. Once its generation is current, that report would count as a failed recovery.
		if c.recoveryErrors[shard].generation == events.Generation {
			delete(c.recoveryErrors, shard)
		}
		c.placementSignal.NotifyReceiver()
	default:
		c.backupListings.ApplyOwnerEvents(c.threads, events)
		c.announceEndedThreads(events.Ended)
		c.termination.applyEvents(events)
		c.appendLines(c.debug.AdmitLines(c.log.receiveUnsavedLines(events.Shard, node, events.SavedLineCount, events.Lines)))
		c.addSpans(events)
		if events.Full {
			c.acknowledgeLines(shard)
			c.debug.AddPassCounts(events)
			c.debug.HandleShardState(shard, time.Now())
			delete(c.awaitedShards, shard)
		}
	}
}
