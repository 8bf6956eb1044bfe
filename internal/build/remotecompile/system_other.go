//go:build !linux

package remotecompile

import (
	"allstop/internal/exec/command"
)

func convertExit(exit command.Exit) int { return exit.Code }
