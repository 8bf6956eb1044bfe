// Package inspector reads the state of processes that cannot run: their threads, memory and crashes. It
// includes the helper process that computes their stacks.
package inspector

import (
	"allstop/internal/base/pb"
	"allstop/internal/exec/backtrace"
)

// SavedProcess is a process with a core file, whose path is relative to the command's directory.
type SavedProcess struct {
	Summary  *pb.NativeProcess
	Image    *backtrace.Image
	CorePath string
}
