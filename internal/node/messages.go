package node

import (
	"context"
	"log/slog"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/mesh"
	"allstop/internal/net/transport"
	"allstop/internal/node/buildclock"
	"allstop/internal/node/gate"
	"allstop/internal/threads/shard"
)

// This file is a node's part of a message, in order. Between waitToSend and routeBatch, and between
// receiveBatch and waitToReceive, the message is in package shard. Other envelopes take the same path.

// maxEarlyBatchSize bounds the batches kept for shards that are not open yet. Their senders retransmit the others.
const maxEarlyBatchSize = 32 << 20

// maxUnknownShardCount bounds how far the shards in a batch may be ahead of this node's table. Its sender retransmits a discarded batch.
const maxUnknownShardCount = 4096

// minReservedMessageSize is the size from which receive_message reserves memory for a message.
const minReservedMessageSize = 2 << 20

// minPreparedMessageSize is the size from which a message is decoded at a safe point. That takes more than a thread's turn in a stop.
const minPreparedMessageSize = 1 << 20

// waitToSend waits for credit and for the gate. performCall then records the call, which sends the message.
func (t *threadRun) waitToSend(request *pb.SendRequest) error {
	sentMessageCount.Inc()
	if t.build.gate.AdmitsEnvelopes() {
		// A stop that waits for this node's marker lets a loop of sends finish.
		t.turn.hasYielded = false
		t.build.gate.CountWork(gate.CallStepCount)
		t.task.SetFresh(true)
	}
	receiver := ids.Thread(request.To.Id)
	if shard.HasCredit(t.image, receiver) {
		return t.passGate(pb.Activity_ACTIVITY_CODE)
	}
	return t.waitUntil(pb.Activity_ACTIVITY_SEND, condition{
		isMet:      func() bool { return shard.HasCredit(t.image, receiver) },
		needsBuild: true, blocks: true, listAwaited: func() []ids.Thread { return []ids.Thread{receiver} },
	})
}

func (s *shardSet) routeBatch(batch *pb.EnvelopeBatch, send func(ids.Node, mesh.Protocol, transport.Message)) {
	batch.Build, batch.ClockNs = s.build, s.clock.ReadNs()
	switch owner := s.getOwner(ids.Shard(batch.ToShard)); {
	case owner == nil:
	case owner.Name == s.self.Name:
		s.receiveBatch(batch.CloneVT())
	default:
		send(owner.Name, mesh.ProtocolEnvelopes, batch)
	}
}

func (n *node) handleBatch(from mesh.Sender, frame []byte) {
	batch := &pb.EnvelopeBatch{}
	if err := batch.UnmarshalVT(frame); err != nil {
		slog.Warn("discarded a malformed envelope batch", "from", from.Name, "error", err)
		return
	}
	if b := n.openBuild(batch.Build); b != nil && batch.Marker != 0 {
		b.runLocked(func() { b.gate.HandleMarker(batch.Marker) })
	} else if b != nil {
		b.runLocked(func() {
			b.shards.receivePeerBatch(from.Name, batch)
			b.gate.HandleEnvelopes()
		})
	}
}

// receivePeerBatch discards the batches of a shard's previous owner, whose clock keeps running during a stop once it has left the
// build. The present owner retransmits their envelopes, because only committed ones are sent.
func (s *shardSet) receivePeerBatch(sender ids.Node, batch *pb.EnvelopeBatch) {
	if err := shard.ValidateBatch(batch, uint32(len(s.table))+maxUnknownShardCount); err != nil {
		slog.Warn("discarded an invalid envelope batch", "build", s.build, "from", sender, "error", err)
	} else if !s.previousOwners[shardOwner{ids.Shard(batch.FromShard), sender}] {
		s.receiveBatch(batch)
	}
}

func (s *shardSet) receiveBatch(batch *pb.EnvelopeBatch) {
	host := s.findRunningHost(ids.Shard(batch.ToShard))
	if host == nil {
		// A spawn often overtakes the assignment of its shard.
		if s.earlyBatchSize < maxEarlyBatchSize {
			s.earlyBatches = append(s.earlyBatches, batch)
			s.earlyBatchSize += batch.SizeVT()
		}
		return
	}
	if s.followsPeerClocks {
		s.clock.FollowPeer(batch.ClockNs)
	}
	host.applyEffectsFrom(ids.Shard(batch.FromShard), host.shard.ReceiveBatch(batch))
}

func (s *shardSet) receiveEarlyBatches() {
	batches := s.earlyBatches
	s.earlyBatches, s.earlyBatchSize = nil, 0
	for _, batch := range batches {
		s.receiveBatch(batch)
	}
}

// waitToReceive waits for a message or for timeoutNs, and for the gate. performCall then records
// the call, which takes the message from the mailbox.
func (t *threadRun) waitToReceive(timeoutNs int64, call *pb.CallRecord) error {
	var timeout *buildclock.Alarm
	if timeoutNs > 0 && len(t.image.Mailbox) == 0 {
		timeout = t.build.clock.SetAlarm(t.beginReceiveTimeout(timeoutNs), t.wakeIfRunnable)
		defer t.build.clock.CancelAlarm(timeout)
	}
	mustWait := len(t.image.Mailbox) == 0
	err := t.waitUntil(pb.Activity_ACTIVITY_RECEIVE, condition{
		isMet:      func() bool { return len(t.image.Mailbox) > 0 || timeoutNs == 0 || timeout != nil && timeout.HasFired() },
		needsBuild: true, blocks: timeoutNs < 0,
	})
	if err == nil && len(t.image.Mailbox) > 0 {
		err = t.prepareMessage(t.image.Mailbox[0].Value)
	}
	if err == nil && len(t.image.Mailbox) == 0 {
		t.countPoll()
	}
	if call.TakesMessage = len(t.image.Mailbox) > 0; err == nil && call.TakesMessage {
		receivedMessageCount.Inc()
		if mustWait {
			t.setLastWakeup(t.image.Mailbox[0].From.GetId())
		}
	}
	return err
}

// prepareMessage precedes the record of a receipt, after which the thread has no safe point until it has assigned message, which may be nil.
// For a large one it waits for memory, decodes it and passes the gate.
func (t *threadRun) prepareMessage(message *pb.Value) (err error) {
	size := len(message.GetData())
	if size >= minReservedMessageSize {
		err = t.reserveMemory(pb.Activity_ACTIVITY_RECEIVE, size)
	}
	if err == nil && size >= minPreparedMessageSize {
		err = t.runIndependentOperation(pb.Activity_ACTIVITY_RECEIVE, func(ctx context.Context) error { return t.interpreter.PrepareMessage(ctx, message) })
	}
	return err
}
