package health

import (
	"fmt"
	"math/bits"
	"time"
)

// A node lags once minLateCount of its last 16 checks have begun more than maxWakeupDelay late, and until none of them has.
const (
	maxWakeupDelay = 50 * time.Millisecond
	minLateCount   = 8
)

var lagReason = fmt.Sprintf("the agent often waits over %v for the CPU", maxWakeupDelay)

// lagMeter detects a machine that starves the agent, as a CPU quota, swapping or another tenant does.
type lagMeter struct {
	// lateChecks has a bit for each recent check, the latest in the lowest.
	lateChecks uint16
	reason     string
}

// addWakeupDelay returns why the node lags, or "".
func (m *lagMeter) addWakeupDelay(delay time.Duration) string {
	if m.lateChecks <<= 1; delay > maxWakeupDelay {
		m.lateChecks |= 1
	}
	if m.lateChecks == 0 {
		m.reason = ""
	} else if bits.OnesCount16(m.lateChecks) >= minLateCount {
		m.reason = lagReason
	}
	return m.reason
}
