//go:build !linux

package poolexecutor

import (
	"io/fs"
	"time"
)

func getChangeTime(info fs.FileInfo) time.Time { return info.ModTime() }

func countLinks(fs.FileInfo) int { return 1 }
