package shard

import (
	"fmt"
	"maps"
	"slices"

	"allstop/internal/pb"
)

// decodeState rebuilds a state from an event log. An empty snapshot is that of a new shard.
func decodeState(id uint32, snapshot []byte, entries [][]byte) (*state, error) {
	s := newState(id)
	if len(snapshot) > 0 {
		image := &pb.ShardImage{}
		if err := image.UnmarshalVT(snapshot); err != nil {
			return nil, fmt.Errorf("decode snapshot of shard %d: %w", id, err)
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
		if index == 0 && len(snapshot) == 0 {
			if err := checkFormatVersion(id, record.FormatVersion); err != nil {
				return nil, err
			}
		}
		s.applyRecord(record)
	}
	return s, nil
}

func checkFormatVersion(id, version uint32) error {
	if version != imageFormatVersion {
		return fmt.Errorf("shard %d has format version %d, expected %d", id, version, imageFormatVersion)
	}
	return nil
}

func (s *state) loadImage(image *pb.ShardImage) {
	for _, thread := range image.Threads {
		s.threads[thread.Info.Id] = thread
		s.countThreadLogs(thread, 1)
	}
	s.results, s.recipes = image.Results, image.Recipes
	s.countLog(s.results, 1)
	s.countLog(s.recipes, 1)
	s.resultThreads, s.resultOffsets, s.reportedResults = image.ResultThreads, image.ResultOffsets, image.ReportedResults
	for index, thread := range s.resultThreads {
		s.resultIndexes[thread] = uint32(index)
	}
	addToSet(s.ended, image.Ended)
	addToSet(s.watched, image.Watched)
	addToSet(s.collected, image.Collected)
	maps.Copy(s.forwards, image.Forwards)
	s.links, s.lines, s.lineCount = image.Links, image.Lines, image.LineCount
	for _, line := range s.lines {
		s.unsavedLogSize += GetLineSize(line.Text)
	}
	for _, link := range s.links {
		s.countEnvelopes(1, link.Outbox...)
	}
	for _, recipe := range image.RecipeOffsets {
		s.recipeOffsets[string(recipe.Digest)] = recipe.Offset
	}
	s.droppedMessageCount = image.DroppedMessageCount
}

// buildImage returns an image that shares memory with s. Equal states give equal images.
func (s *state) buildImage() *pb.ShardImage {
	image := &pb.ShardImage{
		FormatVersion:       imageFormatVersion,
		Results:             s.results,
		ResultThreads:       s.resultThreads,
		ResultOffsets:       s.resultOffsets,
		ReportedResults:     s.reportedResults,
		Recipes:             s.recipes,
		Ended:               slices.Sorted(maps.Keys(s.ended)),
		Watched:             slices.Sorted(maps.Keys(s.watched)),
		Collected:           slices.Sorted(maps.Keys(s.collected)),
		Forwards:            s.forwards,
		Links:               s.links,
		Lines:               s.lines,
		LineCount:           s.lineCount,
		DroppedMessageCount: s.droppedMessageCount,
	}
	for _, id := range slices.Sorted(maps.Keys(s.threads)) {
		image.Threads = append(image.Threads, s.threads[id])
	}
	for _, digest := range slices.Sorted(maps.Keys(s.recipeOffsets)) {
		image.RecipeOffsets = append(image.RecipeOffsets, &pb.RecipeOffset{Digest: []byte(digest), Offset: s.recipeOffsets[digest]})
	}
	return image
}

func addToSet(set map[uint32]bool, ids []uint32) {
	for _, id := range ids {
		set[id] = true
	}
}
