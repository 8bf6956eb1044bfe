package node

import (
	"log/slog"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
	"allstop/internal/store/eventlog"
	"allstop/internal/threads/shard"
)

// answerLastLinesRequest sends the unsaved log lines of a shard, from its state if this node has that, and otherwise from its backup.
// For a request with ListsThreads it sends the threads and the lines in its backup.
func (n *node) answerLastLinesRequest(session *membership.Session, frame *pb.ControllerFrame) {
	record := frame.GetLastLinesRequest().Shard
	id, answer := ids.Shard(record.Id), &pb.LastLines{Shard: record.Id}
	if frame.GetLastLinesRequest().ListsThreads {
		answer.Threads = &pb.ShardEvents{Shard: record.Id, Generation: record.Active.GetGeneration()}
	} else if b := n.findBuild(frame.Build); b != nil {
		b.runLocked(func() {
			if host := b.shards.findHost(id); host != nil && host.shard != nil && host.configuration.Generation >= record.Active.GetGeneration() {
				answer.Source, answer.Lines = pb.LastLinesSource_LAST_LINES_SOURCE_OWNER, host.shard.ListUnsavedLines()
			}
		})
	}
	backups := record.Active.GetBackups()
	index := slices.IndexFunc(backups, func(backup *pb.Peer) bool { return backup.Name == n.record.Peer.Name })
	if index >= 0 && answer.Source != pb.LastLinesSource_LAST_LINES_SOURCE_OWNER {
		image, entries, err := n.logs.ReadCopy(eventlog.ID{Build: frame.Build, Shard: record.Id, Generation: record.Active.Generation}, backups[index])
		if err == nil && answer.Threads != nil {
			answer.Lines, err = shard.DecodeThreadList(answer.Threads, image, entries)
		} else if err == nil {
			answer.Lines, err = shard.DecodeUnsavedLines(id, image, entries)
		}
		if err == nil {
			answer.Source = pb.LastLinesSource_LAST_LINES_SOURCE_BACKUP
		} else {
			slog.Warn("cannot read the last log lines of a shard", "build", frame.Build, "shard", id, "error", err)
		}
	}
	session.SendFrame(&pb.NodeFrame{Build: frame.Build, Term: frame.Term, Kind: &pb.NodeFrame_LastLines{LastLines: answer}})
}
