package backtrace

import (
	"context"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"
)

const (
	// copyPageCount is the number of pages that one step copies from a process.
	copyPageCount = 4096
	// seekData and seekHole are Linux's SEEK_DATA and SEEK_HOLE.
	seekData, seekHole = 3, 4
)

// ProcessMemory has the files in /proc from which the memory of a stopped process is read.
type ProcessMemory struct {
	// Content is the file mem, and PageMap the file pagemap.
	Content, PageMap io.ReaderAt
	// OpenMappedFile returns the regular file behind a mapping, or nil.
	OpenMappedFile func(Mapping) *os.File
}

// pageCopier reads from ProcessMemory.Content only the pages that the process has. Reading any other would allocate it for the process.
type pageCopier struct {
	ProcessMemory
	core     io.WriterAt
	pageSize uint64
	buffer   []byte
	// unreadOffsets has the offsets in the core file of the pages of the present mapping that could not be read.
	unreadOffsets []uint64
}

// copyMapping writes mapping to the core file from offset, and returns the parts whose content it has determined.
func (c *pageCopier) copyMapping(ctx context.Context, mapping Mapping, offset uint64) (parts []Segment, _ error) {
	c.unreadOffsets = nil
	segments, err := c.copyContent(ctx, mapping, offset)
	slices.Sort(c.unreadOffsets)
	unread := slices.Compact(c.unreadOffsets)
	for _, rest := range segments {
		for ; len(unread) > 0 && unread[0]-rest.Offset < rest.End-rest.Start; unread = unread[1:] {
			gapStart := rest.Start + unread[0] - rest.Offset
			parts = append(parts, Segment{Start: rest.Start, End: gapStart, Offset: rest.Offset})
			rest.Start, rest.Offset = gapStart+c.pageSize, unread[0]+c.pageSize
		}
		parts = append(parts, rest)
	}
	return slices.DeleteFunc(parts, func(part Segment) bool { return part.Start == part.End }), err
}

// copyContent is copyMapping, except that its result includes the pages of c.unreadOffsets.
func (c *pageCopier) copyContent(ctx context.Context, mapping Mapping, offset uint64) ([]Segment, error) {
	whole := Segment{Start: mapping.Start, End: mapping.End, Offset: offset}
	switch {
	case mapping.IsExcluded:
		return nil, nil
	case mapping.Path == vdsoPath:
		return []Segment{whole}, c.copyRange(c.Content, whole.Start, whole.End-whole.Start, offset)
	case !mapping.HasOwnContent && mapping.Offset == 0 && mapping.Flags&elf.PF_R != 0:
		// GDB compares the build id in the first page with that of the file.
		whole.End = whole.Start + c.pageSize
		return []Segment{whole}, c.copyRange(c.Content, whole.Start, c.pageSize, offset)
	case !mapping.HasOwnContent:
		return nil, nil
	case !mapping.isFile():
		_, err := c.copyPresentPages(ctx, whole)
		return []Segment{whole}, err
	}
	// An absent page has the content of the file, which another process may have written.
	file := c.OpenMappedFile(mapping)
	if file == nil {
		return c.copyPresentPages(ctx, whole)
	}
	defer file.Close()
	err := c.copyFileExtents(ctx, file, mapping.Offset, whole)
	if err == nil && !mapping.IsShared {
		_, err = c.copyPresentPages(ctx, whole)
	}
	return []Segment{whole}, err
}

// copyFileExtents fills segment with the data of file from fileOffset, and leaves its holes.
func (c *pageCopier) copyFileExtents(ctx context.Context, file *os.File, fileOffset uint64, segment Segment) error {
	for position, end := fileOffset, fileOffset+segment.End-segment.Start; ctx.Err() == nil; {
		dataStart, err := file.Seek(int64(position), seekData)
		if errors.Is(err, syscall.ENXIO) || err == nil && uint64(dataStart) >= end {
			return nil
		}
		holeStart, holeErr := file.Seek(dataStart, seekHole)
		if err := errors.Join(err, holeErr); err != nil {
			return err
		}
		dataEnd := min(uint64(holeStart), end)
		for position = uint64(dataStart); position < dataEnd && ctx.Err() == nil; {
			size := min(dataEnd-position, copyPageCount*c.pageSize)
			if err := c.copyRange(file, position, size, segment.Offset+position-fileOffset); err != nil {
				return err
			}
			position += size
		}
	}
	return ctx.Err()
}

// copyPresentPages copies the pages of segment that are present or swapped, and returns their ranges.
func (c *pageCopier) copyPresentPages(ctx context.Context, segment Segment) (copied []Segment, _ error) {
	const presentOrSwapped = 3 << 62
	entries := make([]byte, copyPageCount*wordSize)
	for address := segment.Start; address < segment.End && ctx.Err() == nil; address += copyPageCount * c.pageSize {
		pageCount := min(copyPageCount, (segment.End-address)/c.pageSize)
		if _, err := c.PageMap.ReadAt(entries[:pageCount*wordSize], int64(address/c.pageSize*wordSize)); err != nil {
			return nil, fmt.Errorf("read the page map at address %#x: %w", address, err)
		}
		for first := uint64(0); first < pageCount; first++ {
			end := first
			for end < pageCount && byteOrder.Uint64(entries[end*wordSize:])&presentOrSwapped != 0 {
				end++
			}
			if start := address + first*c.pageSize; end > first {
				part := Segment{Start: start, End: address + end*c.pageSize, Offset: segment.Offset + start - segment.Start}
				if err := c.copyRange(c.Content, part.Start, part.End-part.Start, part.Offset); err != nil {
					return nil, err
				}
				copied = append(copied, part)
			}
			first = end
		}
	}
	return copied, ctx.Err()
}

// copyRange adds each page that source refuses, such as a guard page, to c.unreadOffsets, and continues after it.
func (c *pageCopier) copyRange(source io.ReaderAt, sourceOffset, size, offset uint64) error {
	if uint64(len(c.buffer)) < size {
		c.buffer = make([]byte, size)
	}
	for position := uint64(0); position < size; {
		readSize, _ := source.ReadAt(c.buffer[:size-position], int64(sourceOffset+position)) // readSize locates the error.
		if _, err := c.core.WriteAt(c.buffer[:readSize], int64(offset+position)); err != nil {
			return err
		}
		if position += uint64(readSize); position < size {
			pageOffset := (offset + position) / c.pageSize * c.pageSize
			c.unreadOffsets, position = append(c.unreadOffsets, pageOffset), pageOffset+c.pageSize-offset
		}
	}
	return nil
}
