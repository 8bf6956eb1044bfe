package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestOnlyCommittedLinesOfBackupsEnterTheLog(t *testing.T) {
	c := New(Config{Record: &pb.BuildRecord{Id: 1, Term: 2}, Pool: emptyPool{}})
	backups := []*pb.Peer{{Name: "first"}, {Name: "second"}, {Name: "third"}}
	c.shards = []*pb.Shard{{Active: &pb.LogConfiguration{Generation: 1, Backups: backups}}}
	lines := []*pb.LogLine{{Sequence: 1}, {Sequence: 2}, {Sequence: 3}}
	for index, step := range []struct {
		sentCount, expectedCount int
		hasAllLines              bool
	}{{3, 0, false}, {2, 2, false}, {3, 3, true}} {
		require.Equal(t, step.hasAllLines, c.admitBackupLines(threadListRequest{0, 1, backups[index].Name}, lines[:step.sentCount]))
		require.EqualValues(t, step.expectedCount, c.log.receivedCounts[0])
	}
}
