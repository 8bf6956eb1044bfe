package e2e

import (
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"allstop/test/harness"
)

// WaitForProcess returns the host's pid of the process with exactly these arguments. A command knows only the pids of its own namespace.
func WaitForProcess(t *testing.T, arguments ...string) (pid int) {
	t.Helper()
	commandLine := strings.Join(arguments, "\x00") + "\x00"
	harness.WaitUntil(t, strings.Join(arguments, " ")+" runs", func() bool {
		paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
		for _, path := range paths {
			if ReadFile(path) == commandLine {
				pid, _ = strconv.Atoi(filepath.Base(filepath.Dir(path)))
			}
		}
		return pid != 0
	})
	return pid
}
