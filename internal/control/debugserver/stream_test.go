package debugserver

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
)

func TestFullQueueLosesNoLineAndNoMessageOfTheClient(t *testing.T) {
	server, stream := New(Config{Record: &pb.BuildRecord{Term: 1}}), &eventStream{ready: wakeup.NewSignal()}
	receiver := &session{stream: stream}
	server.clientMessages = []*pb.HitCountRequest{{}}
	for _, shard := range []ids.Shard{0, ids.ClientShard, 1} {
		server.enqueueEvent(receiver, &pb.DebugEvent{Kind: &pb.DebugEvent_Logs{Logs: &pb.LogSegment{Lines: []*pb.LogLine{{Shard: uint32(shard)}}}}})
	}
	for range 3 {
		server.enqueueEvent(receiver, newNotice("%s", strings.Repeat("x", maxQueueSize/2)))
	}
	require.Len(t, stream.events, 4)
	require.True(t, stream.events[0].GetOmitsLines())
	require.EqualValues(t, ids.ClientShard, stream.events[1].GetLogs().Lines[0].Shard)
	require.Contains(t, stream.events[2].GetNotice(), "reads too slowly")
}
