package poolexecutor

import (
	"io/fs"
	"syscall"
	"time"

	"allstop/internal/command"
	"allstop/internal/ninjabuild"
)

// getChangeTime returns a time that also advances if a file gets an old modification time, or is moved into place.
func getChangeTime(info fs.FileInfo) time.Time {
	return time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix())
}

func countLinks(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Nlink) }

// convertExit returns Ninja's code for exit.
func convertExit(exit command.Exit) int {
	if exit.Signal != 0 {
		return ninjabuild.GetExitCode(syscall.WaitStatus(exit.Signal))
	}
	return exit.Code
}
