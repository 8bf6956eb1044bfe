package dump

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"golang.org/x/sync/errgroup"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/debug/replay"
	"allstop/internal/stop/snapshot"
)

// OpenFailureCut reads the cut of a failed build, and merges it as a coordinator merges a stop. The threads that had failed
// are listed too, each as it was at its failure.
func OpenFailureCut(ctx context.Context, status *pb.BuildStatus, ref *pb.ArtifactRef, readArtifact replay.ArtifactReader) (*Dump, error) {
	encoded, err := readArtifact(ctx, ref)
	if err != nil {
		return nil, err
	}
	cut := &pb.FailureCut{}
	if err := cut.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	if cut.FormatVersion != snapshot.FailureCutVersion {
		return nil, fmt.Errorf("it has format version %d, expected %d", cut.FormatVersion, snapshot.FailureCutVersion)
	}
	parts, err := FetchAll(ctx, cut.Nodes, func(ctx context.Context, node *pb.CutNode) (*pb.NodeDump, error) {
		if node.Dump == nil {
			return nil, nil
		}
		return DecodeNodeDump(ctx, node.Dump, readArtifact)
	})
	if err != nil {
		return nil, err
	}
	content := &pb.Dump{Status: status, Program: cut.Program}
	AddNodeDumps(content, parts)
	if err := mergeReports(content, cut, parts); err != nil {
		return nil, err
	}
	opened := New(content, readArtifact)
	failed, err := FetchAll(ctx, cut.FailedThreads, func(ctx context.Context, thread uint32) (*pb.ThreadRecording, error) {
		recording, err := opened.FindRecording(ctx, thread)
		if errors.Is(err, ErrNoRecording) {
			return nil, nil
		}
		return recording, err
	})
	failed = slices.DeleteFunc(failed, func(recording *pb.ThreadRecording) bool { return recording.GetError() == "" })
	content.Snapshot.OmittedFailureCount = cut.OmittedFailureCount
	for _, part := range parts {
		content.Snapshot.OmittedFailureCount += part.GetOmittedCrashCount()
		for _, crashed := range part.GetCrashedThreads() {
			if !slices.Contains(cut.FailedThreads, crashed.Info.GetId()) {
				failed, content.Threads = append(failed, crashed), append(content.Threads, crashed)
			}
		}
	}
	addFailedThreads(content, failed)
	for _, thread := range cut.FailedThreads {
		addUnreachableThread(content.Snapshot, thread, cut.FailureSummaries[thread])
	}
	return opened, err
}

// FetchAll calls fetch for each key, several at a time, and returns the results in the order of keys.
func FetchAll[Key, Result any](ctx context.Context, keys []Key, fetch func(context.Context, Key) (Result, error)) ([]Result, error) {
	results := make([]Result, len(keys))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fetchConcurrency)
	for index, key := range keys {
		group.Go(func() (err error) {
			results[index], err = fetch(ctx, key)
			return err
		})
	}
	return results, group.Wait()
}

// mergeReports fills in the snapshot and the messages of content.
func mergeReports(content *pb.Dump, cut *pb.FailureCut, parts []*pb.NodeDump) error {
	reports, readers := make([]*snapshot.Report, len(parts)), map[uint32]snapshot.PageReader{}
	for index, part := range parts {
		if part.GetReport() != nil {
			reports[index] = snapshot.PrepareReport(part.Report)
			readers[uint32(index)] = func() (page []*pb.PendingMessage, _ error) {
				page, part.Messages = part.Messages, nil
				return page, nil
			}
		}
	}
	shards := make([]snapshot.Shard, len(cut.Shards))
	for id, shard := range cut.Shards {
		shards[id] = snapshot.Shard{Node: shard.Node, State: cut.Nodes[shard.Node].Node.State, KnownThreads: shard.Threads, IsUnplaced: shard.Generation == 0}
		if reports[shard.Node] == nil {
			continue
		}
		if report := reports[shard.Node].FindShard(ids.Shard(id)); report != nil && report.Generation == shard.Generation {
			shards[id].Report = report
		} else if shard.Generation > 1 {
			shards[id].State = pb.ThreadState_THREAD_STATE_LOST
		}
	}
	revision := snapshot.NewRevision(shards, nil)
	if index := slices.IndexFunc(cut.Nodes, func(node *pb.CutNode) bool { return node.Node.GetName() == ids.ClientNode }); index >= 0 {
		revision.SetClient(uint32(index), cut.Nodes[index].Node.State, reports[index])
	}
	content.Snapshot = revision.ListThreads().Snapshot
	content.Snapshot.Build, content.Snapshot.Revision = content.Status.Build, 1
	for index, node := range cut.Nodes {
		content.Snapshot.Nodes = append(content.Snapshot.Nodes, node.Node)
		content.Snapshot.ClockNs = max(content.Snapshot.ClockNs, parts[index].GetReport().GetClockNs())
	}
	return revision.MergeMessages(readers, 0, func(message *pb.PendingMessage) error {
		content.Messages = append(content.Messages, message)
		return nil
	})
}

// failureHeaderPattern matches what the result of a failed thread has in front of the text of its hit.
// It captures the names of the thread and of its node.
var failureHeaderPattern = regexp.MustCompile(`(?s)^thread \d+ \((.*?)\) on (\S+) failed(?: in attempt \d+)?: `)

// addFailedThreads lists the threads of recordings as if each had stopped at its failure, and focuses on the first.
func addFailedThreads(content *pb.Dump, recordings []*pb.ThreadRecording) {
	merged := content.Snapshot
	for _, recording := range slices.Backward(recordings) {
		id := recording.Info.Id
		thread := snapshot.PlaceRecordedThread(merged, recording, recording.Point.GetFrames())
		thread.Activity, thread.Hit, thread.PendingCount = pb.Activity_ACTIVITY_FAILED, true, uint32(len(recording.Mailbox))
		merged.Hits = append(merged.Hits, &pb.Hit{Thread: id, Reason: pb.HitReason_HIT_REASON_FAILURE, Text: failureHeaderPattern.ReplaceAllString(recording.Error, "")})
		merged.FocusThread = id
		content.Messages = append(content.Messages, recording.Mailbox...)
	}
	slices.SortFunc(merged.Hits, func(a, b *pb.Hit) int { return cmp.Compare(a.Thread, b.Thread) })
	slices.SortStableFunc(content.Messages, snapshot.CompareMessages)
}

// addUnreachableThread lists a failed thread unless merged has it already. summary may be nil.
func addUnreachableThread(merged *pb.Snapshot, id uint32, summary *pb.ThreadRecording) {
	names := failureHeaderPattern.FindStringSubmatch(summary.GetError())
	_, isListed := slices.BinarySearchFunc(merged.Threads, id, func(thread *pb.SnapshotThread, id uint32) int { return cmp.Compare(thread.Info.GetId(), id) })
	if isListed || names == nil {
		return
	}
	nodeCount, recording := len(merged.Nodes), &pb.ThreadRecording{Info: cmp.Or(summary.Info, &pb.ThreadInfo{Id: id, Name: names[1]}), Node: ids.Node(names[2])}
	thread := snapshot.PlaceRecordedThread(merged, recording, nil)
	thread.State, thread.Activity = pb.ThreadState_THREAD_STATE_UNREACHABLE, pb.Activity_ACTIVITY_UNSPECIFIED
	if merged.Complete = false; len(merged.Nodes) > nodeCount {
		merged.Nodes[nodeCount].State = thread.State
	}
}
