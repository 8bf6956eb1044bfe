//go:build !amd64

package tracing

import "sync/atomic"

// transferContinuations completes calls only on x86-64. Elsewhere, any freeze can have shortened a transfer.
type transferContinuations struct {
	isUncertain   atomic.Bool
	skipsListings bool
}

func newTransferContinuations() *transferContinuations                     { return &transferContinuations{} }
func (*transferContinuations) mayBeShort(int) bool                         { return false }
func (*transferContinuations) isContinuing(int) bool                       { return false }
func (*transferContinuations) recordInterruption(int)                      {}
func (w *transferContinuations) recordFreeze()                             { w.isUncertain.Store(true) }
func (*transferContinuations) beginContinuation(Stop, Follower, bool) bool { return false }
func (*transferContinuations) handleStop(Stop, bool) bool                  { return false }
