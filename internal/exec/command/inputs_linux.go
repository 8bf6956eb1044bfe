package command

import (
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
)

// normalizeDirectory sets fixed modes and times on all files below directory, and changes their owner unless owner is nil.
// It makes directory searchable last, so that no other command can redirect the walk with a link.
func normalizeDirectory(directory supervisor.Directory, owner *kernel.Account) error {
	for _, child := range directory.ListChildren() {
		err := filepath.WalkDir(child, func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			return normalizeFile(path, entry, owner)
		})
		if err != nil {
			return err
		}
	}
	return os.Chmod(string(directory), 0o711)
}

func normalizeFile(path string, entry fs.DirEntry, owner *kernel.Account) error {
	info, err := entry.Info()
	if err != nil {
		return err
	}
	mode := info.Mode().Type() | 0o644
	if info.Mode()&0o100 != 0 {
		mode |= 0o111
	}
	if mode != info.Mode() && mode.Type() != fs.ModeSymlink {
		err = os.Chmod(path, mode)
	}
	if err == nil && owner != nil {
		err = os.Lchown(path, int(owner.Uid), int(owner.Gid))
	}
	if err != nil {
		return err
	}
	times := []unix.Timespec{{Sec: inputTime}, {Sec: inputTime}}
	return os.NewSyscallError("utimensat", unix.UtimesNanoAt(unix.AT_FDCWD, path, times, unix.AT_SYMLINK_NOFOLLOW))
}
