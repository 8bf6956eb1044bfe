//go:build !linux

package poolexecutor

import (
	"io/fs"
	"time"

	"allstop/internal/command"
)

func getChangeTime(info fs.FileInfo) time.Time { return info.ModTime() }

func countLinks(fs.FileInfo) int { return 1 }

func convertExit(exit command.Exit) int { return exit.Code }
