package shard

import (
	"errors"
	"fmt"

	"allstop/internal/base/pb"
)

// ValidateBatch refuses a batch that lacks a part which its receiver reads, or names a shard from shardLimit on, since those ids size arrays.
func ValidateBatch(batch *pb.EnvelopeBatch, shardLimit uint32) error {
	highestShard, isComplete := batch.FromShard, true
	addMessage := func(message *pb.ThreadMessage) {
		highestShard, isComplete = max(highestShard, message.GetFrom().GetShard()), isComplete && message.GetFrom() != nil
	}
	for _, envelope := range batch.Envelopes {
		switch kind := envelope.Kind.(type) {
		case *pb.Envelope_Message:
			addMessage(kind.Message)
		case *pb.Envelope_Spawn:
			highestShard, isComplete = max(highestShard, kind.Spawn.GetInfo().GetShard()), isComplete && kind.Spawn.GetInfo().GetId() != 0
			for _, watcher := range kind.Spawn.GetWatchers() {
				highestShard = max(highestShard, watcher)
			}
			for _, message := range kind.Spawn.GetMailbox() {
				addMessage(message)
			}
		case *pb.Envelope_Watch:
			highestShard, isComplete = max(highestShard, kind.Watch), isComplete && envelope.Thread != 0
		}
	}
	switch {
	case !isComplete:
		return errors.New("an envelope lacks its sender or its thread")
	case highestShard >= shardLimit:
		return fmt.Errorf("it names shard %d, expected below %d", highestShard, shardLimit)
	}
	return nil
}
