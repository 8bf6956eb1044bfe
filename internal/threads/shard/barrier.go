package shard

import "allstop/internal/base/pb"

// RecordBarrier appends a record that changes nothing, and returns its index. Its commit proves that no
// recovery had completed when it was appended.
func (s *Shard) RecordBarrier() (index uint64, effects Effects) {
	s.appendRecord(&pb.Record{})
	s.effects.NeedsFlush = true
	return s.lastIndex, s.takeEffects()
}
