//go:build !amd64

package tracing

// writeContinuations exists only for x86-64. Elsewhere, tracing can shorten a blocking write.
type writeContinuations struct{}

func (*writeContinuations) isContinuing(int) bool                 { return false }
func (*writeContinuations) beginContinuation(Stop, Follower) bool { return false }
func (*writeContinuations) handleStop(Stop, bool) bool            { return false }
