package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
	"allstop/internal/node/executor"
	"allstop/internal/node/gate"
	"allstop/internal/node/scheduler"
)

// This file is the owner's side of a handover, and succession.go the successor's. The owner goes through three phases:
//
//	finishing commands ◄──► parking threads ──► frozen
//
// It reports the shard in stops throughout. A frozen shard writes nothing to its event log, so nothing that the successor lacks
// is ever committed or released. Only a later record of the shard table ends that phase.

const (
	// frozenCommandTimeout is how long a stop may keep the commands frozen before a handover gives them up. Shorter stops cost no command.
	frozenCommandTimeout = 2 * time.Second
	// commandPollInterval and parkPollInterval separate the attempts to freeze a shard in the first two phases.
	commandPollInterval = 20 * time.Millisecond
	parkPollInterval    = time.Millisecond
	// stackCaptureTimeout bounds the delay that the native stacks of frozen commands add to a handover.
	stackCaptureTimeout = 3 * time.Second
	frozenChunkSize     = 1 << 20
)

// handover is the progress of a shard host that has a successor. The build's lock guards it. Its methods accept nil.
type handover struct {
	record *pb.Handover
	// successor is nil if the node's view of the pool lacks it.
	successor *pb.NodeRecord
	// commandClockNs is the last reading of the build's command clock, which has had it since commandClockTime.
	commandClockNs   int64
	commandClockTime time.Time
	// admitsCommands is set for an optional handover until the first moment at which the shard runs no command.
	admitsCommands bool
	isParking      bool
	// parkTime is when isParking last changed.
	parkTime time.Time
	frozen   *pb.FrozenShard
	// waiters have a command that is to run on the successor.
	waiters scheduler.WaitList
}

// holdsThreads reports whether the shard is closed whatever the gate does.
func (h *handover) holdsThreads() bool { return h != nil && h.isParking }

func (h *handover) isFrozen() bool { return h != nil && h.frozen != nil }

// defersCommand reports whether request is to start on the successor. One that is too large for it runs here, and delays the handover.
func (h *handover) defersCommand(request *pb.CommandRequest) bool {
	return h != nil && !h.admitsCommands && (h.successor == nil || executor.FitsNode(h.successor, request))
}

// isHeldByHandover reports whether the thread must stay at its safe point. A step that has begun before the freeze ends on this node.
func (t *thread) isHeldByHandover() bool {
	h := t.host.handover
	return h.isFrozen() || h.holdsThreads() && !t.build.gate.IsStepping(t.id)
}

// followHandover applies the shard table's record of the handover of host, which may be nil.
func (b *build) followHandover(host *shardHost, record *pb.Handover) {
	previous := host.handover
	if previous == nil && record == nil || previous != nil && previous.record.Log.Generation == record.GetLog().GetGeneration() {
		return
	}
	host.handover = nil
	if record != nil {
		host.handover = &handover{record: record, commandClockNs: b.commandClock.ReadNs(), commandClockTime: time.Now(), admitsCommands: record.IsOptional}
		for _, node := range b.node.agent.ListNodes() {
			if node.Record.Peer.EqualVT(record.Log.Owner) {
				host.handover.successor = node.Record
			}
		}
		host.withdrawJobs()
		b.balancer.scheduleStatus()
	}
	if previous != nil {
		previous.waiters.RetryTasks()
		b.applyHold(host)
	}
}

// endAdmissionIfIdle leaves the further commands of an optional handover to the successor, once no running command would delay them.
func (h *shardHost) endAdmissionIfIdle() {
	if h.handover == nil || !h.handover.admitsCommands {
		return
	}
	for _, t := range h.threads {
		if t.job.GetCommand() != nil {
			return
		}
	}
	h.handover.admitsCommands = false
	h.withdrawJobs()
}

func (h *shardHost) withdrawJobs() {
	for _, t := range h.threads {
		t.withdrawJob()
	}
}

// applyHold follows each change of holdsThreads.
func (b *build) applyHold(host *shardHost) {
	if host.isRunning {
		host.applyEffects(host.shard.SetOpen(host.isOpen()))
	}
	if !host.handover.holdsThreads() {
		host.setCommandsSuspended(false)
	}
	b.scheduler.RetryDeferredTasks()
}

// setCommandsSuspended reports whether no command of the shard has a running process.
func (h *shardHost) setCommandsSuspended(isSuspended bool) (areFrozen bool) {
	areFrozen = true
	for _, t := range h.threads {
		if command := t.job.GetCommand(); command != nil {
			areFrozen = command.SetSuspended(isSuspended) && areFrozen
		}
	}
	return areFrozen
}

// withdrawJob takes the thread's command out of the queue for CPU slots if the successor is to run it.
func (t *thread) withdrawJob() {
	if job := t.job; job != nil && job.GetCommand() == nil && t.task.GetStatus() == scheduler.InOperation && t.host.handover.defersCommand(job.Request) {
		t.isJobWithdrawn = true
		t.cancelOperation()
	}
}

// waitForAdmission passes the gate once this node may start job. Load balancing can move the thread meanwhile.
func (t *threadRun) waitForAdmission(job *executor.Job) error {
	h := t.host
	for h.endAdmissionIfIdle(); h.handover.defersCommand(job.Request); {
		if t.fitsEveryCandidate() {
			t.build.balancer.addThread(t.thread)
			t.build.balancer.scheduleStatus()
		}
		current := h.handover
		awaited := condition{isMet: func() bool { return h.handover != current }, waiters: &current.waiters, needsBuild: true}
		if err := t.waitUntil(pb.Activity_ACTIVITY_COMMAND, awaited); err != nil {
			return err
		}
	}
	return nil
}

// awaitsCommands reports whether a command of host is to end here before the shard freezes.
func (b *build) awaitsCommands(host *shardHost) bool {
	h, now := host.handover, time.Now()
	if readingNs := b.commandClock.ReadNs(); readingNs != h.commandClockNs {
		h.commandClockNs, h.commandClockTime = readingNs, now
	}
	if !h.record.AwaitsCommands || b.node.departure.hasGivenUpCommands.Load() {
		return false
	}
	if h.admitsCommands {
		return true
	}
	if !h.record.IsOptional && now.Sub(h.commandClockTime) >= frozenCommandTimeout {
		return host.hasCrashedCommand()
	}
	isSuccessorSmaller := !h.defersCommand(&pb.CommandRequest{Cpus: b.node.record.Slots, MemoryMib: b.node.record.MemoryMib})
	for _, t := range host.threads {
		// A thread that has returned for a large command must reach it.
		if t.job != nil && (t.job.GetCommand() != nil || !h.defersCommand(t.job.Request)) || isSuccessorSmaller && t.isAtLoggedPosition() {
			return true
		}
	}
	return false
}

// hasCrashedCommand reports whether a debugger has stopped at a crash in a command that has no result yet. Another run may not repeat it.
func (h *shardHost) hasCrashedCommand() bool {
	for _, t := range h.threads {
		if t.job != nil && t.job.IsCrashShown {
			return true
		}
	}
	return false
}

// tryFreeze makes one attempt to freeze host.
func (b *build) tryFreeze(host *shardHost) {
	h := host.handover
	if h.isFrozen() {
		return
	}
	host.endAdmissionIfIdle()
	if isParking := host.isActive && !b.awaitsCommands(host); isParking != h.isParking {
		h.isParking, h.parkTime = isParking, time.Now()
		b.applyHold(host)
	}
	// A step or a hit of which the coordinator has yet to hear would be lost with the node's membership.
	if !h.isParking || b.gate.GetPhase() == gate.Stepping || b.participant.HasHitsOutsideStop() {
		return
	}
	// A frozen shard cannot log a crash, so its commands must not run on. One that waits for a broken disk never freezes.
	if b.commands.GetBreakpoints().StopsAtFailures() && !host.setCommandsSuspended(true) && time.Since(h.parkTime) < frozenCommandTimeout {
		return
	}
	for _, t := range host.threads {
		if t.task.GetStatus() == scheduler.Active && !t.bypassesGate() {
			return
		}
	}
	frozen := &pb.FrozenShard{Commands: map[uint32]*pb.RecordedCommand{}}
	for _, t := range host.threads {
		// A replay that is still under way must end at the position in the image.
		b.replays.setAwaited(t, false)
		t.recordPosition()
		if command := t.recordCommand(); command != nil {
			frozen.Commands[uint32(t.id)] = command
		}
	}
	host.applyEffects(host.shard.FlushSpans(host.trace.TakeAllSpans()))
	host.writer.FlushEntries()
	frozen.Image, h.frozen = host.shard.EncodeImage(), frozen
}

// handoverServer implements pb.HandoverServiceServer.
type handoverServer struct {
	pb.UnimplementedHandoverServiceServer
	node *node
}

func (s handoverServer) FreezeShard(request *pb.FreezeShardRequest, stream grpc.ServerStreamingServer[pb.FrozenShardChunk]) error {
	ctx := stream.Context()
	caller, err := transport.RequireRole(ctx, identity.RoleNode)
	if err != nil {
		return err
	}
	frozen, threads, err := s.node.findBuild(request.Build).waitForFreeze(ctx, request, ids.Node(caller.Name))
	if err != nil {
		return err
	}
	captureCtx, cancel := context.WithTimeout(ctx, stackCaptureTimeout)
	defer cancel()
	encoded, err := proto.Marshal(&pb.FrozenShard{
		Image: frozen.Image, Commands: frozen.Commands,
		NativeCommands: s.node.shared.Debugger.InspectThreads(captureCtx, request.Build, threads, pb.NativeDetail_NATIVE_DETAIL_SOURCES),
	})
	if err != nil {
		return fmt.Errorf("encode shard %d of build b-%d: %w", request.Shard, request.Build, err)
	}
	for data := range slices.Chunk(encoded, frozenChunkSize) {
		if err := stream.Send(&pb.FrozenShardChunk{Data: data}); err != nil {
			return err
		}
	}
	return nil
}

// waitForFreeze also returns the shard's threads if the commands are frozen. It is called without the lock, and b may be nil.
func (b *build) waitForFreeze(ctx context.Context, request *pb.FreezeShardRequest, caller ids.Node) (frozen *pb.FrozenShard, threads []uint32, err error) {
	for b != nil {
		var interval time.Duration
		b.runLocked(func() {
			host := b.shards.findRunningHost(ids.Shard(request.Shard))
			if host == nil || host.handover == nil || host.handover.record.Log.Generation != request.Generation || host.handover.record.Log.Owner.Name != caller {
				return
			}
			b.tryFreeze(host)
			if frozen, interval = host.handover.frozen, commandPollInterval; host.handover.isParking {
				interval = parkPollInterval
			}
			if frozen != nil && b.gate.IsFrozen() {
				for id := range host.threads {
					threads = append(threads, uint32(id))
				}
			}
		})
		if frozen != nil {
			return frozen, threads, nil
		}
		if interval == 0 || !wakeup.SleepFor(ctx, interval) {
			break
		}
	}
	return nil, nil, status.Errorf(codes.FailedPrecondition, "%s is not the successor of shard %d of build b-%d on this node in generation %d", caller, request.Shard, request.Build, request.Generation)
}
