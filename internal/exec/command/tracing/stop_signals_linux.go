package tracing

import (
	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// getSignalToDeliver is GetPendingSignal, but returns 0 for a terminal's stop signal that SIGCONT has overtaken, as the kernel discards a queued one.
// Ctrl-Z also stops a tracer in the same process group, and a handler that ran only after `fg` would stop its process again.
func (s Stop) getSignalToDeliver() int {
	signal := s.GetPendingSignal()
	switch unix.Signal(signal) {
	case unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU:
		if kernel.HasSignal(kernel.ReadThreadStatus(s.TID), "ShdPnd:", unix.SIGCONT) {
			return 0
		}
	}
	return signal
}
