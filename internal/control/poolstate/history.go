package poolstate

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// EncodeMarkerCommand returns a command that adds a new marker to the history.
// With isRestored, an unknown number of builds may be lost, so build ids continue from the Unix time in seconds.
// That exceeds every lost id, also after an earlier restore, unless the pool has averaged more than one build a second since.
// With isGroupRestart, the history is unconfirmed until the next ConfirmHistory command.
func (*State) EncodeMarkerCommand(isRestored, isGroupRestart bool) ([]byte, error) {
	command := &pb.PoolCommand{Kind: &pb.PoolCommand_AddMarker{AddMarker: rand.Uint64()}, IsGroupRestart: isGroupRestart}
	if isRestored {
		command.LastBuild = ids.Build(time.Now().Unix())
	}
	return proto.Marshal(command)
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

// recordLostNodeHistory makes a pending confirmation skip build ids.
func (s *State) recordLostNodeHistory() { s.hasLostNodeHistory = s.isHistoryUnconfirmed }

// confirmHistory skips build ids as after a restore unless hasAllNodes and no node's history was lost,
// because such a node may have been the only one that knew of lost builds.
func (s *State) confirmHistory(hasAllNodes bool, timeUnixMs int64) {
	if s.isHistoryUnconfirmed && (!hasAllNodes || s.hasLostNodeHistory) {
		s.lastBuild = max(s.lastBuild, ids.Build(time.UnixMilli(timeUnixMs).Unix()))
	}
	s.isHistoryUnconfirmed, s.hasLostNodeHistory = false, false
	s.admitBuilds()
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

// CompareTraceSamples reports whether the record of its build lists any of samples, and whether any is from outside the time
// in which its build ran. An unlisted segment from within that time may be one that a coordinator wrote just before it failed.
func (s *State) CompareTraceSamples(samples []*pb.TraceSample) (hasMatch, hasConflict bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, sample := range samples {
		switch record := s.builds[sample.Build]; {
		case record == nil:
		case slices.ContainsFunc(record.TraceSegments, func(ref *pb.ArtifactRef) bool { return bytes.Equal(ref.Digest, sample.Digest) }):
			hasMatch = true
		case sample.LastUnixUs/1000 < record.SubmitTimeUnixMs, record.End != nil && sample.FirstUnixUs/1000 > record.End.EndTimeUnixMs:
			hasConflict = true
		}
	}
	return hasMatch, hasConflict
}
