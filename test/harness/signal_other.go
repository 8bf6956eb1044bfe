//go:build !linux

package harness

import (
	"os"
	"testing"
)

// waitForSignal has nothing to wait for, since members run only on Linux.
func waitForSignal(testing.TB, int, os.Signal) {}
