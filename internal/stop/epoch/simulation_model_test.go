package epoch_test

import (
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

// The simulated build: nodes with the real Participant, shards, and threads that hit and send at random.

// simulatedShard survives its node, as the event log makes it.
type simulatedShard struct {
	id             uint32
	record         *pb.Shard
	threads        []*simulatedThread
	sent, accepted []uint64
	unacknowledged []*pb.EnvelopeHeader
	// host is nil until the owner has recovered the shard.
	host *simulatedNode
}

type simulatedThread struct {
	info *pb.ThreadInfo
	// progress counts statements. Reports show it as the line of the only frame.
	progress     uint32
	mailboxCount uint32
	hit          *pb.Hit
}

// simulatedNode is one incarnation of a node.
type simulatedNode struct {
	peer        *pb.Peer
	participant *epoch.Participant
	breakpoints *pb.BreakpointSet
	crashed     bool
	// completedStepID is the last step that a thread of this node completed.
	completedStepID uint64
	// reportTerm is the term to which a report is due; 0 if none is.
	reportTerm ids.Term

	clockNs int64
	// clockStart is zero while the gate is not open.
	clockStart time.Time
}

func (n *simulatedNode) readClock(now time.Time) int64 {
	if n.clockStart.IsZero() {
		return n.clockNs
	}
	return n.clockNs + int64(now.Sub(n.clockStart))
}

// updateClock advances the clock to at least minimumNs, and runs it only while the gate is open.
func (n *simulatedNode) updateClock(minimumNs int64, now time.Time) {
	n.clockNs, n.clockStart = max(n.readClock(now), minimumNs), time.Time{}
	if n.participant.GetGate() == epoch.GateOpen {
		n.clockStart = now
	}
}

func (s *simulation) listHostedShards(node *simulatedNode) []*simulatedShard {
	return slices.DeleteFunc(slices.Clone(s.shards), func(shard *simulatedShard) bool { return shard.host != node })
}

func (s *simulation) findThread(node *simulatedNode, id uint32) *simulatedThread {
	for _, shard := range s.listHostedShards(node) {
		for _, thread := range shard.threads {
			if thread.info.Id == id {
				return thread
			}
		}
	}
	return nil
}

func (s *simulation) applyDirective(node *simulatedNode, term ids.Term, directive *pb.Directive) {
	participant := node.participant
	hostsStep := s.findThread(node, directive.Step.GetThread()) != nil
	effects := participant.ApplyDirective(term, directive, hostsStep, node.readClock(s.now))
	if !effects.Applied {
		s.sendToCoordinator(node, term, &pb.NodeFrame{})
		return
	}
	if directive.Breakpoints != nil {
		node.breakpoints = directive.Breakpoints
	}
	node.updateClock(directive.ClockNs, s.now)
	for _, hit := range effects.Consumed {
		if thread := s.findThread(node, hit.Thread); thread != nil && thread.hit == hit {
			s.checkConsumedHit(hit)
			thread.hit = nil
		}
	}
	if effects.GateStatus != nil {
		s.sendToCoordinator(node, term, &pb.NodeFrame{Kind: &pb.NodeFrame_GateStatus{GateStatus: effects.GateStatus}})
	}
	s.requestStop(node, effects.StopRequest)
	s.reportBlockedStep(node, effects.StepBlocked)
	if directive.Mode != pb.Mode_MODE_PROBE {
		node.reportTerm = 0
	}
	if effects.ReportDue {
		node.reportTerm = term
		s.scheduleEvent(s.drawDelay(), func() { s.sendReport(node) })
	}
}

func (s *simulation) requestStop(node *simulatedNode, request *pb.StopRequest) {
	if request != nil {
		s.sendToCoordinator(node, node.participant.GetTerm(), &pb.NodeFrame{Kind: &pb.NodeFrame_StopRequest{StopRequest: request}})
	}
}

func (s *simulation) reportBlockedStep(node *simulatedNode, blocked *pb.StepBlocked) {
	if blocked != nil {
		s.sendToCoordinator(node, node.participant.GetTerm(), &pb.NodeFrame{Kind: &pb.NodeFrame_StepBlocked{StepBlocked: blocked}})
	}
}

func (s *simulation) sendReport(node *simulatedNode) {
	if node.reportTerm == 0 {
		return
	}
	report := node.participant.NewReport(node.readClock(s.now))
	for _, shard := range s.listHostedShards(node) {
		part := &pb.ShardReport{
			Shard: shard.id, Generation: shard.record.Current.Generation,
			Sent: shard.sent, Accepted: shard.accepted, Unacknowledged: shard.unacknowledged,
		}
		for _, thread := range shard.threads {
			part.Threads = append(part.Threads, &pb.ThreadReport{
				Info: thread.info, State: pb.ThreadState_THREAD_STATE_STOPPED, Activity: pb.Activity_ACTIVITY_CODE,
				Frames: []uint32{0, thread.progress}, MailboxCount: thread.mailboxCount,
			})
		}
		report.Shards = append(report.Shards, part)
	}
	s.sendToCoordinator(node, node.reportTerm, &pb.NodeFrame{Kind: &pb.NodeFrame_Report{Report: report.CloneVT()}})
	node.reportTerm = 0
}

// runShard recovers the shard if its owner may do so, and otherwise gives its threads and links a turn.
func (s *simulation) runShard(shard *simulatedShard) {
	node := shard.host
	if node == nil {
		if owner := s.findNode(shard.record.Current.Owner); owner != nil && owner.participant.GetGate() == epoch.GateOpen {
			shard.host, shard.record = owner, &pb.Shard{Id: shard.id, Current: shard.record.Current, Active: shard.record.Current}
		}
		return
	}
	if node.crashed {
		return
	}
	if node.participant.GetGate() == epoch.GateOpen {
		s.acceptEnvelope(shard)
	}
	for _, thread := range shard.threads {
		step := node.participant.GetStep()
		isStepping := step.GetThread() == thread.info.Id && step.Id != node.completedStepID
		if gate := node.participant.GetGate(); gate == epoch.GateOpen || gate == epoch.GateStepping && isStepping {
			s.runStatement(shard, thread, isStepping)
		}
	}
}

func (s *simulation) runStatement(shard *simulatedShard, thread *simulatedThread, isStepping bool) {
	node := shard.host
	s.checkThreadMayRun(node, thread)
	thread.progress++
	switch {
	case isStepping && s.drawChance(0.3):
		s.reportBlockedStep(node, node.participant.BlockStep())
	case isStepping && s.drawChance(0.5):
		node.completedStepID = node.participant.GetStep().Id
		s.addHit(node, thread, &pb.Hit{Reason: pb.HitReason_HIT_REASON_STEP, StepId: node.completedStepID})
	case len(node.breakpoints.GetBreakpoints()) > 0 && s.drawChance(s.hitChance):
		s.addHit(node, thread, &pb.Hit{Reason: pb.HitReason_HIT_REASON_BREAKPOINT, BreakpointIds: []uint32{node.breakpoints.Breakpoints[0].Id}})
	case s.drawChance(0.1):
		target := s.shards[s.random.IntN(len(s.shards))]
		shard.sent[target.id]++
		shard.unacknowledged = append(shard.unacknowledged, &pb.EnvelopeHeader{
			ToShard: target.id, LinkSequence: shard.sent[target.id],
			ToThread: target.threads[0].info.Id, MessageSequence: shard.sent[target.id],
		})
	}
}

func (s *simulation) addHit(node *simulatedNode, thread *simulatedThread, hit *pb.Hit) {
	hit.Thread, thread.hit = thread.info.Id, hit
	// The time is unique, so the checks use it as the identity of the hit.
	s.hitCount++
	hit.TimeUnixNs = s.hitCount
	request := node.participant.AddHit(hit, node.readClock(s.now))
	node.updateClock(0, s.now)
	s.requestStop(node, request)
}

// acceptEnvelope delivers the next envelope of one sender, and lets the shard see its acknowledgements.
func (s *simulation) acceptEnvelope(shard *simulatedShard) {
	if sender := s.shards[s.random.IntN(len(s.shards))]; shard.accepted[sender.id] < sender.sent[shard.id] {
		shard.accepted[sender.id]++
		shard.threads[0].mailboxCount++
	}
	if s.drawChance(0.3) {
		shard.unacknowledged = slices.DeleteFunc(shard.unacknowledged, func(header *pb.EnvelopeHeader) bool {
			return header.LinkSequence <= s.shards[header.ToShard].accepted[shard.id]
		})
	}
}
