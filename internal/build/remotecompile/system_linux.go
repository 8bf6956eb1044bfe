package remotecompile

import (
	"syscall"

	"allstop/internal/build/ninjabuild"
	"allstop/internal/exec/command"
)

// convertExit returns Ninja's code for exit.
func convertExit(exit command.Exit) int {
	if exit.Signal != 0 {
		return ninjabuild.GetExitCode(syscall.WaitStatus(exit.Signal))
	}
	return exit.Code
}
