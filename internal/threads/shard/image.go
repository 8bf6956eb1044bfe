package shard

import (
	"fmt"
	"maps"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// decodeState rebuilds a state from an event log. An empty image is that of a new shard.
func decodeState(id ids.Shard, encodedImage []byte, entries [][]byte) (*state, error) {
	s := newState(id)
	if len(encodedImage) > 0 {
		image := &pb.ShardImage{}
		if err := image.UnmarshalVT(encodedImage); err != nil {
			return nil, fmt.Errorf("decode image of shard %d: %w", id, err)
		}
		if err := checkFormatVersion(id, image.FormatVersion); err != nil {
			return nil, err
		}
		s.loadImage(image)
	}
	for index, entry := range entries {
		record := &pb.Record{}
		if err := record.UnmarshalVT(entry); err != nil {
			return nil, fmt.Errorf("decode record %d of shard %d: %w", index+1, id, err)
		}
		if index == 0 && len(encodedImage) == 0 {
			if err := checkFormatVersion(id, record.FormatVersion); err != nil {
				return nil, err
			}
		}
		s.applyRecord(record)
	}
	return s, nil
}

func checkFormatVersion(id ids.Shard, version uint32) error {
	if version != imageFormatVersion {
		return fmt.Errorf("shard %d has format version %d, expected %d", id, version, imageFormatVersion)
	}
	return nil
}

func (s *state) loadImage(image *pb.ShardImage) {
	for _, thread := range image.Threads {
		s.threads[GetThreadID(thread)] = thread
		s.countThreadLogs(thread, 1)
	}
	s.results, s.lineage = image.Results, image.Lineage
	s.countLog(s.results, 1)
	s.countLog(s.lineage, 1)
	s.resultThreads, s.resultOffsets, s.resultEndClocks = image.ResultThreads, image.ResultOffsets, image.ResultEndClocksNs
	for _, result := range image.ReportedResults {
		s.addReportedResult(result)
	}
	s.archive = image.Archive
	s.countLog(s.archive.Log, 1)
	for index, thread := range s.resultThreads {
		s.resultIndexes[ids.Thread(thread)] = uint32(index)
	}
	s.ended = image.Ended
	addToSet(s.watched, image.Watched)
	addToSet(s.unansweredWatches, image.UnansweredWatches)
	for _, moved := range image.ForwardedWatches {
		s.forwardedWatches[ids.Thread(moved.Id)] = append(s.forwardedWatches[ids.Thread(moved.Id)], ids.Shard(moved.Shard))
	}
	addToSet(s.collected, image.Collected)
	for thread, toShard := range image.Forwards {
		s.forwards[ids.Thread(thread)] = ids.Shard(toShard)
	}
	s.links, s.lines, s.lineCount = image.Links, image.Lines, image.LineCount
	for _, line := range s.lines {
		s.unsavedLogSize += GetStoredLineSize(line)
	}
	for _, link := range s.links {
		s.countEnvelopes(1, link.Outbox...)
	}
	for _, entry := range image.LineageOffsets {
		s.lineageOffsets[string(entry.Digest)] = entry.Offset
	}
	s.addPublications(image.PublishedKeys)
	s.spans, s.spanCount = image.Spans, image.SpanCount
	s.droppedMessageCount = image.DroppedMessageCount
	maps.Copy(s.passCounts, image.PassCounts)
	maps.Copy(s.answeredPassCounts, image.AnsweredPassCounts)
	maps.Copy(s.satisfiedPassCounts, image.SatisfiedPassCounts)
}

// buildImage returns an image that shares memory with s. Equal states give equal images.
func (s *state) buildImage() *pb.ShardImage {
	image := &pb.ShardImage{
		FormatVersion:       imageFormatVersion,
		Results:             s.results,
		ResultThreads:       s.resultThreads,
		ResultOffsets:       s.resultOffsets,
		ResultEndClocksNs:   s.resultEndClocks,
		ReportedResults:     s.reportedResults,
		Lineage:             s.lineage,
		Archive:             s.archive,
		PublishedKeys:       slices.Sorted(maps.Keys(s.publishedKeys)),
		Ended:               s.ended,
		Watched:             encodeSet(s.watched),
		UnansweredWatches:   encodeSet(s.unansweredWatches),
		ForwardedWatches:    s.encodeForwardedWatches(),
		Collected:           encodeSet(s.collected),
		Forwards:            make(map[uint32]uint32, len(s.forwards)),
		Links:               s.links,
		Lines:               s.lines,
		LineCount:           s.lineCount,
		Spans:               s.spans,
		SpanCount:           s.spanCount,
		DroppedMessageCount: s.droppedMessageCount,
		PassCounts:          s.passCounts,
		AnsweredPassCounts:  s.answeredPassCounts,
		SatisfiedPassCounts: s.satisfiedPassCounts,
	}
	for thread, toShard := range s.forwards {
		image.Forwards[uint32(thread)] = uint32(toShard)
	}
	for _, id := range slices.Sorted(maps.Keys(s.threads)) {
		image.Threads = append(image.Threads, s.threads[id])
	}
	for _, digest := range slices.Sorted(maps.Keys(s.lineageOffsets)) {
		image.LineageOffsets = append(image.LineageOffsets, &pb.LineageOffset{Digest: []byte(digest), Offset: s.lineageOffsets[digest]})
	}
	return image
}

func addToSet(set map[ids.Thread]bool, encoded []uint32) {
	for _, id := range encoded {
		set[ids.Thread(id)] = true
	}
}

// encodeSet returns the members of set in ascending order.
func encodeSet(set map[ids.Thread]bool) (encoded []uint32) {
	for id := range set {
		encoded = append(encoded, uint32(id))
	}
	slices.Sort(encoded)
	return encoded
}
