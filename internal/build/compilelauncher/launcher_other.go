//go:build !linux

package compilelauncher

import "os"

// RunCompiler fails, because builds of Make need Linux.
func RunCompiler([]string) int {
	_, _ = os.Stderr.WriteString("allstop compile runs on Linux only\n")
	return 2
}
