package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/mesh"
	"allstop/internal/net/transport"
	"allstop/internal/threads/shard"
)

// expeditedLog counts the calls of ExpediteFlush.
type expeditedLog struct {
	emptyLog
	expediteCount int
}

func (l *expeditedLog) ExpediteFlush() { l.expediteCount++ }

func TestStopExpeditesTheCommitOfLogLines(t *testing.T) {
	server, err := transport.OpenServer("127.0.0.1:0", nil)
	require.NoError(t, err)
	defer server.Close()
	writer, self := &expeditedLog{}, &pb.Peer{Name: "node-1"}
	b := &build{shards: newShardSet(shardServices{
		self: self, memory: newSharedMemory(), lock: &buildLock{}, link: newCoordinatorLink(1, self.Name, 0), mesh: mesh.New(server, nil, self.Name),
		notifyCommit: func() {}, startThread: func(*shardHost, *pb.ThreadImage, bool) {},
	})}
	host := &shardHost{set: b.shards, configuration: &pb.LogConfiguration{Owner: self}, writer: writer, isRunning: true}
	host.shard, b.shards.hosts = shard.New(host.id, host.appendRecord), []*shardHost{host}
	host.shard.ActivateLog()
	host.shard.StartMain()
	b.expediteLogLines()
	require.Zero(t, writer.expediteCount)

	host.shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_PRINT, Line: &pb.LogLine{Text: []byte("text")}})
	b.expediteLogLines()
	require.Equal(t, 1, writer.expediteCount)

	host.shard.CommitRecords(host.shard.GetLastIndex())
	b.expediteLogLines()
	require.Equal(t, 1, writer.expediteCount)
}
