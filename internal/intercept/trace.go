package intercept

// TraceHandler is a Handler that also learns of each call of ptrace, before the kernel performs it.
type TraceHandler interface {
	HandleTraceCall()
}
