package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/node/executor"
	"allstop/internal/node/gate"
	"allstop/internal/threads/shard"
	"allstop/internal/threads/trace"
)

// runJob runs request once, or finds it in the cache. forceReason is that of executor.Job.
func (t *threadRun) runJob(request *pb.CommandRequest, forceReason string) (result *pb.CommandResult, err error) {
	b := t.build
	if err := t.passGate(pb.Activity_ACTIVITY_CODE); err != nil {
		return nil, err
	}
	if err := t.checkCrashCount(); err != nil {
		return nil, err
	}
	if !executor.FitsNode(b.node.record, request) {
		return nil, t.moveToLargerNode(request)
	}
	if err := t.moveToInputs(request); err != nil {
		return nil, err
	}
	t.recordWakeup()
	t.commandRunCount = math.MaxUint64
	span := t.host.trace.StartSpan(pb.SpanKind_SPAN_KIND_COMMAND_WAIT, t.image.Info.Id, "wait for inputs and CPU slots")
	job := &executor.Job{Request: request, Producer: t.getProducer(), HasMoved: t.image.Info.Shard != uint32(t.host.id), ForceReason: forceReason}
	t.bypassCacheForBreakpoints(job)
	t.passShownCrashes(job)
	job.HandleStart = func() {
		b.runLocked(func() {
			t.recordCommandStart()
			t.host.trace.EndSpan(span, "")
			span = t.host.trace.StartSpan(pb.SpanKind_SPAN_KIND_COMMAND, t.image.Info.Id, trace.DescribeCommand(request.Argv))
		})
	}
	job.HandleExit = func(result *pb.CommandResult) { t.host.recordCommandExit(span, result) }
	t.job, t.client.failedCommand = job, nil
	if err := t.waitForAdmission(job); err != nil {
		t.job = nil
		t.recordCommandEnd(span, nil)
		return nil, err
	}
	b.executor.EnqueueJob(job, !t.hasRunCommand)
	if job.HasMoved && !t.hasRunCommand {
		b.balancer.handleArrival()
	}
	t.hasRunCommand = true
	if t.fitsEveryCandidate() {
		b.balancer.addThread(t.thread)
	}
	err = t.runOperation(pb.Activity_ACTIVITY_COMMAND, func(ctx context.Context) (err error) {
		if result, err = b.executor.RunJob(ctx, job); err == nil && job.HasFailed(result) {
			b.waitForEviction(ctx)
		}
		if err == nil {
			err = b.backUpOutputs(ctx, result)
		}
		return err
	})
	if err != nil {
		result = nil
	}
	if t.job = nil; job.NeedsRelease() {
		t.failedJob, t.failedJobStepCount = job, t.interpreter.GetStepCount()
	}
	t.recordJobEnd(job, result)
	t.recordCommandEnd(span, result)
	wasWithdrawn := t.isJobWithdrawn
	if t.isJobWithdrawn = false; wasWithdrawn && errors.Is(err, context.Canceled) {
		return t.runJob(request, forceReason)
	}
	return result, err
}

// recordCommandStart sets commandRunCount. If the gate is closed, reports show the start
// only after it has opened, because a report must stay true until then.
func (t *thread) recordCommandStart() {
	if t.commandRunCount = t.build.participant.GetRunCount(); t.build.gate.GetPhase() == gate.Closed {
		t.commandRunCount++
	}
}

func (t *thread) waitsForSlot() bool {
	return t.job != nil && t.build.participant.GetRunCount() < t.commandRunCount
}

// StartTimeout implements executor.Host. The timeout expires once the command has run for delayNs, and the build clock has advanced as far.
func (b *build) StartTimeout(delayNs int64, expire func()) (stop func() bool) {
	b.Lock()
	defer b.Unlock()
	pendingCount := 2
	countAlarm := func() {
		if pendingCount--; pendingCount == 0 {
			expire()
		}
	}
	commandAlarm, buildAlarm := b.commandClock.SetAlarm(delayNs, countAlarm), b.clock.SetAlarm(delayNs, countAlarm)
	return func() bool {
		b.Lock()
		defer b.Unlock()
		b.commandClock.CancelAlarm(commandAlarm)
		b.clock.CancelAlarm(buildAlarm)
		return pendingCount == 0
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

// getLargestRequest returns a request that fits only the nodes on which all commands of the run so far fit.
func (t *threadRun) getLargestRequest() *pb.CommandRequest {
	return &pb.CommandRequest{Cpus: t.maxCPUCount, MemoryMib: t.maxMemoryMiB}
}

// fitsEveryCandidate reports whether t can run its commands so far wherever load balancing moves it.
func (t *threadRun) fitsEveryCandidate() bool {
	request := t.getLargestRequest()
	return request.Cpus == 1 && request.MemoryMib == 0 ||
		!slices.ContainsFunc(t.listCandidateNodes(), func(node *pb.NodeRecord) bool { return !executor.FitsNode(node, request) })
}

// roundUpRequest returns the largest request that fits the same of nodes as request, which must fit one. Each distinct
// selector gets shards of its own, so their number must depend on the sizes of the nodes, and not on those of the commands.
func roundUpRequest(request *pb.CommandRequest, nodes []*pb.NodeRecord) *pb.CommandRequest {
	rounded := &pb.CommandRequest{Cpus: math.MaxUint32, MemoryMib: math.MaxUint32}
	for _, node := range nodes {
		if executor.FitsNode(node, request) {
			rounded.Cpus, rounded.MemoryMib = min(rounded.Cpus, node.Slots), min(rounded.MemoryMib, node.MemoryMib)
		}
	}
	if request.MemoryMib == 0 {
		rounded.MemoryMib = 0
	}
	return rounded
}

// moveToLargerNode handles a command that is too large for this node. It returns errInterrupted if t moves, and otherwise why it cannot.
func (t *threadRun) moveToLargerNode(request *pb.CommandRequest) error {
	self := t.build.node.record
	problem := fmt.Sprintf("cpus is %d, but node %s has %d CPU slots", request.Cpus, self.Peer.Name, self.Slots)
	if request.Cpus <= self.Slots {
		problem = fmt.Sprintf("memory_mib is %d, but node %s has %d MiB", request.MemoryMib, self.Peer.Name, self.MemoryMib)
	}
	candidates := t.listCandidateNodes()
	index := slices.IndexFunc(candidates, func(node *pb.NodeRecord) bool { return executor.FitsNode(node, request) })
	if index < 0 {
		return fmt.Errorf("%s, and no other node with the thread's labels is large enough", problem)
	}
	if t.isPinned || !t.host.shard.CanMoveAfterLogSave(t.image) {
		if !t.build.admitOnHost(t.host, request) {
			return t.waitForRelocation(pb.Activity_ACTIVITY_COMMAND)
		}
		return fmt.Errorf("%s; %s is large enough, but the thread cannot move there, because it is main, has "+
			"exchanged messages, has called get_node or has moved before; run the command in a new thread", problem, candidates[index].Peer.Name)
	}
	if largest := t.getLargestRequest(); slices.ContainsFunc(candidates, func(node *pb.NodeRecord) bool { return executor.FitsNode(node, largest) }) {
		request = largest
	}
	target, err := t.takePlacement(shard.RequireResources(t.getSelector(), roundUpRequest(request, candidates)))
	if err != nil {
		return fmt.Errorf("%s; %w", problem, err)
	}
	if target.StartError != "" {
		return fmt.Errorf("%s; %s", problem, target.StartError)
	}
	canMove := func() bool { return t.host.shard.CanMove(t.image) }
	if err := t.waitUntil(pb.Activity_ACTIVITY_COMMAND, condition{isMet: canMove, waiters: &t.host.lineWaiters, needsBuild: true}); err != nil {
		return err
	}
	t.move = &pb.MoveOrder{FromShard: uint32(t.host.id), ToShard: target.Info.Shard}
	// This aborts the interpreter, as for any interruption.
	return t.passGate(pb.Activity_ACTIVITY_COMMAND)
}
