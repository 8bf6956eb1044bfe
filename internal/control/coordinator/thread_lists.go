package coordinator

import (
	"maps"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
	"allstop/internal/store/eventlog"
)

// A successor learns the threads of a shard from its owner. If a stop needs them before the owner has answered, it asks the
// backups of the shard's event log. Any read quorum of them has every record on which anything outside the shard depends.

// threadListRequest identifies one backup of one event log.
type threadListRequest struct {
	shard, generation uint32
	backup            ids.Node
}

// getCommitCount returns how many backups of log must list a record for it to be committed. Each backup of an active copy has only committed ones.
func getCommitCount(log *pb.LogConfiguration) int {
	if log.IsCopy {
		return 1
	}
	return eventlog.GetWriteQuorum(len(log.Backups), false)
}

// requestThreadLists asks each backup once for the threads that the open epoch lacks.
func (c *Coordinator) requestThreadLists() {
	if !c.debug.HasUnlistedShards() || !c.debug.IsInEpoch() || c.debug.GetPhase() == epoch.PhaseProbing {
		return
	}
	for _, record := range c.shards {
		for _, backup := range record.Active.GetBackups() {
			key := threadListRequest{record.Id, record.Active.Generation, backup.Name}
			if _, isRequested := c.threadListRequests[key]; !isRequested && c.debug.NeedsBackupListing(ids.Shard(record.Id)) {
				c.threadListRequests[key] = false
				request := &pb.LastLinesRequest{Shard: record, ListsThreads: true}
				c.sendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_LastLinesRequest{LastLinesRequest: request}}, backup.Name)
			}
		}
	}
}

// resetThreadListRequests has the unanswered requests to node repeated. It must follow the start of a session with node.
func (c *Coordinator) resetThreadListRequests(node ids.Node) {
	maps.DeleteFunc(c.threadListRequests, func(key threadListRequest, isAnswered bool) bool { return key.backup == node && !isAnswered })
}

func (c *Coordinator) applyThreadList(node ids.Node, answer *pb.LastLines) {
	if answer.Source != pb.LastLinesSource_LAST_LINES_SOURCE_BACKUP || !c.debug.LacksThreadList(ids.Shard(answer.Shard)) {
		return
	}
	active, request := c.shards[answer.Shard].Active, threadListRequest{answer.Shard, answer.Threads.Generation, node}
	if request.generation != active.Generation || c.threadListRequests[request] {
		return
	}
	c.threadListRequests[request] = true
	c.backupListings.ApplyListing(c.threads, answer.Threads, getCommitCount(active))
	hasAllLines := c.admitBackupLines(request, answer.Lines)
	c.debug.HandleBackupListing(ids.Shard(answer.Shard), hasReadQuorum(active, func(backup *pb.Peer) bool {
		return !c.threadListRequests[threadListRequest{answer.Shard, active.Generation, backup.Name}]
	}), hasAllLines, time.Now())
}

// admitBackupLines adds the lines that a write quorum of the backups has sent, which are committed and which the predecessor's
// stop may have shown. It reports whether no backup has sent further ones, which only a recovery can decide on.
func (c *Coordinator) admitBackupLines(request threadListRequest, lines []*pb.LogLine) bool {
	if c.backupLines == nil {
		c.backupLines = map[threadListRequest][]*pb.LogLine{}
	}
	c.backupLines[request] = lines
	active := c.shards[request.shard].Active
	var lastSequences []uint64
	for _, backup := range active.Backups {
		lastSequence := uint64(0)
		if sent := c.backupLines[threadListRequest{request.shard, request.generation, backup.Name}]; len(sent) > 0 {
			lastSequence = sent[len(sent)-1].Sequence
		}
		lastSequences = append(lastSequences, lastSequence)
	}
	slices.Sort(lastSequences)
	committedSequence := lastSequences[len(lastSequences)-getCommitCount(active)]
	// A line reaches its quorum with this answer, which therefore has it.
	if committed := slices.DeleteFunc(slices.Clone(lines), func(line *pb.LogLine) bool { return line.Sequence > committedSequence }); len(committed) > 0 {
		c.appendLines(c.debug.AdmitLines(c.log.receiveLines(committed)))
	}
	return slices.Max(lastSequences) <= c.log.receivedCounts[request.shard]
}
