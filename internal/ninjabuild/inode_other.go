//go:build !linux

package ninjabuild

import (
	"io/fs"
	"os"
	"time"
)

func getInodeStatus(info fs.FileInfo) (changeTime time.Time, inode uint64) { return info.ModTime(), 0 }

func touchFile(path string) error { return os.Chtimes(path, time.Now(), time.Now()) }
