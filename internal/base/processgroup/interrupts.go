package processgroup

import (
	"os"
	"os/signal"
)

// CatchInterrupts keeps SIGINT from ending this process until stopCatching is called. It is for the lifetime of a
// command in the process group of this process, which may handle any number of Ctrl-C, as under Ninja.
func CatchInterrupts() (stopCatching func()) {
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt)
	return func() { signal.Stop(interrupts) }
}
