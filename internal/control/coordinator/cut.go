package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
	"allstop/internal/stop/snapshot"
)

// A build that fails, is cancelled or has survived a crash keeps one last stop. Each node closes its gate and stores its own part, as a report with the recordings
// of its threads. The coordinator only lists the parts, and whoever opens the cut merges them (package dump).

const (
	// cutTimeout bounds the wait for the parts of live nodes.
	cutTimeout = 6 * time.Second
	// failureSummarySize leaves space for the names of a thread and of its node.
	failureSummarySize = 1 << 10
)

// requestMissingCutPart must follow the start of a connection to the member called name, because
// the request or the part may have been lost with the previous connection.
func (c *Coordinator) requestMissingCutPart(name ids.Node, m *member) {
	if c.pendingEnd != nil && c.needsCut() && m.cut == nil {
		c.sendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_TakeCut{TakeCut: true}}, name)
	}
}

// writeFailureCut stores the cut whose parts were requested at requestTime. It returns nil if that fails.
func (c *Coordinator) writeFailureCut(ctx context.Context, requestTime time.Time) *pb.ArtifactRef {
	ctx, cancel := context.WithDeadline(ctx, requestTime.Add(failedLogTimeout))
	defer cancel()
	c.waitForCutParts(ctx, cutTimeout-time.Since(requestTime))
	c.waitForClientCut(cutTimeout - time.Since(requestTime))
	nodes := newNodeIndex(c.pool.ListNodes())
	var cut *pb.FailureCut
	c.loop.RunEvent(func() { cut = c.describeCut(nodes) })
	ref, err := c.store.writeMessage(ctx, cut)
	if err != nil {
		slog.Warn("the cut of a failed build was not saved", "build", c.record.Id, "error", err)
	}
	return ref
}

// waitForCutParts meanwhile completes the moves of shards that have begun, since neither owner can report such a shard.
func (c *Coordinator) waitForCutParts(ctx context.Context, timeout time.Duration) {
	var activation sync.WaitGroup
	defer activation.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	activation.Go(func() { c.activateReadyShards(ctx) })
	nodes := newNodeIndex(c.pool.ListNodes())
	var isStuck map[ids.Node]bool
	c.loop.RunEvent(func() { isStuck = listStuckOwners(c.shards, nodes) })
	c.waitForOwners(timeout, func(record *pb.Shard, owner *member) bool {
		return owner.cut != nil || owner.partialCut != nil && isStuck[record.Current.Owner.Name]
	})
}

func (c *Coordinator) describeCut(nodes nodeIndex) *pb.FailureCut {
	cut := &pb.FailureCut{FormatVersion: snapshot.FailureCutVersion, Program: c.record.Program, FailedThreads: c.rankFailedThreads()}
	cut.FailureSummaries = c.summarizeFailures(cut.FailedThreads)
	for thread := range c.termination.failures.failed {
		if cut.FailureSummaries[uint32(thread)] == nil {
			cut.OmittedFailureCount++
		}
	}
	indexes := map[ids.Node]uint32{}
	for _, record := range c.listShardsForCut() {
		owner := record.Current.GetOwner()
		if _, isListed := indexes[owner.GetName()]; !isListed {
			indexes[owner.GetName()] = uint32(len(cut.Nodes))
			cut.Nodes = append(cut.Nodes, c.describeCutNode(owner, nodes))
		}
		shard := &pb.CutShard{Node: indexes[owner.GetName()], Generation: record.Current.GetGeneration()}
		if cut.Nodes[shard.Node].Dump == nil || shard.Generation > 1 {
			shard.Threads = c.threads.ListShardThreads(ids.Shard(record.Id))
		}
		cut.Shards = append(cut.Shards, shard)
	}
	if c.client != nil {
		cut.Nodes = append(cut.Nodes, c.client.describeCutNode())
	}
	return cut
}

func (c *Coordinator) describeCutNode(owner *pb.Peer, nodes nodeIndex) *pb.CutNode {
	node := &pb.SnapshotNode{Name: owner.GetName(), Labels: nodes.findStatus(owner).GetRecord().GetLabels(), State: pb.ThreadState_THREAD_STATE_UNCONFIRMED}
	switch m := c.members[owner.GetName()]; {
	case m != nil && m.cut.SizeVT() > 0:
		node.State = pb.ThreadState_THREAD_STATE_STOPPED
		return &pb.CutNode{Node: node, Dump: m.cut}
	case m != nil && m.partialCut.SizeVT() > 0:
		node.State = pb.ThreadState_THREAD_STATE_STOPPED
		return &pb.CutNode{Node: node, Dump: m.partialCut}
	case owner == nil:
		node.State = pb.ThreadState_THREAD_STATE_LOST
	case nodes.isSilent(owner):
		node.State = pb.ThreadState_THREAD_STATE_UNREACHABLE
	}
	return &pb.CutNode{Node: node}
}

// rankFailedThreads returns the threads that the first line of the build's error quotes, the innermost first, and then the other failed ones.
func (c *Coordinator) rankFailedThreads() (threads []uint32) {
	addThread := func(thread uint32) {
		if len(threads) < limits.CutFailureCount && !slices.Contains(threads, thread) {
			threads = append(threads, thread)
		}
	}
	for _, text := range slices.Backward(newFailureIndex(c.termination.failures.results).ListFailedThreads(c.pendingEnd.Error)) {
		if thread, err := strconv.ParseUint(text, 10, 32); err == nil {
			addThread(uint32(thread))
		}
	}
	if c.termination.mainResult.GetError() != "" {
		addThread(uint32(ids.MainThread))
	}
	for _, failure := range c.termination.failures.results {
		addThread(failure.Thread)
	}
	return threads
}

func (c *Coordinator) summarizeFailures(threads []uint32) map[uint32]*pb.ThreadRecording {
	summaries := make(map[uint32]*pb.ThreadRecording, len(threads))
	for _, failure := range append(slices.Clip(c.termination.failures.results), c.termination.mainResult) {
		if slices.Contains(threads, failure.GetThread()) {
			summaries[failure.Thread] = &pb.ThreadRecording{
				Info: c.threads.FindFailedThread(ids.Thread(failure.Thread)), Error: interpreter.ShortenText(failure.Error, failureSummarySize),
			}
		}
	}
	return summaries
}
