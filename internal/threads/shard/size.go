package shard

import "allstop/internal/base/pb"

// Approximate sizes in memory, in addition to the encoded content.
const (
	messageOverhead  = 256
	mapEntryOverhead = 64
	// linkOverhead covers a pb.LinkImage and a peer. waitMemberOverhead covers a waitMember, its handle, and its entries in maps and lists.
	linkOverhead       = 256
	waitMemberOverhead = 160
)

// EstimateMemory returns the approximate size of the shard in bytes. It takes time proportional to its threads and messages.
func (s *Shard) EstimateMemory() int {
	state := s.state
	encodedSize := state.results.SizeVT() + state.lineage.SizeVT() + state.archive.SizeVT() + state.unsavedLogSize
	messageCount := 0
	entryCount := len(state.resultIndexes) + len(state.watched) + len(state.forwards) + 2*len(state.lineageOffsets) + len(state.publishedKeys)
	for _, thread := range state.threads {
		encodedSize += thread.SizeVT()
		messageCount += len(thread.Mailbox)
		entryCount += len(thread.Channels) + len(thread.Uncredited)
	}
	for _, result := range state.reportedResults {
		encodedSize += result.SizeVT()
	}
	for _, batch := range state.spans {
		encodedSize += batch.SizeVT()
	}
	addEnvelopes := func(envelopes []*pb.Envelope) {
		messageCount += len(envelopes)
		for _, envelope := range envelopes {
			encodedSize += envelope.SizeVT()
		}
	}
	for _, link := range state.links {
		addEnvelopes(link.Outbox)
	}
	for index := range s.peers {
		addEnvelopes(s.peers[index].inbox)
	}
	// The event log holds a second copy, as an image or as records, until the backups have it.
	return 2*encodedSize + messageCount*messageOverhead + entryCount*mapEntryOverhead +
		max(len(state.links), len(s.peers))*linkOverhead + s.waitMemberCount*waitMemberOverhead
}
