package kernel

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minimumPollInterval and maximumPollInterval bound the time between two checks of a freeze.
	minimumPollInterval = 100 * time.Microsecond
	maximumPollInterval = 10 * time.Millisecond
	// BoostCompletionTimeout is how long a freeze that has raised priorities continues despite a thaw.
	// Only in a frozen tree is no fork under way whose child would keep the raised priority.
	BoostCompletionTimeout = 50 * time.Millisecond
)

// SleepBetweenPolls sleeps for longer, the more time has elapsed since the first poll.
func SleepBetweenPolls(elapsed time.Duration) {
	// Go's timers have a resolution of a millisecond in an idle process.
	interval := unix.NsecToTimespec(int64(min(max(elapsed/16, minimumPollInterval), maximumPollInterval)))
	_ = unix.Nanosleep(&interval, nil)
}
