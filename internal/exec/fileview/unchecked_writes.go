package fileview

// RecordUncheckedWrites keeps the result of the ended command out of the cache, because the node cannot tell whether a disk has refused a write.
func (s *Session) RecordUncheckedWrites() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordSideEffect("it traced one of its threads, so the node could not check its writes to the disk")
}
