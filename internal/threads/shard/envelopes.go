package shard

import (
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func (s *state) getLink(shard ids.Shard) *pb.LinkImage {
	for len(s.links) <= int(shard) {
		s.links = append(s.links, &pb.LinkImage{})
	}
	return s.links[shard]
}

func getSentCount(link *pb.LinkImage) uint64 {
	return link.Acknowledged + uint64(len(link.Outbox))
}

func (s *state) enqueueEnvelope(toShard ids.Shard, envelope *pb.Envelope) {
	link := s.getLink(toShard)
	link.Outbox = append(link.Outbox, envelope)
	s.countEnvelopes(1, envelope)
	s.changes.sentTo = append(s.changes.sentTo, toShard)
}

func (s *state) sendResult(toShard ids.Shard, result *pb.ResultEntry) {
	if toShard != s.id {
		s.enqueueEnvelope(toShard, &pb.Envelope{Kind: &pb.Envelope_Result{Result: result}})
	}
}

func (s *state) discardEnvelopes(toShard ids.Shard, sequence uint64) {
	link := s.getLink(toShard)
	count := int(sequence - link.Acknowledged)
	s.countEnvelopes(-1, link.Outbox[:count]...)
	link.Outbox = dropPrefix(link.Outbox, count)
	link.Acknowledged = sequence
}

// canAccept is false for an envelope that has overtaken the spawn of its thread, which travels on
// another link. It then holds up its own link. That cannot deadlock, since the spawn was sent first.
// A result, which has no flow control of its own, also waits for a spill, which needs no envelope.
func (s *Shard) canAccept(envelope *pb.Envelope) bool {
	if envelope.GetResult() != nil {
		return !s.IsAwaitingSpill()
	}
	id := ids.Thread(envelope.Thread)
	_, forwarded := s.state.forwards[id]
	return id == 0 || s.state.threads[id] != nil || s.HasResult(id) || forwarded
}

func (s *state) applyAccept(accept *pb.AcceptRecord) {
	link := s.getLink(ids.Shard(accept.FromShard))
	link.Accepted++
	envelope := accept.Envelope
	if ids.Shard(accept.FromShard) == s.id {
		envelope = link.Outbox[0]
		s.discardEnvelopes(s.id, link.Accepted)
	}
	id := ids.Thread(envelope.Thread)
	if toShard, forwarded := s.forwards[id]; forwarded {
		s.enqueueEnvelope(toShard, envelope)
		if watch, isWatch := envelope.Kind.(*pb.Envelope_Watch); isWatch {
			s.reportForwardedWatch(ids.Shard(watch.Watch), &pb.ThreadRef{Id: envelope.Thread, Shard: uint32(toShard)})
		}
		return
	}
	thread := s.threads[id]
	switch kind := envelope.Kind.(type) {
	case *pb.Envelope_Spawn:
		s.startThread(kind.Spawn)
	case *pb.Envelope_Result:
		s.addResult(kind.Result)
	case *pb.Envelope_Watch:
		if thread == nil {
			s.sendResult(ids.Shard(kind.Watch), &pb.ResultEntry{Thread: envelope.Thread, Ref: s.getResultRef(id), EndClockNs: s.resultEndClocks[s.resultIndexes[id]]})
			break
		}
		if !slices.Contains(thread.Watchers, kind.Watch) {
			thread.Watchers = append(thread.Watchers, kind.Watch)
		}
		s.confirmWatch(ids.Shard(kind.Watch), id)
	case *pb.Envelope_WatchConfirmation:
		s.confirmWatch(s.id, ids.Thread(kind.WatchConfirmation))
	case *pb.Envelope_ForwardedWatch:
		s.reportForwardedWatch(s.id, kind.ForwardedWatch)
	case *pb.Envelope_Message:
		s.deliverMessage(id, kind.Message)
	case *pb.Envelope_Cancel:
		if thread != nil {
			thread.Cancelled = true
			s.changes.woken = id
		}
	case *pb.Envelope_Credit:
		// A fenced owner can get the credit for messages that its successor sent.
		if channel := thread.GetChannels()[kind.Credit.Receiver]; channel != nil {
			channel.OutstandingSize -= kind.Credit.Size
			s.changes.woken = id
		}
	}
}

// GetAddress returns the handle of thread.
func GetAddress(thread *pb.ThreadImage) *pb.ThreadRef {
	return &pb.ThreadRef{Id: thread.Info.Id, Shard: thread.Info.Shard}
}

// GetThreadID returns the id of thread.
func GetThreadID(thread *pb.ThreadImage) ids.Thread { return ids.Thread(thread.Info.Id) }
