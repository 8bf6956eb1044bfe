package poolstate

import (
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/poolhistory"
)

// EncodeMarkerCommand returns a command that adds a new marker to the history.
// With isGroupRestart, any number of builds may be lost, so build ids continue from the Unix time in milliseconds.
// That exceeds every lost id, unless the clock has gone back or the pool has averaged 1,000 builds a second.
// The history is then unconfirmed until the next ConfirmHistory command.
func (*State) EncodeMarkerCommand(restoredIndexes []uint64, isGroupRestart bool) ([]byte, error) {
	isRestored := len(restoredIndexes) > 0
	command := &pb.PoolCommand{
		Kind: &pb.PoolCommand_AddMarker{AddMarker: rand.Uint64()}, IsGroupRestart: isGroupRestart,
		IsRestore: isRestored, FailsRunningBuilds: isRestored, RestoredIndexes: restoredIndexes,
	}
	if isGroupRestart {
		command.TimeUnixMs = time.Now().UnixMilli()
		command.LastBuild = ids.Build(command.TimeUnixMs)
	}
	return proto.Marshal(command)
}

func (s *State) addMarker(command *pb.PoolCommand) {
	// Each controller proposes a marker for the same restore, and one may be committed long after the pool has accepted new builds.
	// Only the longest log identifies the restore: an empty, damaged or older one beside it may have been declared in the previous restore too.
	if len(command.RestoredIndexes) > 0 && slices.Contains(s.restoredIndexes, slices.Max(command.RestoredIndexes)) {
		s.markers = poolhistory.AppendMarker(s.getHistory(), &pb.HistoryMarker{Id: command.GetAddMarker()})
		return
	}
	marker := &pb.HistoryMarker{Id: command.GetAddMarker(), LastSkippedId: uint64(command.LastBuild), IsRestore: command.IsRestore}
	s.markers = poolhistory.AppendMarker(s.getHistory(), marker)
	s.lastBuild = max(s.lastBuild, command.LastBuild)
	s.isHistoryUnconfirmed = s.isHistoryUnconfirmed || command.IsRestore || command.IsGroupRestart && len(s.nodes) > 0
	if command.IsRestore {
		s.restoredIndexes = command.RestoredIndexes
		s.failRestoredQueuedBuilds(s.lastBuild, command.TimeUnixMs)
	}
	if command.FailsRunningBuilds {
		s.failRestoredRunningBuilds(command.TimeUnixMs)
	}
}

// failRestoredRunningBuilds ends the running builds with a client agent or without an event log. The others fail with their lost logs.
func (s *State) failRestoredRunningBuilds(timeUnixMs int64) {
	for _, record := range listValues(s.unended) {
		hasLog := slices.ContainsFunc(record.Shards, func(shard *pb.Shard) bool { return shard.Active != nil })
		if len(record.Options.GetClientKeyDigest()) > 0 || !hasLog {
			s.endBuild(copyRecord(record), &pb.BuildEnd{
				State: pb.BuildState_BUILD_STATE_FAILED,
				Error: "the controllers were restored to a state in which the build was running, so its end and the rest of its log are unknown",
			}, timeUnixMs)
		}
	}
}

// DecodeMarkerCommand returns the id of the marker that the encoded command adds, if it adds one.
func (*State) DecodeMarkerCommand(data []byte) (id uint64, isMarker bool) {
	command := &pb.PoolCommand{}
	if proto.Unmarshal(data, command) != nil {
		return 0, false
	}
	_, isMarker = command.Kind.(*pb.PoolCommand_AddMarker)
	return command.GetAddMarker(), isMarker
}

// GetHistory describes the applied commands.
func (s *State) GetHistory() *pb.PoolHistory {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.getHistory()
}

func (s *State) getHistory() *pb.PoolHistory {
	return &pb.PoolHistory{Markers: s.markers, Index: s.commandIndex, LastBuild: s.lastBuild}
}

// IsHistoryUnconfirmed reports whether a node may still show that the state is old. No queued build starts meanwhile.
func (s *State) IsHistoryUnconfirmed() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.isHistoryUnconfirmed
}

// failRestoredQueuedBuilds ends the queued builds up to lastCommonBuild, which lost commands may have killed or started.
func (s *State) failRestoredQueuedBuilds(lastCommonBuild ids.Build, timeUnixMs int64) {
	for _, record := range listValues(s.unended) {
		if record.Queued && record.Id <= lastCommonBuild {
			s.endBuild(copyRecord(record), &pb.BuildEnd{
				State: pb.BuildState_BUILD_STATE_FAILED,
				Error: "the controllers were restored to a state in which the build was queued, and it may have run or been killed since; run it again if it is still needed",
			}, timeUnixMs)
		}
	}
}

func (s *State) confirmHistory() {
	s.isHistoryUnconfirmed, s.hasLostNodeHistory = false, false
	s.admitBuilds()
}

// maxTraceDigestCount bounds the result of ListTraceDigests to 128 KiB.
const maxTraceDigestCount = 4096

// ListTraceDigests returns the digest of the first trace segment of each of the newest builds. It has the
// start of a thread to the microsecond, so a data directory with such an artifact has been a member of this pool.
func (s *State) ListTraceDigests() (digests [][]byte) {
	for _, record := range s.ListBuilds() {
		if len(record.TraceSegments) > 0 {
			digests = append(digests, record.TraceSegments[0].Digest)
		}
	}
	return digests[max(0, len(digests)-maxTraceDigestCount):]
}
