package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/threads/shard"
)

// The activities are those of the release of the last command, the sync of the build's result and the wait for a spill.
func TestHandoverDoesNotChangeAThreadWhoseFunctionHasEnded(t *testing.T) {
	for activity, expectedActivity := range map[pb.Activity]pb.Activity{
		pb.Activity_ACTIVITY_COMMAND:  pb.Activity_ACTIVITY_CODE,
		pb.Activity_ACTIVITY_ARTIFACT: pb.Activity_ACTIVITY_ARTIFACT,
		pb.Activity_ACTIVITY_CODE:     pb.Activity_ACTIVITY_CODE,
	} {
		set := newShardSet(shardServices{memory: newSharedMemory(), lock: &buildLock{}, link: newCoordinatorLink(1, "node-1", 0), notifyCommit: func() {}})
		host := &shardHost{set: set, configuration: &pb.LogConfiguration{}, writer: emptyLog{}}
		host.shard = shard.New(host.id, host.appendRecord)
		host.shard.StartMain()
		position := &pb.ExecutionPoint{Kind: pb.ExecutionPoint_KIND_RESULT, Frames: []uint32{19, 136, 2, 23}}
		host.shard.RecordPosition(ids.MainThread, &pb.PositionRecord{Position: position})
		subject := &thread{
			build: &build{}, host: host, id: ids.MainThread, image: slices.Collect(host.shard.IterateThreads())[0],
			storedState: stateLive, activity: activity, isPositionRecorded: true,
		}
		expected := &pb.ThreadReport{Activity: expectedActivity, Frames: position.Frames}

		before := &pb.ThreadReport{Activity: activity}
		subject.describeStack(before)
		require.Equal(t, expected, before, activity)

		subject.recordPosition()
		after := &pb.ThreadReport{}
		(&thread{build: &build{}, host: host, image: subject.image, storedState: stateCatchingUp}).describeStack(after)
		require.Equal(t, expected, after, activity)
	}
}
