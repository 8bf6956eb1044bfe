package e2e

import (
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"allstop/test/harness"
)

// ListProcesses returns the host's pids of the processes with exactly these arguments. A command knows only the pids of its own namespace.
func ListProcesses(arguments ...string) (pids []int) {
	commandLine := strings.Join(arguments, "\x00") + "\x00"
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if ReadFile(path) == commandLine {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			pids = append(pids, pid)
		}
	}
	return pids
}

// WaitForProcess returns one result of ListProcesses, once there is any.
func WaitForProcess(t *testing.T, arguments ...string) int {
	t.Helper()
	var pids []int
	harness.WaitUntil(t, strings.Join(arguments, " ")+" runs", func() bool {
		pids = ListProcesses(arguments...)
		return len(pids) > 0
	})
	return pids[len(pids)-1]
}
