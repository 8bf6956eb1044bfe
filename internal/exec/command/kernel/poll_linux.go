package kernel

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minimumPollInterval and maximumPollInterval bound the time between two checks of a freeze.
	minimumPollInterval = 100 * time.Microsecond
	maximumPollInterval = 10 * time.Millisecond
	// BoostCompletionTimeout is how long a freeze that has raised priorities continues after a
	// thaw was requested. Unless the tree is frozen when the priorities are restored, a fork
	// may be in progress whose child keeps the raised priority.
	BoostCompletionTimeout = 50 * time.Millisecond
)

// SleepBetweenPolls sleeps for elapsed/16, clamped to the poll intervals above. elapsed is the time since the first poll.
func SleepBetweenPolls(elapsed time.Duration) {
	// Go's timers have a resolution of a millisecond in an idle process.
	interval := unix.NsecToTimespec(int64(min(max(elapsed/16, minimumPollInterval), maximumPollInterval)))
	_ = unix.Nanosleep(&interval, nil)
}
