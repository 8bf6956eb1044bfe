package backtrace

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os"
	"path"
)

// systemDebugDirectory is where distributions install debug information.
const systemDebugDirectory = "/usr/lib/debug"

// debugFiles finds debug information outside a module, where GDB looks for it, below the root directory of a process.
type debugFiles struct {
	// root is nil if only openMissingFile may be used.
	root *os.File
	// openMissingFile is the argument of NewUnwinder.
	openMissingFile func(path string) *os.File
	// mappedFiles has the results of mapPath.
	mappedFiles []*mappedFile
}

// mapPath returns nil unless filePath is an ELF file.
func (d *debugFiles) mapPath(filePath string) *mappedFile {
	file, _, err := OpenFile(d.root, filePath)
	if err != nil {
		if file = d.openMissingFile(filePath); file == nil {
			return nil
		}
	}
	defer file.Close()
	mapped, err := mapFile(file)
	if err == nil {
		d.mappedFiles = append(d.mappedFiles, mapped)
	}
	return mapped
}

// findDebugFile returns the file that the build id or the .gnu_debuglink of file names, or else file itself.
func (d *debugFiles) findDebugFile(file *mappedFile, filePath string) *mappedFile {
	if buildID := file.readBuildID(); buildID != nil {
		if found := d.mapPath(fmt.Sprintf("%s/.build-id/%x/%x.debug", systemDebugDirectory, buildID[:1], buildID[1:])); found != nil {
			return found
		}
	}
	// The section holds a file name, padding and the CRC-32 of that file.
	name, rest, _ := bytes.Cut(file.readSection(".gnu_debuglink"), []byte{0})
	if directory := path.Dir(filePath); len(rest) >= crc32.Size {
		for _, parent := range []string{directory, directory + "/.debug", systemDebugDirectory + directory} {
			found := d.mapPath(path.Join(parent, string(name)))
			if found != nil && crc32.ChecksumIEEE(found.content) == byteOrder.Uint32(rest[len(rest)-crc32.Size:]) {
				return found
			}
		}
	}
	return file
}
