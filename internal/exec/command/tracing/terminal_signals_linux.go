package tracing

import "golang.org/x/sys/unix"

// IsTerminalInterrupt reports whether the thread is about to receive the SIGINT of a terminal's Ctrl-C. It must run on the tracer's thread.
func (s Stop) IsTerminalInterrupt() bool {
	const sentByKernel = 0x80 // SI_KERNEL
	var signal unix.Siginfo
	return s.GetPendingSignal() == int(unix.SIGINT) && readTraceData(unix.PTRACE_GETSIGINFO, s.TID, &signal) && signal.Code == sentByKernel
}
