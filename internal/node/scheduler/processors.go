package scheduler

import (
	"os"
	"runtime"

	"allstop/internal/language/interpreter/guard"
)

// spareProcessorCount exceeds the goroutines that a saturated node keeps busy beside Starlark: the readers
// and writers of its links, and the garbage collector. journal/control-isolation.md has the measurements.
const spareProcessorCount = 7

// ConfigureProcessors gives Go more processors than the machine has CPUs, unless GOMAXPROCS is set, and returns
// the size for NewPool. Go's run queue is first in, first out, so there a directive would wait behind all messages.
// With a free processor it gets a thread at once, and the kernel prefers a thread that has slept to busy ones.
func ConfigureProcessors() (permitCount int) {
	permitCount = max(guard.GetCPUCount()-1, 1)
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(permitCount + spareProcessorCount)
	} else {
		runtime.GOMAXPROCS(permitCount + 1)
	}
	return permitCount
}
