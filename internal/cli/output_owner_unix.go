//go:build unix

package cli

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"
)

// copyOwner gives file the owner and group in info. A failure wraps fs.ErrPermission.
func copyOwner(file io.Writer, info fs.FileInfo) error {
	status := info.Sys().(*syscall.Stat_t)
	if err := file.(*os.File).Chown(int(status.Uid), int(status.Gid)); err != nil {
		return errors.Join(fs.ErrPermission, err)
	}
	return nil
}
