// Package kernel wraps the Linux interfaces that the agent and its helper processes share: /proc, cgroups,
// priorities, accounts, threads, and the socket to a helper.
package kernel

import (
	"errors"
	"time"
)

// StaleRemovalTimeout bounds the wait for the supervisors of an earlier agent to kill their commands.
const StaleRemovalTimeout = 5 * time.Second

// RetryWhile repeats operation while it fails with transientError, for at most timeout.
func RetryWhile(transientError error, timeout time.Duration, operation func() error) error {
	deadline := time.Now().Add(timeout)
	for {
		err := operation()
		if !errors.Is(err, transientError) || time.Now().After(deadline) {
			return err
		}
		time.Sleep(time.Millisecond)
	}
}
