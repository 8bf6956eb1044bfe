package backtrace

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// guardedMemory has the byte 1 at every address, except in the pages with the listed indexes.
type guardedMemory []int

func (m guardedMemory) ReadAt(buffer []byte, offset int64) (int, error) {
	for index := range buffer {
		if slices.Contains(m, (int(offset)+index)/os.Getpagesize()) {
			return index, syscall.EIO
		}
		buffer[index] = 1
	}
	return len(buffer), nil
}

func TestCoreHasExactlyTheReadablePages(t *testing.T) {
	const pageCount = 6
	pageSize := os.Getpagesize()
	image := &Image{Mappings: []Mapping{{End: uint64(pageCount * pageSize), HasOwnContent: true}}}
	for _, guards := range []guardedMemory{{}, {0}, {5}, {1, 2, 4}} {
		core, err := os.Create(filepath.Join(t.TempDir(), "core"))
		require.NoError(t, err)
		segments, err := WriteCore(t.Context(), core, image, ProcessMemory{Content: guards, PageMap: bytes.NewReader(bytes.Repeat([]byte{0xff}, pageCount*wordSize))})
		require.NoError(t, err)
		for page := range pageCount {
			word, err := addressSpace{segments, core}.readWord(uint64(page * pageSize))
			if slices.Contains(guards, page) {
				require.Error(t, err, "page %d with guards %v", page, guards)
			} else {
				require.Equal(t, uint64(0x0101010101010101), word, "page %d with guards %v", page, guards)
			}
		}
		require.NoError(t, core.Close())
	}
}
