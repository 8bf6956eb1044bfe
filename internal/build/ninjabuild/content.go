package ninjabuild

import (
	"io"
	"os"
	"sync"
	"syscall"

	"github.com/cespare/xxhash/v2"
)

// maxHashedSize excludes the files whose reading would delay a build.
const maxHashedSize = 64 << 20

var readBuffers = sync.Pool{New: func() any { return new([64 << 10]byte) }}

// hashContent returns 0 for a file that is unreadable, not regular, or larger than maxHashedSize.
func (d *directory) hashContent(name string, status fileStatus) uint64 {
	hasher := xxhash.New()
	if status.kind != kindRegular || status.size > maxHashedSize || status.size > 0 && d.copyContent(hasher, name) != nil {
		return 0
	}
	return hasher.Sum64()
}

// hashInput is hashContent for a file of any size.
func (d *directory) hashInput(name string, status fileStatus) uint64 {
	status.size = min(status.size, maxHashedSize)
	return d.hashContent(name, status)
}

// hashFile is hashContent for an open file.
func hashFile(file *os.File) (uint64, error) {
	hasher := xxhash.New()
	err := copyFile(hasher, file)
	return hasher.Sum64(), err
}

func (d *directory) copyContent(destination io.Writer, name string) error {
	// The flag prevents blocking if a FIFO has replaced the file, and saves package os four calls of fcntl.
	file, err := os.OpenFile(d.resolvePath(name), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	return copyFile(destination, file)
}

func copyFile(destination io.Writer, file *os.File) error {
	buffer := readBuffers.Get().(*[64 << 10]byte)
	defer readBuffers.Put(buffer)
	_, err := io.CopyBuffer(destination, struct{ io.Reader }{file}, buffer[:])
	return err
}
