package fileview

// RecordShortTransfer keeps the result of the ended command out of the cache, because one of its system calls may have kept a partial count.
func (s *Session) RecordShortTransfer() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordSideEffect("the node interrupted one of its transfers, and could not complete it")
}
