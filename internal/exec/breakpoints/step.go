package breakpoints

import "allstop/internal/base/pb"

// Step is a debugger's step of one thread of a command. It ends with a hit that has the id of Request.
type Step struct {
	Request *pb.Step
	// IsAlone keeps all other threads of the command stopped.
	IsAlone bool
	// HandleWait runs in its own goroutine, perhaps repeatedly, if the step cannot end while IsAlone is set.
	HandleWait func()
}
