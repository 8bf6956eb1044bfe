package archive

import (
	"io/fs"
	"os"
	"path"
)

// RootFS is the fs.ReadLinkFS of Directory in Root. Unlike Root.FS, it accepts names that are not UTF-8.
type RootFS struct {
	Root      *os.Root
	Directory string
}

// Open implements fs.FS.
func (f RootFS) Open(name string) (fs.File, error) {
	return f.Root.Open(path.Join(f.Directory, name))
}

// ReadLink implements fs.ReadLinkFS.
func (f RootFS) ReadLink(name string) (string, error) {
	return f.Root.Readlink(path.Join(f.Directory, name))
}

// Lstat implements fs.ReadLinkFS.
func (f RootFS) Lstat(name string) (fs.FileInfo, error) {
	return f.Root.Lstat(path.Join(f.Directory, name))
}
