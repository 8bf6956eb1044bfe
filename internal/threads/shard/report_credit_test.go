package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestReportNamesTheThreadThatCreditUnblocks(t *testing.T) {
	shard := newSimulation(1, map[string]int{}).owners[0].shard
	shard.state.sendCredit(&pb.ThreadRef{Id: 2, Shard: 1}, ids.MainThread, creditThreshold)
	header := shard.NewReport().Unacknowledged[0]
	require.EqualValues(t, 2, header.ToThread)
	require.Zero(t, header.MessageSequence)
}
