package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestEstimateCoversWaitSetsAndLinks(t *testing.T) {
	shard := newSimulation(1, map[string]int{}).owners[0].shard
	initialSize, set := shard.EstimateMemory(), shard.NewWaitSet(ids.MainThread)
	for id := range uint32(1000) {
		set.AddMember(&pb.ThreadRef{Id: id + 2})
	}
	require.Greater(t, shard.EstimateMemory(), initialSize+100_000)
	set.RemoveMember(2)
	set.Close()
	require.Equal(t, initialSize, shard.EstimateMemory())

	shard.ReceiveBatch(&pb.EnvelopeBatch{FromShard: 1000})
	require.Greater(t, shard.EstimateMemory(), initialSize+100_000)
}

func TestMessageIndexAllocatesNothingForEachMessageOfAMailbox(t *testing.T) {
	shard := newSimulation(1, map[string]int{}).owners[0].shard
	for sequence := range uint64(1000) {
		shard.state.deliverMessage(ids.MainThread, &pb.ThreadMessage{From: &pb.ThreadRef{Id: uint32(3 - sequence%2)}, Sequence: sequence})
	}
	require.Less(t, testing.AllocsPerRun(1, func() { NewMessageIndex(shard) }), 10.0)
	messages := NewMessageIndex(shard)
	require.EqualValues(t, 1, messages.DescribeMessage(0).Sequence)
	require.EqualValues(t, 998, messages.DescribeMessage(999).Sequence)
}
