package poolstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// testState numbers the commands, and uses the index as the time.
type testState struct {
	*State
	t     require.TestingT
	index uint64
}

func newTestState(t require.TestingT) *testState {
	return &testState{State: New(), t: t}
}

func (s *testState) applyCommand(command *pb.PoolCommand) Result {
	s.index++
	command.TimeUnixMs = int64(s.index)
	data, err := proto.Marshal(command)
	require.NoError(s.t, err)
	results, err := s.ApplyCommands(s.index, [][]byte{data})
	require.NoError(s.t, err)
	return results[0].(Result)
}

func (s *testState) encodeSnapshot() []byte {
	data, err := s.EncodeSnapshot()
	require.NoError(s.t, err)
	return data
}

func (s *testState) decodeSnapshot() *pb.PoolSnapshot {
	snapshot := &pb.PoolSnapshot{}
	require.NoError(s.t, proto.Unmarshal(s.encodeSnapshot(), snapshot))
	return snapshot
}

func buildReservation(owner, uploadID string) *pb.PoolCommand {
	return &pb.PoolCommand{Kind: &pb.PoolCommand_ReserveBuild{ReserveBuild: &pb.BuildReservation{Owner: owner, UploadId: uploadID}}}
}

func buildSubmission(owner, uploadID string, maxRunningBuilds uint32) *pb.PoolCommand {
	return &pb.PoolCommand{Kind: &pb.PoolCommand_SubmitBuild{SubmitBuild: &pb.BuildSubmission{
		Owner:            owner,
		Request:          &pb.SubmitBuildRequest{UploadId: uploadID, Program: &pb.Program{MainFile: "build.star"}},
		Controllers:      []string{"a", "b"},
		MaxRunningBuilds: maxRunningBuilds,
	}}}
}

func buildUpdate(update *pb.BuildUpdate) *pb.PoolCommand {
	return &pb.PoolCommand{Kind: &pb.PoolCommand_UpdateBuild{UpdateBuild: update}}
}

func buildEnd(build ids.Build) *pb.PoolCommand {
	return buildUpdate(&pb.BuildUpdate{Build: build, Term: 1, End: &pb.BuildEnd{State: pb.BuildState_BUILD_STATE_SUCCEEDED}})
}

func buildAssignment(build ids.Build, previousTerm ids.Term) *pb.PoolCommand {
	assignment := &pb.CoordinatorAssignment{Build: build, PreviousTerm: previousTerm, Controllers: []string{"c"}}
	return &pb.PoolCommand{Kind: &pb.PoolCommand_AssignCoordinator{AssignCoordinator: assignment}}
}

func buildCancellation(build ids.Build) *pb.PoolCommand {
	return &pb.PoolCommand{Kind: &pb.PoolCommand_CancelQueuedBuild{CancelQueuedBuild: &pb.QueuedBuildCancellation{Build: build, User: "ada"}}}
}

func buildExpiry(endedBefore, reservedBefore int64) *pb.PoolCommand {
	return &pb.PoolCommand{Kind: &pb.PoolCommand_ExpireBuilds{ExpireBuilds: &pb.BuildExpiry{EndedBeforeUnixMs: endedBefore, ReservedBeforeUnixMs: reservedBefore}}}
}

func buildRegistration(name ids.Node, incarnation uint64) *pb.PoolCommand {
	return &pb.PoolCommand{Kind: &pb.PoolCommand_RegisterNode{RegisterNode: &pb.NodeRecord{Peer: &pb.Peer{Name: name, Incarnation: incarnation}}}}
}

func buildRemoval(name ids.Node) *pb.PoolCommand {
	return &pb.PoolCommand{Kind: &pb.PoolCommand_RemoveNode{RemoveNode: &pb.RemoveNodeRequest{Node: name}}}
}

func TestSubmissionUsesReservationOfSameOwnerOnce(t *testing.T) {
	state := newTestState(t)
	reserved := state.applyCommand(buildReservation("ada", "upload")).Build
	require.True(t, state.IsOwnedOrShared(reserved, "ada"))
	require.False(t, state.IsOwnedOrShared(reserved, "bob"))

	other := state.applyCommand(buildSubmission("bob", "upload", 10)).Record
	own := state.applyCommand(buildSubmission("ada", "upload", 10)).Record
	require.Equal(t, reserved, own.Id)
	require.NotEqual(t, reserved, other.Id)
	require.Same(t, own, state.applyCommand(buildSubmission("ada", "upload", 10)).Record)
	require.Equal(t, []string{"a", "b"}, []string{other.Coordinator, own.Coordinator})

	unreserved := buildSubmission("ada", "unknown", 10)
	unreserved.GetSubmitBuild().Request.Program.Workspace = &pb.ArtifactRef{}
	require.ErrorIs(t, state.applyCommand(unreserved).Err, ErrConflict)
}

func TestUpdateNeedsCurrentTermOfUnendedBuild(t *testing.T) {
	state := newTestState(t)
	build := state.applyCommand(buildSubmission("ada", "upload", 10)).Record.Id
	require.EqualValues(t, 2, state.applyCommand(buildAssignment(build, 1)).Record.Term)
	require.ErrorIs(t, state.applyCommand(buildAssignment(build, 1)).Err, ErrStaleTerm)
	require.ErrorIs(t, state.applyCommand(buildEnd(build)).Err, ErrStaleTerm)

	ended := state.applyCommand(buildUpdate(&pb.BuildUpdate{Build: build, Term: 2, End: &pb.BuildEnd{}})).Record
	require.Nil(t, ended.Program)
	require.EqualValues(t, state.index, ended.End.EndTimeUnixMs)
	require.ErrorIs(t, state.applyCommand(buildUpdate(&pb.BuildUpdate{Build: build, Term: 2})).Err, ErrStaleTerm)
}

func TestUpdateMergesFields(t *testing.T) {
	state := newTestState(t)
	state.applyCommand(buildSubmission("ada", "upload", 10))
	state.applyCommand(buildUpdate(&pb.BuildUpdate{
		Build: 1, Term: 1, Shards: []*pb.Shard{{Id: 1}, {Id: 0}}, ThreadIdLimit: 100, EpochLimit: 100,
		LogSegment: &pb.ArtifactRef{Size: 1}, SavedLineCounts: map[uint32]uint64{0: 5, 1: 5}, DebugState: []byte("state"),
	}))
	changedShard := &pb.Shard{Id: 1, Current: &pb.LogConfiguration{Generation: 2}}
	record := state.applyCommand(buildUpdate(&pb.BuildUpdate{
		Build: 1, Term: 1, Shards: []*pb.Shard{changedShard}, ThreadIdLimit: 50, EpochLimit: 200,
		LogSegment: &pb.ArtifactRef{Size: 2}, SavedLineCounts: map[uint32]uint64{1: 7},
	})).Record
	require.Len(t, record.Shards, 2)
	require.True(t, proto.Equal(changedShard, record.Shards[1]))
	require.EqualValues(t, 100, record.ThreadIdLimit)
	require.EqualValues(t, 200, record.EpochLimit)
	require.Len(t, record.LogSegments, 1)
	require.EqualValues(t, 2, record.LogSegments[0].Size)
	require.Equal(t, map[uint32]uint64{0: 5, 1: 7}, record.SavedLineCounts)
	require.Equal(t, "state", string(record.DebugState))
	require.Empty(t, state.applyCommand(buildUpdate(&pb.BuildUpdate{Build: 1, Term: 1, DebugState: []byte{}})).Record.DebugState)
}

func TestBuildsPastLimitQueueInOrder(t *testing.T) {
	state := newTestState(t)
	listQueued := func() (builds []ids.Build) {
		for _, record := range state.ListBuilds() {
			if record.Queued {
				builds = append(builds, record.Id)
			}
		}
		return builds
	}
	for index := range 5 {
		state.applyCommand(buildSubmission("ada", fmt.Sprint(index), 2))
	}
	require.Equal(t, []ids.Build{3, 4, 5}, listQueued())
	require.Equal(t, pb.BuildState_BUILD_STATE_CANCELLED, state.applyCommand(buildCancellation(3)).Record.End.State)
	require.Nil(t, state.applyCommand(buildCancellation(1)).Record.End)
	require.Equal(t, []ids.Build{4, 5}, listQueued())
	state.applyCommand(buildEnd(2))
	require.Equal(t, []ids.Build{5}, listQueued())

	for index := range limits.QueuedBuildCount - 1 {
		require.NoError(t, state.applyCommand(buildSubmission("bob", fmt.Sprint(index), 2)).Err)
	}
	require.ErrorIs(t, state.applyCommand(buildSubmission("bob", "last", 2)).Err, ErrLimit)
}

func TestReservationsAreLimitedForEachUser(t *testing.T) {
	state := newTestState(t)
	for index := range limits.ReservationCount {
		require.NoError(t, state.applyCommand(buildReservation("ada", fmt.Sprint(index))).Err)
	}
	require.ErrorIs(t, state.applyCommand(buildReservation("ada", "last")).Err, ErrLimit)
	require.NoError(t, state.applyCommand(buildReservation("bob", "last")).Err)
}

func TestExpirySparesRunningAndRecentBuilds(t *testing.T) {
	state := newTestState(t)
	for _, uploadID := range []string{"running", "old", "recent"} {
		state.applyCommand(buildSubmission("ada", uploadID, 10))
	}
	state.applyCommand(buildReservation("ada", "abandoned"))
	state.applyCommand(buildEnd(2))
	cutoff := int64(state.index + 1)
	state.applyCommand(buildEnd(3))
	state.applyCommand(buildReservation("ada", "uploading"))

	expiry := buildExpiry(cutoff, cutoff)
	require.True(t, state.HasExpiringBuilds(expiry.GetExpireBuilds()))
	state.applyCommand(expiry)
	require.False(t, state.HasExpiringBuilds(expiry.GetExpireBuilds()))
	view := state.GetView()
	require.Equal(t, []ids.Build{1, 5}, view.UnendedBuilds)
	require.Equal(t, []ids.Build{3}, view.RetainedBuilds)
	for build, expected := range []bool{false, false, true, false, true, false, false} {
		require.Equal(t, expected, state.IsExpired(ids.Build(build)), build)
	}
	_, err := state.FindBuild(2)
	require.ErrorContains(t, err, "retention time has passed")
}

func TestNodeKeepsDrainingFlagAndIsRemovedOnlyWhenUnused(t *testing.T) {
	state := newTestState(t)
	state.applyCommand(buildRegistration("node-0", 1))
	state.applyCommand(&pb.PoolCommand{Kind: &pb.PoolCommand_DrainNode{DrainNode: &pb.DrainNodeRequest{Node: "node-0", Draining: true}}})
	state.applyCommand(buildRegistration("node-0", 2))
	require.True(t, state.GetView().Nodes[0].Record.Draining)

	state.applyCommand(buildSubmission("ada", "upload", 10))
	state.applyCommand(buildUpdate(&pb.BuildUpdate{Build: 1, Term: 1, Shards: []*pb.Shard{{Active: &pb.LogConfiguration{Backups: []*pb.Peer{{Name: "node-0"}}}}}}))
	require.Equal(t, []ids.Build{1}, state.ListBuildsOnNode("node-0"))
	require.ErrorIs(t, state.applyCommand(buildRemoval("node-0")).Err, ErrConflict)
	state.applyCommand(buildEnd(1))
	require.NoError(t, state.applyCommand(buildRemoval("node-0")).Err)
	require.Empty(t, state.GetView().Nodes)
}

func TestUnknownFormatsAreRefused(t *testing.T) {
	_, err := New().ApplyCommands(1, [][]byte{nil})
	require.ErrorContains(t, err, "unknown pool command")
	data, err := proto.Marshal(&pb.PoolSnapshot{FormatVersion: 4})
	require.NoError(t, err)
	require.ErrorContains(t, New().RestoreSnapshot(data), "format version 4, but this program reads version 3")
}

func drawCommand(t *rapid.T) *pb.PoolCommand {
	number := func() uint64 { return rapid.Uint64Range(0, 3).Draw(t, "number") }
	name := func() string { return fmt.Sprint(number()) }
	update := func() *pb.BuildUpdate {
		return &pb.BuildUpdate{
			Build: ids.Build(number()), Term: 1, Shards: []*pb.Shard{{Id: uint32(number()) / 2, Current: &pb.LogConfiguration{Owner: &pb.Peer{Name: ids.Node(name())}}}},
			LogSegment: &pb.ArtifactRef{Size: int64(number())}, LogSegmentIndex: uint32(number()) / 2, SavedLineCounts: map[uint32]uint64{uint32(number()): number()},
		}
	}
	return rapid.SampledFrom([]func() *pb.PoolCommand{
		func() *pb.PoolCommand { return buildReservation(name(), name()) },
		func() *pb.PoolCommand { return buildSubmission(name(), name(), 2) },
		func() *pb.PoolCommand { return buildUpdate(update()) },
		func() *pb.PoolCommand { return buildUpdate(update()) },
		func() *pb.PoolCommand { return buildEnd(ids.Build(number())) },
		func() *pb.PoolCommand { return buildAssignment(ids.Build(number()), ids.Term(number())) },
		func() *pb.PoolCommand { return buildCancellation(ids.Build(number())) },
		func() *pb.PoolCommand { return buildExpiry(10*int64(number()), 10*int64(number())) },
		func() *pb.PoolCommand { return buildRegistration(ids.Node(name()), number()) },
		func() *pb.PoolCommand { return buildRemoval(ids.Node(name())) },
		func() *pb.PoolCommand {
			return &pb.PoolCommand{Kind: &pb.PoolCommand_Revoke{Revoke: &pb.Revocation{Name: name()}}}
		},
		func() *pb.PoolCommand {
			request := &pb.ShareBuildRequest{Build: ids.Build(number()), AddedUsers: []string{name()}, RemovedUsers: []string{name()}}
			return &pb.PoolCommand{Kind: &pb.PoolCommand_ShareBuild{ShareBuild: request}}
		},
	}).Draw(t, "kind")()
}

func TestCommandsKeepInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		state, restored := newTestState(t), newTestState(t)
		t.Repeat(map[string]func(*rapid.T){"apply": func(t *rapid.T) {
			command, before, view, records := drawCommand(t), state.decodeSnapshot(), state.GetView(), state.ListBuilds()
			require.NoError(t, restored.RestoreSnapshot(state.encodeSnapshot()))
			restored.index = state.index

			result := state.applyCommand(command)
			require.True(t, result.Err == nil || proto.Equal(before, state.decodeSnapshot()), "a refused command changed the state")
			require.True(t, view.EqualVT(state.GetView()) || state.GetViewIndex() > view.Index, "the view changed without its index")
			for index, record := range records {
				require.True(t, proto.Equal(record, before.Builds[index]), "a returned record was mutated")
			}
			restored.applyCommand(command)
			require.True(t, proto.Equal(state.decodeSnapshot(), restored.decodeSnapshot()), "a restored state behaves differently")
			restored.index--
			restored.applyCommand(command)
			require.True(t, proto.Equal(state.decodeSnapshot(), restored.decodeSnapshot()), "a repeated command had a second effect")
		}})
	})
}
