package snapshot_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/pb"
	"allstop/internal/snapshot"
)

func newStoppedEvent(threadCount uint32) *pb.DebugEvent {
	stopped := &pb.Snapshot{Epoch: 7, Complete: true, Nodes: []*pb.SnapshotNode{{Name: "node-0"}}, Timing: &pb.StopTiming{PublishNs: 9}}
	for id := uint32(1); id <= threadCount; id++ {
		stopped.Threads = append(stopped.Threads, &pb.SnapshotThread{
			Info: &pb.ThreadInfo{Id: id, Shard: id % 300, Name: fmt.Sprint("wörker ", id), Parent: 2, SpawnFunction: 3, SpawnLine: 4},
			Node: id % 299, State: pb.ThreadState_THREAD_STATE_LOST, Activity: pb.Activity_ACTIVITY_JOIN, Attempt: 6, PendingCount: 7, Stack: 8,
			Hit: id%2 == 1, Blocked: id%3 == 1, WaitsFor: []uint32{id + 1, id + 2}[:id%3],
		})
	}
	return &pb.DebugEvent{Kind: &pb.DebugEvent_Stopped{Stopped: stopped}}
}

func transmitEvent(t testing.TB, event *pb.DebugEvent) *pb.DebugEvent {
	encoded, err := event.MarshalVT()
	require.NoError(t, err)
	decoded := &pb.DebugEvent{}
	require.NoError(t, decoded.UnmarshalVT(encoded))
	decoded, err = snapshot.UnpackEvent(decoded)
	require.NoError(t, err)
	return decoded
}

func TestPackingKeepsEveryField(t *testing.T) {
	event := newStoppedEvent(200)
	require.True(t, event.EqualVT(transmitEvent(t, snapshot.PackEvent(event))))
	// A new field must be added to the packed form and to newStoppedEvent.
	require.Equal(t, 10, (&pb.SnapshotThread{}).ProtoReflect().Descriptor().Fields().Len())
	require.Equal(t, 6, (&pb.ThreadInfo{}).ProtoReflect().Descriptor().Fields().Len())
}

func FuzzUnpackEvent(f *testing.F) {
	encoded, err := snapshot.PackEvent(newStoppedEvent(3)).MarshalVT()
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		event := &pb.DebugEvent{}
		if event.UnmarshalVT(encoded) != nil {
			return
		}
		if unpacked, err := snapshot.UnpackEvent(event); err == nil && event.GetPackedStop() != nil {
			require.Len(t, unpacked.GetStopped().Threads, int(event.GetPackedStop().ThreadCount))
		}
	})
}

func BenchmarkTransmitSnapshot(b *testing.B) {
	event := newStoppedEvent(4000)
	b.Run("messages", func(b *testing.B) {
		for b.Loop() {
			transmitEvent(b, event)
		}
	})
	b.Run("packed", func(b *testing.B) {
		for b.Loop() {
			transmitEvent(b, snapshot.PackEvent(event))
		}
	})
}
