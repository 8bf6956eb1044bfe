package shard

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

func TestMovedThreadSendsALargeMailboxInSeveralEnvelopes(t *testing.T) {
	s, thread := newState(0), &pb.ThreadImage{Info: &pb.ThreadInfo{Id: 2}}
	value := &pb.Value{Data: make([]byte, 3<<20)}
	var expected, actual []uint64
	for sequence := range uint64(30) {
		thread.Mailbox, expected = append(thread.Mailbox, &pb.ThreadMessage{Sequence: sequence, Value: value}), append(expected, sequence)
	}
	s.startThread(thread)
	s.moveThread(thread, 1)

	receiver := newState(1)
	for _, envelope := range s.links[1].Outbox {
		require.LessOrEqual(t, envelope.SizeVT(), limits.ReadSize)
		receiver.applyAccept(&pb.AcceptRecord{Envelope: envelope})
	}
	for _, message := range receiver.threads[2].Mailbox {
		actual = append(actual, message.Sequence)
	}
	require.Equal(t, expected, actual)
}

func TestLongTailIsSpilledToSeveralSegments(t *testing.T) {
	const resultCount = 6
	shard, value := New(0, func(*pb.Record) {}), &pb.Value{Data: bytes.Repeat([]byte{1}, 15<<20)}
	for thread := range uint32(resultCount) {
		shard.state.addResult(&pb.ResultEntry{Thread: thread + 2, Result: &pb.ThreadResult{Value: value}})
	}
	store := newSimulation(1, map[string]int{})
	for shard.NeedsSpill() {
		spill := shard.PlanSpill()
		require.LessOrEqual(t, len(spill.headers[0].Tail), limits.ReadSize/2)
		require.NoError(t, spill.WriteSegment(store))
		shard.FinishSpill(spill)
	}
	for thread := range uint32(resultCount) {
		call, join := &pb.CallRecord{}, &pb.Request{Kind: &pb.Request_Join{Join: &pb.JoinRequest{Thread: &pb.ThreadRef{Id: thread + 2}}}}
		require.NoError(t, shard.PrepareJoin(call, join, store))
		require.True(t, bytes.Equal(value.Data, call.Outcome.Value.Data))
	}
}
