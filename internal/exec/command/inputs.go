package command

import "io/fs"

// inputTime is the modification and access time of every input: 2000-01-01 in
// Unix time. ZIP files cannot store a time before 1980.
const inputTime = 946684800

// IsUnchangedInput reports whether info is that of a regular input file of the given size that its command has not written.
func IsUnchangedInput(info fs.FileInfo, size int64) bool {
	return info.Mode().IsRegular() && info.Size() == size && info.ModTime().Unix() == inputTime
}
