package node

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/guard"
	"allstop/internal/threads/shard"
	"allstop/test/harness/knownbug"
)

// oversizedLog always has more bytes of entries than of its image.
type oversizedLog struct {
	emptyLog
	compactionCount int
}

func (*oversizedLog) ShouldCompact() bool { return true }
func (l *oversizedLog) CompactLog([]byte) { l.compactionCount++ }

// flushRecorder lists the kinds of its flushes.
type flushRecorder struct {
	emptyLog
	flushes []string
}

func (l *flushRecorder) FlushEntries()  { l.flushes = append(l.flushes, "prompt") }
func (l *flushRecorder) ScheduleFlush() { l.flushes = append(l.flushes, "scheduled") }

func TestCommitsOfAStopWaitForNoGroup(t *testing.T) {
	writer := &flushRecorder{}
	set := newShardSet(shardServices{memory: newSharedMemory(), lock: &buildLock{}, link: newCoordinatorLink(1, "node-1", 0), notifyCommit: func() {}})
	host := &shardHost{set: set, configuration: &pb.LogConfiguration{}, writer: writer}
	host.shard = shard.New(host.id, host.appendRecord)
	for _, set.followsPeerClocks = range []bool{true, false} {
		_, effects := host.shard.RecordBarrier()
		host.applyEffects(effects)
	}
	require.Equal(t, []string{"scheduled", "prompt"}, writer.flushes)
}

func TestLogOfALargeShardIsCompacted(t *testing.T) {
	const shardSize = 64 << 20
	writer := &oversizedLog{}
	set := newShardSet(shardServices{memory: newSharedMemory(), lock: &buildLock{}, link: newCoordinatorLink(1, "node-1", 0), notifyCommit: func() {}})
	host := &shardHost{set: set, configuration: &pb.LogConfiguration{}, writer: writer}
	host.shard = shard.New(host.id, host.appendRecord)
	host.shard.StartMain()
	host.shard.SetOpen(true)
	for index := range uint32(shardSize >> 20) {
		spawn := &pb.SpawnRequest{Entry: &pb.Entry{Arguments: &pb.Value{Data: make([]byte, 1<<20)}}}
		host.shard.RecordCall(ids.MainThread, &pb.CallRecord{
			Operation: pb.Operation_OPERATION_SPAWN_THREAD, Request: &pb.Request{Kind: &pb.Request_Spawn{Spawn: spawn}},
			Child: &pb.ThreadImage{Info: &pb.ThreadInfo{Id: 2 + index}},
		})
	}
	host.handleCommit(host.shard.GetLastIndex())
	require.Equal(t, 1, writer.compactionCount, "with free memory for a copy of the shard")

	// The heap is within its limit, so the build does not fail, but the free memory is half of shardSize.
	debug.FreeOSMemory()
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(guard.GetLiveSize()+shardSize/2) / 3 * 4))
	host.handleCommit(host.shard.GetLastIndex())
	knownbug.ExpectFailure(t, "K26", 2, writer.compactionCount)
}
