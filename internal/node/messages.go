package node

import (
	"log/slog"

	"allstop/internal/mesh"
	"allstop/internal/pb"
	"allstop/internal/shard"
	"allstop/internal/transport"
)

// This file is a node's part of a message, in order. Between waitToSend and SendBatch, and between
// receiveBatch and WakeThread, the message is in package shard. Other envelopes take the same path.

// maxEarlyBatchSize bounds the batches kept for shards that are not open yet. Their senders retransmit the others.
const maxEarlyBatchSize = 32 << 20

// waitToSend waits for credit and for the gate. performCall then records the call, which sends the message.
func (t *thread) waitToSend(request *pb.SendRequest) bool {
	sentMessageCount.Inc()
	if shard.HasCredit(t.image, request.To.Id) {
		return t.passGate()
	}
	return t.waitUntil(pb.Activity_ACTIVITY_SEND, condition{
		isMet:      func() bool { return shard.HasCredit(t.image, request.To.Id) },
		needsBuild: true, blocks: true, threads: []*pb.ThreadRef{request.To},
	})
}

func (h *shardHost) SendBatch(batch *pb.EnvelopeBatch) {
	h.routeBatch(batch, h.build.node.mesh.SendMessage)
}

func (h *shardHost) SendBatchLazily(batch *pb.EnvelopeBatch) {
	h.routeBatch(batch, h.build.node.mesh.SendLazily)
}

func (h *shardHost) routeBatch(batch *pb.EnvelopeBatch, send func(string, mesh.Protocol, transport.Message)) {
	b := h.build
	batch.Build, batch.ClockNs = b.id, b.clock.readNs()
	switch owner := b.getOwner(batch.ToShard); {
	case owner == nil:
	case owner.Name == b.node.record.Peer.Name:
		b.localBatches = append(b.localBatches, batch.CloneVT())
	default:
		send(owner.Name, mesh.ProtocolEnvelopes, batch)
	}
}

// getOwner returns the node that has shard id, or nil if that is not known.
func (b *build) getOwner(id uint32) *pb.Peer {
	if int(id) >= len(b.table) {
		return nil
	}
	return b.table[id].GetCurrent().GetOwner()
}

func (n *node) handleBatch(from mesh.Sender, frame []byte) {
	batch := &pb.EnvelopeBatch{}
	if err := batch.UnmarshalVT(frame); err != nil {
		slog.Warn("discarded a malformed envelope batch", "from", from.Name, "error", err)
		return
	}
	if b := n.openBuild(batch.Build); b != nil {
		b.mu.Lock()
		defer b.unlock()
		b.receiveBatch(batch)
	}
}

func (b *build) receiveBatch(batch *pb.EnvelopeBatch) {
	host := b.findRunningShard(batch.ToShard)
	if host == nil {
		// A spawn often overtakes the assignment of its shard.
		if b.earlyBatchSize < maxEarlyBatchSize {
			b.earlyBatches = append(b.earlyBatches, batch)
			b.earlyBatchSize += batch.SizeVT()
		}
		return
	}
	if b.gate.phase == phaseOpen && batch.ClockNs-b.clock.readNs() < int64(maxClockSkew) {
		b.clock.advanceTo(batch.ClockNs)
	}
	host.shard.ReceiveBatch(batch)
}

func (b *build) receiveEarlyBatches() {
	b.localBatches = append(b.localBatches, b.earlyBatches...)
	b.earlyBatches, b.earlyBatchSize = nil, 0
}

func (h *shardHost) WakeThread(id uint32) { h.threads[id].wakeIfRunnable() }

// waitToReceive waits for a message or for timeoutNs, and for the gate. performCall then records
// the call, which takes the message from the mailbox.
func (t *thread) waitToReceive(timeoutNs int64, call *pb.CallRecord) bool {
	var timeout *alarm
	if timeoutNs > 0 && len(t.image.Mailbox) == 0 {
		timeout = t.build.clock.setAlarm(timeoutNs, t.wakeIfRunnable)
		defer t.build.clock.cancelAlarm(timeout)
	}
	passed := t.waitUntil(pb.Activity_ACTIVITY_RECEIVE, condition{
		isMet:      func() bool { return len(t.image.Mailbox) > 0 || timeoutNs == 0 || timeout != nil && timeout.hasFired() },
		needsBuild: true, blocks: timeoutNs < 0,
	})
	if call.TakesMessage = len(t.image.Mailbox) > 0; passed && call.TakesMessage {
		receivedMessageCount.Inc()
	}
	return passed
}
