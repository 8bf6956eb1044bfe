package backtrace

import (
	"bytes"
	"slices"
	"sort"

	"github.com/go-delve/delve/pkg/dwarf/frame"
)

// The index in .eh_frame_hdr follows a header of frameIndexOffset bytes. Each of its rows has the address of a
// function and that of its entry, as 32-bit distances from the section, and they are sorted by the former.
const frameIndexOffset, frameIndexRowSize = 12, 8

// frameIndexPrefix is the version and the encodings of that layout, which all linkers write.
var frameIndexPrefix = []byte{1, 0x1b, 0x03, 0x3b}

// findFrameEntry returns nil if no call frame information covers address.
func (m *module) findFrameEntry(address uint64) *frame.FrameDescriptionEntry {
	entries, hasIndex := m.parseIndexedEntry(address)
	if !hasIndex {
		entries = m.getExceptionFrames()
	}
	entry, err := entries.FDEForPC(address)
	if err != nil {
		entry, _ = m.getDebugFrames().FDEForPC(address)
	}
	return entry
}

// parseIndexedEntry parses only the entry of .eh_frame that may cover address, since a compiler has tens of thousands.
// A static executable may lack the index. A damaged one causes a panic, which unwindThread reports.
func (m *module) parseIndexedEntry(address uint64) (entries frame.FrameDescriptionEntries, hasIndex bool) {
	index, content := m.readSection(".eh_frame_hdr"), m.readSection(".eh_frame")
	if len(index) < frameIndexOffset || !bytes.HasPrefix(index, frameIndexPrefix) || content == nil {
		return nil, false
	}
	indexAddress := m.Section(".eh_frame_hdr").Addr
	readAddress := func(row, column int) uint64 {
		return indexAddress + uint64(int32(byteOrder.Uint32(index[frameIndexOffset+row*frameIndexRowSize+4*column:])))
	}
	rowCount := min(int(byteOrder.Uint32(index[8:])), (len(index)-frameIndexOffset)/frameIndexRowSize)
	row := sort.Search(rowCount, func(row int) bool { return readAddress(row, 0) > address }) - 1
	if row < 0 {
		return nil, true
	}
	// A record starts with its length. The next field of an entry is its distance from the record that it shares with others.
	readRecord := func(offset uint64) []byte {
		return content[offset : offset+4+uint64(byteOrder.Uint32(content[offset:]))]
	}
	entryAddress := readAddress(row, 1)
	entryOffset := entryAddress - m.Section(".eh_frame").Addr
	entry := readRecord(entryOffset)
	common := readRecord(entryOffset + 4 - uint64(byteOrder.Uint32(entry[4:])))
	pair := slices.Concat(common, entry)
	byteOrder.PutUint32(pair[len(common)+4:], uint32(len(common)+4))
	return parseFrameEntries(pair, entryAddress-uint64(len(common))), true
}

// parseFrameEntries parses .eh_frame at sectionAddress, or .debug_frame if that is 0. A damaged section has no entries.
func parseFrameEntries(content []byte, sectionAddress uint64) frame.FrameDescriptionEntries {
	entries, _ := frame.Parse(content, byteOrder, 0, wordSize, sectionAddress)
	return entries.Append(nil) // This sorts them.
}
