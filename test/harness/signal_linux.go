package harness

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
)

var runnableState = regexp.MustCompile(`(?m)^State:\s+[RS]`)

// waitForSignal returns once a SIGSTOP has stopped every thread of the process. One thread takes the
// signal, and until it is scheduled the others can still answer requests.
func waitForSignal(t testing.TB, pid int, signal os.Signal) {
	t.Helper()
	if signal != syscall.SIGSTOP {
		return
	}
	WaitUntil(t, fmt.Sprintf("process %d has stopped", pid), func() bool {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
		return !slices.ContainsFunc(paths, func(path string) bool {
			status, _ := os.ReadFile(path) // The thread may have exited.
			return runnableState.Match(status)
		})
	})
}
