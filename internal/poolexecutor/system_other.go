//go:build !linux

package poolexecutor

import (
	"allstop/internal/command"
)

func convertExit(exit command.Exit) int { return exit.Code }
