package coordinator

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
)

func TestThreadUpdateHasOnlyTheChanges(t *testing.T) {
	added, moved := &pb.ThreadInfo{Id: 5}, &pb.ThreadInfo{Id: 3}
	update, next := savedThreads{2: 0, 3: 0, 4: 0}.computeUpdate([]snapshot.LocatedThread{{Info: added}, {Info: moved, Shard: 1}, {Info: &pb.ThreadInfo{Id: 2}}})
	require.Equal(t, []*pb.SavedThread{{Info: moved, Shard: 1}, {Info: added}}, update.Threads)
	require.Equal(t, []uint32{4}, update.RemovedThreads)
	require.Equal(t, savedThreads{2: 0, 3: 1, 5: 0}, next)
}

func TestSavedThreadsStayWithinTheirSizeLimit(t *testing.T) {
	name := strings.Repeat("x", maxSavedThreadSize/2)
	_, next := savedThreads{}.computeUpdate([]snapshot.LocatedThread{{Info: &pb.ThreadInfo{Id: 3, Name: name}}, {Info: &pb.ThreadInfo{Id: 2, Name: name}}})
	require.Equal(t, savedThreads{2: 0}, next)
}

func BenchmarkListThreadsToSave(b *testing.B) {
	table := snapshot.NewThreadTable()
	for id := range uint32(4000) {
		table.PlaceThread(&pb.ThreadInfo{Id: id + 2, Shard: id % 300}, ids.Shard(id%300))
	}
	for b.Loop() {
		table.ListThreadsToSave()
	}
}
