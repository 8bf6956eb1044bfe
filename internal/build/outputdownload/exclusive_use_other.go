//go:build !linux

package outputdownload

import (
	"errors"
	"io/fs"
)

func checkExclusiveUse(string, fs.FileInfo) error { return errors.ErrUnsupported }

func isOpenForWriting(string) bool { return true }

func renameExclusively(source, target string) error { return renameIfAbsent(source, target) }
