//go:build unix

package artifact

import (
	"io/fs"
	"syscall"
)

func getGroupID(info fs.FileInfo) uint32 { return info.Sys().(*syscall.Stat_t).Gid }
