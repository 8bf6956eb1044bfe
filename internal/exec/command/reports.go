package command

import (
	"sync"
	"sync/atomic"

	"allstop/internal/base/wakeup"
)

// reportRequest asks for the traps with which a command stops at the reports that do not end its processes. Only a command that
// executes a program with such a sanitizer pays for them, and only while a debugger is attached.
type reportRequest struct {
	isNeeded           atomic.Bool
	breakpointsChanged wakeup.Signal
	// settled closes once the traps will be inserted, or the command is ending.
	settled chan struct{}
	settle  func()
}

func newReportRequest(breakpointsChanged wakeup.Signal) *reportRequest {
	settled := make(chan struct{})
	return &reportRequest{breakpointsChanged: breakpointsChanged, settled: settled, settle: sync.OnceFunc(func() { close(settled) })}
}

// isRequested is false if r is nil.
func (r *reportRequest) isRequested() bool { return r != nil && r.isNeeded.Load() }
