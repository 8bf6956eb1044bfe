package poolstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestThreadUpdatesAreIdempotentAndEndWithTheBuild(t *testing.T) {
	state := newTestState(t)
	build := state.applyCommand(buildSubmission("ada", "upload", 10)).Record.Id
	newThread := func(id, shard uint32) *pb.SavedThread {
		return &pb.SavedThread{Info: &pb.ThreadInfo{Id: id}, Shard: shard}
	}
	listThreads := func(record *pb.BuildRecord) (threads [][2]uint32) {
		for _, thread := range record.Threads {
			threads = append(threads, [2]uint32{thread.Info.Id, thread.Shard})
		}
		return threads
	}
	first := state.applyCommand(buildUpdate(&pb.BuildUpdate{Build: build, Term: 1, Threads: []*pb.SavedThread{newThread(3, 0), newThread(4, 0), newThread(5, 0)}})).Record
	for range 2 {
		update := &pb.BuildUpdate{Build: build, Term: 1, Threads: []*pb.SavedThread{newThread(2, 1), newThread(4, 1)}, RemovedThreads: []uint32{3}}
		require.Equal(t, [][2]uint32{{2, 1}, {4, 1}, {5, 0}}, listThreads(state.applyCommand(buildUpdate(update)).Record))
	}
	require.Equal(t, [][2]uint32{{3, 0}, {4, 0}, {5, 0}}, listThreads(first))
	require.Empty(t, state.applyCommand(buildEnd(build)).Record.Threads)
}
