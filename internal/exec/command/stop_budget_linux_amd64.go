package command

import "time"

// timeoutPerStop is the part of a timeout that pays for one ptrace stop. A stop takes up to about a tenth of that.
const timeoutPerStop = time.Millisecond

// stopBudget bounds the share of a command's timeout that its tracer uses. It counts stops, since the switches to the tracer and back
// cannot be measured. The zero value has no bound.
type stopBudget struct {
	timeout   time.Duration
	stopCount int64
}

func (b *stopBudget) recordStop() { b.stopCount++ }

func (b *stopBudget) isExhausted() bool {
	return b.timeout > 0 && b.stopCount > int64(b.timeout/timeoutPerStop)
}
