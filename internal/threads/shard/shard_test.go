package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/threads/tieredlog"
)

func TestCrashesCountUntilTheThreadProgresses(t *testing.T) {
	w := newSimulation(1, map[string]int{})
	getCrashCount := func() uint32 { return w.owners[0].shard.state.threads[ids.MainThread].CrashCount }
	w.owners[0].commitRecords(1)
	for expected := uint32(1); expected <= 3; expected++ {
		w.recoverShard(0, true)
		w.owners[0].activateLog()
		require.Equal(t, expected, getCrashCount())
	}

	restored, err := RestoreShard(0, w.owners[0].appendRecord, w.owners[0].shard.EncodeImage(), nil)
	require.NoError(t, err)
	require.EqualValues(t, 3, restored.state.threads[ids.MainThread].CrashCount, "a recovery during a stop is not counted")

	w.owners[0].shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_SLEEP_MS})
	require.Zero(t, getCrashCount())
}

func TestRestoreRefusesAnotherFormatVersion(t *testing.T) {
	image, err := (&pb.ShardImage{FormatVersion: imageFormatVersion + 1}).MarshalVT()
	require.NoError(t, err)
	_, err = RestoreShard(7, nil, image, nil)
	require.EqualError(t, err, "shard 7 has format version 3, expected 2")
}

func TestRestartedThreadMustRepeatItsSends(t *testing.T) {
	owner := newSimulation(1, map[string]int{}).owners[0]
	shard := owner.shard
	newSend := func(text string) *pb.Request {
		send := &pb.SendRequest{To: &pb.ThreadRef{Id: 2, Shard: 1}, Value: &pb.Value{Data: []byte(text)}}
		return &pb.Request{Kind: &pb.Request_Send{Send: send}}
	}
	shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_SEND_MESSAGE, Request: newSend("first")})
	thread := shard.state.threads[ids.MainThread]
	owner.restartThread(thread)
	matchCall := func(request *pb.Request) Match { return owner.simulation.matchCall(thread, request) }

	for name, request := range map[string]*pb.Request{
		"another value": newSend("second"),
		"a receive":     {Kind: &pb.Request_Receive{Receive: &pb.ReceiveRequest{TimeoutNs: -1}}},
		"a checkpoint":  {Kind: &pb.Request_SaveCheckpoint{SaveCheckpoint: true}},
	} {
		require.Equal(t, Diverged, matchCall(request).Verdict, name)
	}
	require.Equal(t, Fresh, matchCall(&pb.Request{Kind: &pb.Request_Command{Command: &pb.CommandRequest{}}}).Verdict)

	match := matchCall(newSend("first"))
	require.Equal(t, Repeat, match.Verdict)
	shard.RecordRedo(ids.MainThread, match.Redo)
	require.Nil(t, thread.Redo)
	require.Equal(t, []uint64{0, 1}, shard.NewReport().Sent)
}

func TestWithdrawalIsImmediateAndCoversAnUncommittedPassiveState(t *testing.T) {
	for _, isWithdrawn := range []bool{false, true} {
		shard := New(0, func(*pb.Record) {})
		shard.StartMain()
		shard.SetOpen(true)
		shard.ActivateLog()
		shard.HandleTick(true)
		require.Empty(t, shard.HandleTick(true).Events)

		if isWithdrawn {
			events := shard.WithdrawPassive().Events
			require.Len(t, events, 1)
			require.True(t, events[0].Woken)
		}
		events := shard.CommitRecords(shard.GetLastIndex()).Events
		require.Len(t, events[0].Started, 1)
		require.Equal(t, isWithdrawn, events[0].Passive == nil)
	}
}

func TestReorderedBatchesNeedNoRetransmission(t *testing.T) {
	shard := newSimulation(1, map[string]int{}).owners[0].shard
	shard.SetOpen(true)
	for _, sequence := range []uint64{3, 5, 2, 3, 1, 4} {
		message := &pb.ThreadMessage{From: &pb.ThreadRef{Id: 2, Shard: 1}, Sequence: sequence, Value: &pb.Value{}}
		envelope := &pb.Envelope{Thread: uint32(ids.MainThread), Kind: &pb.Envelope_Message{Message: message}}
		shard.ReceiveBatch(&pb.EnvelopeBatch{FromShard: 1, FirstSequence: sequence, Envelopes: []*pb.Envelope{envelope}})
	}
	var sequences []uint64
	for _, message := range shard.state.threads[ids.MainThread].Mailbox {
		sequences = append(sequences, message.Sequence)
	}
	require.Equal(t, []uint64{1, 2, 3, 4, 5}, sequences)
	require.Empty(t, shard.peers[1].overtaking)
	require.Zero(t, shard.peers[1].overtakingSize)
}

func TestSourceAnnouncesMove(t *testing.T) {
	owner := newSimulation(1, map[string]int{}).owners[0]
	info := &pb.ThreadInfo{Id: 2}
	owner.shard.appendRecord(&pb.Record{Kind: &pb.Record_Start{Start: &pb.ThreadImage{Info: info}}})
	for _, announce := range []func() Effects{func() Effects { return owner.shard.MoveThread(ids.Thread(info.Id), 1) }, owner.shard.ResendState} {
		owner.events = nil
		owner.applyEffects(announce())
		owner.commitRecords(len(owner.log.records))
		require.Len(t, owner.events, 1)
		require.Len(t, owner.events[0].Moved, 1)
		require.True(t, proto.Equal(owner.events[0].Moved[0], &pb.MovedThread{Info: info, ToShard: 1}))
	}
}

func TestRestartKeepsSpilledMessagesOutOfMemoryAndInOrder(t *testing.T) {
	const messageCount, messageSize = 40, spillSize / 8
	w := newSimulation(1, map[string]int{})
	owner := w.owners[0]
	shard, thread := owner.shard, owner.shard.state.threads[ids.MainThread]
	receive := &pb.Request{Kind: &pb.Request_Receive{Receive: &pb.ReceiveRequest{}}}
	receiveAll := func() {
		for expected := range byte(messageCount) {
			var outcome *pb.Outcome
			if redo := w.matchCall(thread, receive).Redo; redo != nil {
				outcome = shard.RecordRedo(ids.MainThread, redo).Outcome
			} else {
				outcome = shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: GetOperation(receive), TakesMessage: true}).Outcome
			}
			require.Equal(t, expected, outcome.Value.Data[0])
			if shard.NeedsSpill() {
				spill := shard.PlanSpill()
				require.NoError(t, spill.WriteSegment(w))
				shard.FinishSpill(spill)
			}
		}
		require.Less(t, len(shard.EncodeImage()), spillSize+messageSize)
	}
	for number := range byte(messageCount) {
		value := &pb.Value{Data: append([]byte{number}, make([]byte, messageSize)...)}
		shard.state.deliverMessage(ids.MainThread, &pb.ThreadMessage{From: &pb.ThreadRef{Id: 2, Shard: 1}, Value: value})
	}
	receiveAll()
	for range 2 {
		owner.restartThread(thread)
		require.Less(t, len(shard.EncodeImage()), spillSize+2*messageSize)
		require.EqualValues(t, messageCount, thread.Redo.MessageCount+uint64(len(thread.Mailbox)))
		require.Equal(t, Fresh, w.matchCall(thread, nil).Verdict, "the thread need not receive them before it ends")
		receiveAll()
		require.Nil(t, thread.Redo)
	}
}

func TestLineageIsReadableAfterItsSpillUntilItsArtifactIsSynced(t *testing.T) {
	w := newSimulation(1, map[string]int{})
	shard, ref := w.owners[0].shard, &pb.ArtifactRef{Digest: []byte("digest")}
	write := &pb.Request{Kind: &pb.Request_WriteArtifact{WriteArtifact: []byte("content")}}
	shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: GetOperation(write), Request: write, Outcome: &pb.Outcome{Artifact: ref}})
	w.owners[0].advanceSpill()
	w.owners[0].advanceSpill()
	require.Empty(t, shard.state.lineage.Tail)

	request := &pb.Request{}
	require.NoError(t, tieredlog.ReadReferencedEntry(shard.FindLineage(ref), w, request))
	require.True(t, proto.Equal(write, request))

	artifacts, err := ListArtifactsSinceCheckpoint(shard.state.threads[ids.MainThread], w)
	require.NoError(t, err)
	shard.RecordCall(ids.MainThread, &pb.CallRecord{Operation: pb.Operation_OPERATION_SAVE_CHECKPOINT, SyncedDigests: shard.ListRegenerableDigests(artifacts)})
	require.Nil(t, shard.FindLineage(ref))
}
