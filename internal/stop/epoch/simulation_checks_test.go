package epoch_test

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

const stateStopped = pb.ThreadState_THREAD_STATE_STOPPED

// history is what the users of all coordinators have seen.
type history struct {
	// promisedThreads were shown as stopped, and no user has ended an epoch since.
	promisedThreads map[uint32]bool
	// hitEpochs gives for each hit the first epoch that showed it.
	hitEpochs map[int64]ids.Epoch
	// revisions gives the threads of each epoch and revision.
	revisions map[[2]uint64]*pb.Snapshot
	// epochTerms gives the first term that published each epoch.
	epochTerms map[ids.Epoch]ids.Term
}

func newHistory() history {
	return history{map[uint32]bool{}, map[int64]ids.Epoch{}, map[[2]uint64]*pb.Snapshot{}, map[ids.Epoch]ids.Term{}}
}

// observation is what the user of one coordinator has seen.
type observation struct {
	last          *pb.Snapshot
	hitEpochs     map[int64]ids.Epoch
	runClockNs    int64
	stoppingSince time.Time
}

func (s *simulation) failTest(format string, arguments ...any) {
	s.t.Helper()
	s.t.Fatalf("%s\nreplay: go test ./internal/stop/epoch -run Simulation -seed %d", fmt.Sprintf(format, arguments...), s.seed)
}

// checkThreadMayRun: no thread runs between being shown as stopped and a user's resume, also across failovers.
func (s *simulation) checkThreadMayRun(node *simulatedNode, thread *simulatedThread) {
	if s.history.promisedThreads[thread.info.Id] {
		s.failTest("thread %d runs on %s after it was shown as stopped", thread.info.Id, node.peer.Name)
	}
	if revision := s.getCurrent().GetRevision(); revision != nil && revision.FindThread(ids.Thread(thread.info.Id)).GetState() == stateStopped {
		s.failTest("thread %d runs on %s while epoch %d shows it as stopped", thread.info.Id, node.peer.Name, revision.Snapshot.Epoch)
	}
}

// checkConsumedHit: a hit of the only breakpoint that there has ever been is published before it is consumed.
// With several, a hit may be stale for the coordinator that consumes it.
func (s *simulation) checkConsumedHit(hit *pb.Hit) {
	if hit.Reason != pb.HitReason_HIT_REASON_BREAKPOINT || s.history.hitEpochs[hit.TimeUnixNs] != 0 {
		return
	}
	if s.lastBreakpointID == 1 || len(s.coordinators) == 1 && hit.BreakpointIds[0] == s.lastBreakpointID {
		s.failTest("hit %v was consumed without being published", hit)
	}
}

// checkDirective: the build clock never runs backwards, nor faster than real time.
func (s *simulation) checkDirective(c *simulatedCoordinator, directive *pb.Directive) {
	if directive.Mode != pb.Mode_MODE_RUN {
		return
	}
	if elapsed := s.now.Sub(time.Unix(1000, 0)); directive.ClockNs < c.observation.runClockNs || directive.ClockNs > int64(elapsed) {
		s.failTest("the clock is %d after %d, when %v have passed", directive.ClockNs, c.observation.runClockNs, elapsed)
	}
	c.observation.runClockNs = directive.ClockNs
}

func (s *simulation) checkEvent(c *simulatedCoordinator, event *pb.DebugEvent) {
	switch kind := event.Kind.(type) {
	case *pb.DebugEvent_Running:
		clear(s.history.promisedThreads)
		c.observation.stoppingSince = time.Time{}
	case *pb.DebugEvent_Stopped:
		shown := kind.Stopped
		if shown.IsSummary {
			shown = c.GetRevision().Snapshot
			s.checkSummary(kind.Stopped, shown)
		}
		s.checkNumbering(c, shown)
		s.checkHits(c, shown)
		s.checkThreads(c, shown)
		c.observation.last, c.observation.stoppingSince = shown, time.Time{}
	}
}

// checkSummary: a summary differs from its snapshot only in the omitted fields.
func (s *simulation) checkSummary(summary, full *pb.Snapshot) {
	s.coverage["summary"]++
	expected := proto.CloneOf(full)
	expected.IsSummary, expected.Threads, expected.Nodes, expected.Stacks = true, nil, nil, nil
	if !proto.Equal(summary, expected) {
		s.failTest("the summary is %v, expected %v", summary, expected)
	}
}

// checkNumbering: epochs and revisions are consecutive, and one number never stands for two contents.
func (s *simulation) checkNumbering(c *simulatedCoordinator, shown *pb.Snapshot) {
	last, firstTerm := c.observation.last, s.history.epochTerms[shown.Epoch]
	switch {
	case last.GetEpoch() == shown.Epoch:
		s.coverage["later revision"]++
		if shown.Revision != last.Revision+1 {
			s.failTest("revision %d follows revision %d", shown.Revision, last.Revision)
		}
	case firstTerm != 0:
		s.coverage["kept epoch"]++
		if earlier := s.history.revisions[[2]uint64{uint64(shown.Epoch), uint64(shown.Revision)}]; !slices.EqualFunc(earlier.GetThreads(), shown.Threads, (*pb.SnapshotThread).EqualVT) ||
			!slices.EqualFunc(earlier.Stacks, shown.Stacks, func(left, right *pb.Stack) bool { return proto.Equal(left, right) }) {
			s.failTest("term %d published epoch %d of term %d with other content", c.term, shown.Epoch, firstTerm)
		}
	case shown.Epoch <= last.GetEpoch() || c.term == 1 && shown.Epoch != last.GetEpoch()+1 || shown.Epoch > s.savedEpochLimit:
		s.failTest("epoch %d follows epoch %d, with the limit %d", shown.Epoch, last.GetEpoch(), s.savedEpochLimit)
	default:
		s.history.epochTerms[shown.Epoch] = c.term
	}
	if key := [2]uint64{uint64(shown.Epoch), uint64(shown.Revision)}; s.history.revisions[key] == nil || c == s.getCurrent() {
		s.history.revisions[key] = shown
	}
}

// checkHits: a coordinator shows each hit in one epoch, and publishes no stop without a cause, unless the node with the cause is overdue.
func (s *simulation) checkHits(c *simulatedCoordinator, shown *pb.Snapshot) {
	if c.observation.hitEpochs == nil {
		c.observation.hitEpochs = map[int64]ids.Epoch{}
	}
	for _, hit := range shown.Hits {
		if earlier := c.observation.hitEpochs[hit.TimeUnixNs]; earlier != 0 && earlier != shown.Epoch {
			s.failTest("hit %v appears in epochs %d and %d", hit, earlier, shown.Epoch)
		}
		c.observation.hitEpochs[hit.TimeUnixNs], s.history.hitEpochs[hit.TimeUnixNs] = shown.Epoch, shown.Epoch
		if hit.StepId != 0 {
			s.coverage["step"]++
		}
	}
	if len(shown.Hits) > 1 {
		s.coverage["several hits"]++
	}
	if shown.StepCancelled {
		s.coverage["cancelled step"]++
	}
	isRequesterOverdue := !shown.Complete && s.now.Sub(c.GetStopTime()) >= epoch.RequesterTimeout
	if len(shown.Hits) == 0 && shown.PausedBy == "" && !shown.StepCancelled && c.term == 1 && !isRequesterOverdue {
		s.failTest("epoch %d has no cause", shown.Epoch)
	}
}

// checkThreads: each thread appears once, a stopped one where it really is, and the cut is consistent.
func (s *simulation) checkThreads(c *simulatedCoordinator, shown *pb.Snapshot) {
	if len(shown.Threads) != 2*len(s.shards) {
		s.failTest("epoch %d lists %d threads", shown.Epoch, len(shown.Threads))
	}
	if !shown.Complete {
		s.coverage["partial stop"]++
	}
	if c != s.getCurrent() {
		// A successor may already have resumed these nodes.
		s.coverage["stop by deposed coordinator"]++
		return
	}
	if len(shown.CutViolations) > 0 {
		s.failTest("epoch %d breaks the cut: %v", shown.Epoch, shown.CutViolations)
	}
	for _, shard := range s.shards {
		pendingCount := uint64(0)
		for _, sender := range s.shards {
			pendingCount += sender.sent[shard.id]
		}
		if listed := shown.Threads[shard.id].PendingCount; shown.Complete && uint64(listed) != pendingCount {
			s.failTest("thread %d has %d pending messages, expected %d", shard.id+1, listed, pendingCount)
		}
		for _, thread := range shard.threads {
			listed := shown.Threads[thread.info.Id-1]
			if listed.State != stateStopped {
				continue
			}
			if frames := shown.Stacks[listed.Stack].Frames; shard.host == nil || !slices.Equal(frames, []uint32{0, thread.progress}) {
				s.failTest("thread %d is shown as stopped at %v, but is at line %d", thread.info.Id, frames, thread.progress)
			}
			s.history.promisedThreads[thread.info.Id] = true
		}
	}
}

// checkSilentNodes: no thread of a node that is out of contact is shown as stopped or merely unconfirmed.
func (s *simulation) checkSilentNodes(c *simulatedCoordinator, statuses []*pb.NodeStatus) {
	revision := c.GetRevision()
	if revision == nil || c.stopped {
		return
	}
	for _, thread := range revision.Snapshot.Threads {
		name := revision.Snapshot.Nodes[thread.Node].Name
		status := statuses[slices.IndexFunc(statuses, func(status *pb.NodeStatus) bool { return status.Record.Peer.Name == name })]
		if status.Health != pb.NodeHealth_NODE_HEALTH_ALIVE && thread.State < pb.ThreadState_THREAD_STATE_UNREACHABLE {
			s.failTest("thread %d is %v on the silent node %s", thread.Info.Id, thread.State, name)
		}
	}
}

// checkStopDuration: nothing hangs a stop. The longest wait is until a silent requester is declared dead.
func (s *simulation) checkStopDuration(c *simulatedCoordinator) {
	since := &c.observation.stoppingSince
	switch {
	case c.GetPhase() != epoch.PhaseStopping || c != s.getCurrent():
		*since = time.Time{}
	case since.IsZero():
		*since = s.now
	case s.now.Sub(*since) > 5*time.Second:
		s.failTest("the stop has been open since %v", *since)
	}
}

// checkBuildRuns: once the faults and hits have ended and the user resumes each stop, every thread runs.
func (s *simulation) checkBuildRuns() {
	if c := s.getCurrent(); c.GetPhase() != epoch.PhaseRunning || !c.AreBreakpointsApplied() {
		s.failTest("the coordinator ends in phase %d, with breakpoints applied: %t", c.GetPhase(), c.AreBreakpointsApplied())
	}
	for _, shard := range s.shards {
		if shard.host == nil || shard.host.participant.GetGate() != epoch.GateOpen {
			s.failTest("shard %d does not run at the end", shard.id)
		}
		if !shard.host.breakpoints.EqualVT(s.getCurrent().breakpoints) {
			s.failTest("%s ends with the breakpoints %v", shard.host.peer.Name, shard.host.breakpoints)
		}
	}
}
