package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestLostEnvelopeIsProbedAfterAFewStops(t *testing.T) {
	sender, receiver := New(0, func(*pb.Record) {}), New(1, func(*pb.Record) {})
	sender.StartMain()
	sender.SetOpen(true)
	sender.ActivateLog()
	receiver.ActivateLog()
	send := &pb.SendRequest{To: &pb.ThreadRef{Id: 2, Shard: 1}, Value: &pb.Value{}}
	sender.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_SEND_MESSAGE, Request: &pb.Request{Kind: &pb.Request_Send{Send: send}}})
	require.Len(t, sender.CommitRecords(sender.GetLastIndex()).Batches, 1)
	var probes []*pb.EnvelopeBatch
	for range 3 {
		sender.SetOpen(false)
		require.Empty(t, sender.SetOpen(true).Batches)
		probes = append(probes, sender.HandleTick(false).Batches...)
	}
	require.Len(t, probes, 1)

	// Both the probe and its answer arrive behind a closed gate.
	require.Empty(t, receiver.ReceiveBatch(probes[0]).Batches)
	answers := receiver.SetOpen(true).Batches
	require.Len(t, answers, 1)
	sender.SetOpen(false)
	require.Empty(t, sender.ReceiveBatch(answers[0]).Batches)
	retransmissions := sender.SetOpen(true).Batches
	require.Len(t, retransmissions, 1)
	require.Len(t, retransmissions[0].Envelopes, 1)
}
