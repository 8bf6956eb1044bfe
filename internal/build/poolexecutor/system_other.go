//go:build !linux

package poolexecutor

import (
	"allstop/internal/exec/command"
)

func convertExit(exit command.Exit) int { return exit.Code }
