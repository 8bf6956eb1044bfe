//go:build !linux

package userfiles

import (
	"errors"
	"io/fs"
	"os"
)

// Nodes run only programs for Linux, so no job gets to use these functions.

func newFileStamp(fs.FileInfo) fileStamp { return fileStamp{} }
func countLinks(fs.FileInfo) int         { return 0 }
func openFile(string) (*os.File, error)  { return nil, errors.ErrUnsupported }
func readFileClock() int64               { return 0 }
func readUmask() uint32                  { return 0 }
