package node

import (
	"context"
	"fmt"
	"math"
	"slices"

	"allstop/internal/ids"
	"allstop/internal/node/executor"
	"allstop/internal/node/gate"
	"allstop/internal/pb"
	"allstop/internal/shard"
	"allstop/internal/trace"
)

// runCommand executes run_command. It returns nil if the thread is interrupted.
func (t *threadRun) runCommand(request *pb.CommandRequest) *pb.Outcome {
	b := t.build
	if !t.passGate(pb.Activity_ACTIVITY_CODE) {
		return nil
	}
	if !executor.FitsNode(b.node.record, request) {
		return t.moveToLargerNode(request)
	}
	t.recordWakeup()
	t.commandRunCount = math.MaxUint64
	span := b.link.trace.StartSpan(pb.SpanKind_SPAN_KIND_COMMAND_WAIT, t.image.Info.Id, "wait for inputs and CPU slots")
	job := &executor.Job{Request: request, Producer: t.getProducer(), HasMoved: t.image.Info.Shard != uint32(t.host.id)}
	if t.image.Trapped {
		job.ForceReason = "its thread stopped at a breakpoint"
	}
	job.HandleStart = func() {
		b.runLocked(func() {
			t.noteCommandStart()
			b.link.trace.EndSpan(span, "")
			span = b.link.trace.StartSpan(pb.SpanKind_SPAN_KIND_COMMAND, t.image.Info.Id, trace.DescribeCommand(request.Argv))
		})
	}
	job.HandleExit = func(result *pb.CommandResult) {
		b.runLocked(func() { b.link.trace.EndSpan(span, fmt.Sprint("exit code ", result.ExitCode)) })
	}
	b.executor.EnqueueJob(job, !t.hasRunCommand)
	t.job, t.hasRunCommand = job, true
	if t.fitsEveryCandidate(request) {
		b.balancer.addThread(t.thread)
	}
	outcome := t.runOperation(pb.Activity_ACTIVITY_COMMAND, func(ctx context.Context) *pb.Outcome {
		result, err := b.executor.RunJob(ctx, job)
		if err != nil {
			t.noteLoss(err)
			return &pb.Outcome{Error: err.Error()}
		}
		return &pb.Outcome{Command: result}
	})
	if t.job = nil; job.NeedsRelease() {
		t.failedJob = job
	}
	t.recordCommandEnd(span, request, outcome.GetCommand())
	return outcome
}

// noteCommandStart hides a start behind a closed gate until the gate has opened, because a report must stay true until then.
func (t *thread) noteCommandStart() {
	if t.commandRunCount = t.build.participant.GetRunCount(); t.build.gate.GetPhase() == gate.Closed {
		t.commandRunCount++
	}
}

func (t *thread) waitsForSlot() bool {
	return t.job != nil && t.build.participant.GetRunCount() < t.commandRunCount
}

// StartTimeout implements executor.Host.
func (b *build) StartTimeout(delayNs int64, expire func()) (stop func() bool) {
	b.Lock()
	defer b.Unlock()
	timeout := b.clock.SetAlarm(delayNs, expire)
	return func() bool {
		b.Lock()
		defer b.Unlock()
		defer b.clock.CancelAlarm(timeout)
		return timeout.HasFired()
	}
}

// FindShardOwner implements executor.Host.
func (b *build) FindShardOwner(id ids.Shard) (owner *pb.Peer) {
	b.runLocked(func() { owner = b.shards.getOwner(id) })
	return owner
}

// HandleSlotChange implements executor.Host.
func (b *build) HandleSlotChange() { b.runLocked(b.balancer.scheduleStatus) }

// listCandidateNodes returns the registered nodes that have the labels of t.
func (t *threadRun) listCandidateNodes() (nodes []*pb.NodeRecord) {
	for _, status := range t.build.node.agent.ListNodes() {
		if shard.MatchNode(status.Record, t.getSelector()) {
			nodes = append(nodes, status.Record)
		}
	}
	return nodes
}

func (t *threadRun) getSelector() map[string]string {
	return t.build.shards.table[t.host.id].GetSelector()
}

// fitsEveryCandidate reports whether t can run request wherever load balancing moves it.
func (t *threadRun) fitsEveryCandidate(request *pb.CommandRequest) bool {
	return request.Cpus == 1 && request.MemoryMib == 0 ||
		!slices.ContainsFunc(t.listCandidateNodes(), func(node *pb.NodeRecord) bool { return !executor.FitsNode(node, request) })
}

// moveToLargerNode handles a command that is too large for this node. It returns nil if t is interrupted, as it is by the move.
func (t *threadRun) moveToLargerNode(request *pb.CommandRequest) *pb.Outcome {
	self := t.build.node.record
	problem := fmt.Sprintf("cpus is %d, but node %s has %d CPU slots", request.Cpus, self.Peer.Name, self.Slots)
	if request.Cpus <= self.Slots {
		problem = fmt.Sprintf("memory_mib is %d, but node %s has %d MiB", request.MemoryMib, self.Peer.Name, self.MemoryMib)
	}
	candidates := t.listCandidateNodes()
	index := slices.IndexFunc(candidates, func(node *pb.NodeRecord) bool { return executor.FitsNode(node, request) })
	if index < 0 {
		return &pb.Outcome{Error: problem + ", and no other node with the thread's labels is large enough"}
	}
	if t.isPinned || !t.host.shard.CanMoveAfterLogSave(t.image) {
		return &pb.Outcome{Error: fmt.Sprintf("%s; %s is large enough, but the thread cannot move there, because it is main, has "+
			"exchanged messages, has called get_node or has moved before; run the command in a new thread", problem, candidates[index].Peer.Name)}
	}
	target, refusal, hasAnswer := t.takePlacement(shard.RequireResources(t.getSelector(), request))
	if !hasAnswer {
		return nil
	}
	if reason := refusal + target.err; reason != "" {
		return &pb.Outcome{Error: problem + "; " + reason}
	}
	if t.waitForSavedLines(pb.Activity_ACTIVITY_COMMAND, true, func() bool { return t.host.shard.CanMove(t.image) }) {
		t.move = &pb.MoveOrder{FromShard: uint32(t.host.id), ToShard: uint32(target.shard)}
		// This aborts the interpreter, as for any interruption.
		t.passGate(pb.Activity_ACTIVITY_COMMAND)
	}
	return nil
}
