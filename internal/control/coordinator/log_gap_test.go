package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestNoticeReplacesLinesThatARollbackHasLost(t *testing.T) {
	c := New(Config{Record: &pb.BuildRecord{Id: 1, Term: 1, SavedLineCounts: map[uint32]uint64{0: 3}}, Pool: emptyPool{}})
	c.shards = []*pb.Shard{{Current: &pb.LogConfiguration{Generation: 1, Owner: &pb.Peer{Name: "node-1"}}}}
	for range 2 {
		c.applyShardEvents("node-1", &pb.ShardEvents{Generation: 1, Full: true, SavedLineCount: 8})
	}
	c.applyShardEvents("node-1", &pb.ShardEvents{Generation: 1, Lines: []*pb.LogLine{{Sequence: 9, Text: []byte("later")}}})
	c.lineAnswers[0] = lineAnswers{}
	c.applyLastLines("node-2", &pb.LastLines{Lines: []*pb.LogLine{{Sequence: 12, Text: []byte("last")}}})

	var texts []string
	for _, line := range c.log.tail {
		texts = append(texts, string(line.Text))
	}
	const suffix = " lines are missing here: the controllers were restored to an earlier state"
	require.Equal(t, []string{"5" + suffix, "later", "2" + suffix, "last"}, texts)
}
