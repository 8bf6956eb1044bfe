package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/pb"
)

// A node that was paused during a recovery finds that its successor has dropped the log.
func TestRecoveryErrorOfAReplacedGenerationIsIgnored(t *testing.T) {
	c := New(Config{Record: &pb.BuildRecord{Id: 1, Term: 1}})
	c.members["node-1"] = &member{}
	c.shards = []*pb.Shard{{Current: &pb.LogConfiguration{Generation: 4, Owner: &pb.Peer{Name: "node-1"}}}}
	reportError := func(generation uint32) {
		events := &pb.BuildEvents{Sequence: uint64(generation), FatalError: "log dropped", Shards: []*pb.ShardEvents{{Generation: generation}}}
		c.HandleFrame("node-1", &pb.NodeFrame{Term: 1, Kind: &pb.NodeFrame_Events{Events: events}})
	}

	reportError(2)
	require.Nil(t, c.verdict)
	reportError(4)
	require.Equal(t, "log dropped", c.verdict.GetError())
}
