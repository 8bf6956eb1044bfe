package command

import (
	"io/fs"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// blockSize is the unit of unix.Stat_t.Blocks.
const blockSize = 512

// measureTree counts blocks, because files may be sparse. It skips what it cannot read.
func (p *linuxPlatform) measureTree(path string) (usage DiskUsage) {
	_ = filepath.WalkDir(path, func(child string, _ fs.DirEntry, _ error) error {
		if status := new(unix.Stat_t); unix.Lstat(child, status) == nil {
			usage.addUsage(DiskUsage{status.Blocks * blockSize, 1})
		}
		return nil
	})
	return usage
}

func (t *supervisedTree) measureUnlinkedFiles() (usage DiskUsage) {
	var directory, file unix.Stat_t
	threads, _ := listDescendantThreads(t.supervisor.process.Process.Pid)
	if unix.Stat(string(t.directory), &directory) != nil {
		return usage
	}
	isListed, isCounted := map[int]bool{}, map[uint64]bool{}
	for _, thread := range threads {
		if thread.state == stateExited || isListed[thread.pid] {
			continue
		}
		isListed[thread.pid] = true
		paths, _ := filepath.Glob(thread.getPath() + "fd/*")
		for _, path := range paths {
			if unix.Stat(path, &file) == nil && file.Nlink == 0 && file.Dev == directory.Dev && !isCounted[file.Ino] {
				isCounted[file.Ino] = true
				usage.addUsage(DiskUsage{file.Blocks * blockSize, 1})
			}
		}
	}
	return usage
}
