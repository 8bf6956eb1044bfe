package poolstate

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// FindBuild returns the record of a submitted build, or ErrNotFound with the reason.
func (s *State) FindBuild(build ids.Build) (*pb.BuildRecord, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.findBuild(build)
}

// ListBuilds returns all submitted builds that have not expired, by id.
func (s *State) ListBuilds() []*pb.BuildRecord {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return listValues(s.builds)
}

// ListUnendedBuilds returns the queued and running builds, by id.
func (s *State) ListUnendedBuilds() []*pb.BuildRecord {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return listValues(s.unended)
}

func (s *State) findBuild(build ids.Build) (*pb.BuildRecord, error) {
	switch {
	case s.builds[build] != nil:
		return s.builds[build], nil
	case slices.ContainsFunc(s.markers, func(marker *pb.HistoryMarker) bool {
		return marker.LastBuild < build && uint64(build) <= marker.LastSkippedId
	}):
		return nil, fmt.Errorf("build b-%d %w: the controllers skipped its id when they restarted", build, ErrNotFound)
	case s.isExpired(build):
		return nil, fmt.Errorf("build b-%d %w: its retention time has passed", build, ErrNotFound)
	default:
		return nil, fmt.Errorf("build b-%d %w", build, ErrNotFound)
	}
}

func (s *State) storeBuild(record *pb.BuildRecord) {
	s.builds[record.Id] = record
	if record.End == nil {
		s.unended[record.Id] = record
	} else {
		delete(s.unended, record.Id)
	}
}

// copyRecord returns a shallow copy. The caller must clone any list or map that it changes.
func copyRecord(record *pb.BuildRecord) *pb.BuildRecord {
	copied := &pb.BuildRecord{}
	record.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.ProtoReflect().Set(field, value)
		return true
	})
	return copied
}

func (s *State) submitBuild(submission *pb.BuildSubmission, timeUnixMs int64) (*pb.BuildRecord, error) {
	request := submission.Request
	key := uploadKey{submission.Owner, request.UploadId}
	build, isReserved := s.uploads[key]
	if record := s.builds[build]; record != nil {
		return record, nil
	}
	if !isReserved && request.Program.GetWorkspace() != nil {
		return nil, fmt.Errorf("%w: upload %q of the workspace is unknown or has expired; run the build again", ErrConflict, request.UploadId)
	}
	if err := s.checkQueueLimits(submission); err != nil {
		return nil, err
	}
	if err := s.checkTotalProgramSize(request, submission.MaxTotalProgramSize); err != nil {
		return nil, err
	}
	build, err := s.reserveBuild(key, timeUnixMs)
	if err != nil {
		return nil, err
	}
	s.maxRunningBuilds = submission.MaxRunningBuilds
	s.recordSubmission(submission)
	s.storeBuild(&pb.BuildRecord{
		Id:               build,
		Owner:            submission.Owner,
		Name:             FormatBuildName(request.Program),
		Program:          request.Program,
		Options:          request.Options,
		SharedWith:       mergeNames(request.Options.GetSharedWith()),
		SubmitTimeUnixMs: timeUnixMs,
		Coordinator:      s.chooseCoordinator(submission.Controllers),
		Term:             1,
		Queued:           true,
	})
	s.admitBuilds()
	return s.builds[build], nil
}

func (s *State) checkTotalProgramSize(request *pb.SubmitBuildRequest, limit uint64) error {
	if limit == 0 {
		return nil
	}
	size := proto.Size(request)
	for _, record := range s.unended {
		size += proto.Size(record.Program) + proto.Size(record.Options)
	}
	if uint64(size) > limit {
		return fmt.Errorf("%w: the programs of the queued and running builds would have %d bytes, and the limit is %d; wait for some to end", ErrLimit, size, limit)
	}
	return nil
}

// chooseCoordinator returns the first of controllers, which is not empty, with the fewest unended builds.
func (s *State) chooseCoordinator(controllers []string) string {
	buildCounts := map[string]int{}
	for _, record := range s.unended {
		buildCounts[record.Coordinator]++
	}
	return slices.MinFunc(controllers, func(first, second string) int { return cmp.Compare(buildCounts[first], buildCounts[second]) })
}

// copyUnendedBuild returns a copy of the build's record if it has not ended and has that term.
func (s *State) copyUnendedBuild(build ids.Build, term ids.Term) (*pb.BuildRecord, error) {
	record := s.unended[build]
	if record == nil {
		return nil, fmt.Errorf("%w %d: build b-%d has ended", ErrStaleTerm, term, build)
	}
	if record.Term != term {
		return nil, fmt.Errorf("%w %d: build b-%d has term %d", ErrStaleTerm, term, build, record.Term)
	}
	return copyRecord(record), nil
}

func (s *State) assignCoordinator(assignment *pb.CoordinatorAssignment) (*pb.BuildRecord, error) {
	record, err := s.copyUnendedBuild(assignment.Build, assignment.PreviousTerm)
	if err != nil {
		return nil, err
	}
	record.Coordinator = s.chooseCoordinator(assignment.Controllers)
	record.Term++
	s.storeBuild(record)
	return record, nil
}

func (s *State) updateBuild(update *pb.BuildUpdate, timeUnixMs int64) (*pb.BuildRecord, error) {
	record, err := s.copyUnendedBuild(update.Build, update.Term)
	if err != nil {
		return nil, err
	}
	addFencedOwners(record, update.Shards)
	if record.Shards, err = mergeShards(record.Shards, update.Shards); err != nil {
		return nil, err
	}
	record.ThreadIdLimit = max(record.ThreadIdLimit, update.ThreadIdLimit)
	record.EpochLimit = max(record.EpochLimit, update.EpochLimit)
	if record.LogSegments, err = appendSegment(record.LogSegments, update.LogSegmentIndex, update.LogSegment); err != nil {
		return nil, err
	}
	if record.TraceSegments, err = appendSegment(record.TraceSegments, update.TraceSegmentIndex, update.TraceSegment); err != nil {
		return nil, err
	}
	if update.LogSegment != nil {
		record.LogTail, record.LogSegmentLineSize = nil, update.LogSegmentLineSize
	}
	if update.LogTail != nil {
		record.LogTail = extendLogTail(record, update.LogTail)
	}
	if len(update.SavedLineCounts) > 0 {
		counts := map[uint32]uint64{}
		maps.Copy(counts, record.SavedLineCounts)
		maps.Copy(counts, update.SavedLineCounts)
		record.SavedLineCounts = counts
	}
	if update.DebugState != nil {
		record.DebugState = update.DebugState
	}
	record.Threads = mergeThreads(record.Threads, update)
	record.DecidedEnd = cmp.Or(update.DecidedEnd, record.DecidedEnd)
	record.ClientAbsence = cmp.Or(update.ClientAbsence, record.ClientAbsence)
	if update.End != nil {
		s.endBuild(record, update.End, timeUnixMs)
	} else {
		s.storeBuild(record)
	}
	return record, nil
}

// addFencedOwners records the nodes that lose one of changed without a handover, and so may still run its commands.
func addFencedOwners(record *pb.BuildRecord, changed []*pb.Shard) {
	for _, shard := range changed {
		if int(shard.Id) >= len(record.Shards) || shard.Current.GetOwner() != nil && !shard.Current.FollowsCrash {
			continue
		}
		name := record.Shards[shard.Id].Current.GetOwner().GetName()
		if name != "" && name != shard.Current.GetOwner().GetName() && !slices.Contains(record.FencedOwners, string(name)) {
			record.FencedOwners = append(slices.Clip(record.FencedOwners), string(name))
		}
	}
}

// appendSegment returns the segments before index followed by segment, or all segments if that is nil.
func appendSegment(segments []*pb.ArtifactRef, index uint32, segment *pb.ArtifactRef) ([]*pb.ArtifactRef, error) {
	if segment == nil {
		return segments, nil
	}
	if int(index) > len(segments) {
		return nil, fmt.Errorf("%w: segment index %d exceeds the segment count %d", ErrConflict, index, len(segments))
	}
	return append(segments[:index:index], segment), nil
}

// extendLogTail returns the record's tail followed by those lines of added that it has not saved, so that a repeated update has no effect.
func extendLogTail(record *pb.BuildRecord, added *pb.LogSegment) *pb.LogSegment {
	newLines := slices.DeleteFunc(added.Lines, func(line *pb.LogLine) bool { return line.Sequence <= record.SavedLineCounts[line.Shard] })
	return &pb.LogSegment{FormatVersion: added.FormatVersion, Lines: slices.Concat(record.LogTail.GetLines(), newLines)}
}

// mergeShards returns a table in which each of changed has replaced or extended table.
func mergeShards(table, changed []*pb.Shard) ([]*pb.Shard, error) {
	if len(changed) == 0 {
		return table, nil
	}
	table = slices.Clone(table)
	slices.SortStableFunc(changed, func(first, second *pb.Shard) int { return cmp.Compare(first.Id, second.Id) })
	for _, shard := range changed {
		switch id := int(shard.Id); {
		case id < len(table):
			table[id] = shard
		case id == len(table):
			table = append(table, shard)
		default:
			return nil, fmt.Errorf("%w: shard id %d exceeds the shard count %d", ErrConflict, id, len(table))
		}
	}
	return table, nil
}

// mergeThreads returns threads, or a new list with the changes in update.
func mergeThreads(threads []*pb.SavedThread, update *pb.BuildUpdate) []*pb.SavedThread {
	if len(update.Threads) == 0 && len(update.RemovedThreads) == 0 {
		return threads
	}
	isObsolete := map[uint32]bool{}
	for _, id := range update.RemovedThreads {
		isObsolete[id] = true
	}
	for _, thread := range update.Threads {
		isObsolete[thread.Info.GetId()] = true
	}
	threads = slices.DeleteFunc(slices.Clone(threads), func(thread *pb.SavedThread) bool { return isObsolete[thread.Info.GetId()] })
	threads = append(threads, update.Threads...)
	slices.SortFunc(threads, func(first, second *pb.SavedThread) int { return cmp.Compare(first.Info.GetId(), second.Info.GetId()) })
	return threads
}

// endBuild stores record, which is a copy, with its end.
func (s *State) endBuild(record *pb.BuildRecord, end *pb.BuildEnd, timeUnixMs int64) {
	end.EndTimeUnixMs = cmp.Or(end.EndTimeUnixMs, timeUnixMs)
	s.renewReservation(record.Id, timeUnixMs)
	wasRunning := !record.Queued
	record.End, record.DecidedEnd, record.ClientAbsence, record.Queued = end, nil, nil, false
	record.Program, record.Shards, record.DebugState, record.SavedLineCounts, record.FencedOwners, record.Threads = nil, nil, nil, nil, nil, nil
	s.storeBuild(record)
	s.recordEnd(record.Owner, wasRunning)
	s.admitBuilds()
}

func (s *State) cancelQueuedBuild(cancellation *pb.QueuedBuildCancellation, timeUnixMs int64) (*pb.BuildRecord, error) {
	record, err := s.findBuild(cancellation.Build)
	if err != nil || !record.Queued {
		return record, err
	}
	record = copyRecord(record)
	s.endBuild(record, &pb.BuildEnd{State: pb.BuildState_BUILD_STATE_CANCELLED, Error: cmp.Or(cancellation.Error, "killed by "+cancellation.User)}, timeUnixMs)
	return record, nil
}

func (s *State) shareBuild(request *pb.ShareBuildRequest) (*pb.BuildRecord, error) {
	record, err := s.findBuild(request.Build)
	if err != nil {
		return nil, err
	}
	users := slices.DeleteFunc(slices.Concat(record.SharedWith, request.AddedUsers), func(user string) bool {
		return slices.Contains(request.RemovedUsers, user)
	})
	slices.Sort(users)
	if users = slices.Compact(users); len(users) > limits.SharedUserCount {
		return nil, fmt.Errorf("%w: the build would be shared with %d users, and the limit is %d", ErrLimit, len(users), limits.SharedUserCount)
	}
	record = copyRecord(record)
	record.SharedWith = users
	s.storeBuild(record)
	return record, nil
}

// FormatBuildName returns the name under which a build is listed. The name of a Ninja or test build includes
// its directory, so that a client can find the build after its program has been discarded.
func FormatBuildName(program *pb.Program) string {
	switch targets := program.GetTargetMap(); {
	case targets.GetEntryFunction() == "run_test":
		return "test -C " + targets.Directory
	case targets.GetEntryFunction() == "run_action":
		return "remote actions"
	case targets.GetEntryFunction() == "run_recipe":
		return "make -C " + targets.Directory
	case targets != nil:
		return "ninja -C " + targets.Directory
	}
	return program.GetMainFile()
}
