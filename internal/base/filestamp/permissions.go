package filestamp

import (
	"io/fs"
	"os"
)

// AllowReading gives the owner of the regular file or directory name in root the permission to read it, and to search a directory.
// It does nothing for another type of file.
func AllowReading(root *os.Root, name string) error {
	info, err := root.Lstat(name)
	if err != nil {
		return err
	}
	permissions := map[fs.FileMode]fs.FileMode{0: 0o400, fs.ModeDir: 0o500}[info.Mode().Type()]
	if info.Mode()&permissions == permissions {
		return nil
	}
	return root.Chmod(name, info.Mode()|permissions)
}
