package backtrace

import (
	"encoding/binary"
	"iter"
)

// locationEntry is a DWARF expression with the addresses at which it is valid.
type locationEntry struct {
	start, end uint64
	program    []byte
}

// locationList is the encoded rest of one list. Its methods panic if that is damaged.
type locationList struct {
	content []byte
	// addresses is the unit's part of .debug_addr.
	addresses   []byte
	baseAddress uint64
}

// The kinds of entries of DWARF 5, whose names begin with DW_LLE.
const (
	entryBaseAddressIndex = iota + 1
	entryStartEndIndexes
	entryStartIndexLength
	entryOffsetPair
	entryDefault
	entryBaseAddress
	entryStartEnd
	entryStartLength
)

func (l *locationList) takeBytes(size uint64) (taken []byte) {
	taken, l.content = l.content[:size:len(l.content)], l.content[size:]
	return taken
}

func (l *locationList) takeAddress() uint64 { return byteOrder.Uint64(l.takeBytes(wordSize)) }

func (l *locationList) takeNumber() uint64 {
	number, size := binary.Uvarint(l.content)
	l.takeBytes(uint64(size))
	return number
}

func (l *locationList) takeIndexedAddress() uint64 {
	return byteOrder.Uint64(l.addresses[l.takeNumber()*wordSize:])
}

// iterateEntries decodes a list of DWARF 5. The reader of package loclist cannot return an entry without code.
func (l *locationList) iterateEntries(yield func(locationEntry) bool) {
	for {
		var entry locationEntry
		switch l.takeBytes(1)[0] {
		case entryBaseAddressIndex:
			l.baseAddress = l.takeIndexedAddress()
			continue
		case entryBaseAddress:
			l.baseAddress = l.takeAddress()
			continue
		case entryStartEndIndexes:
			entry.start, entry.end = l.takeIndexedAddress(), l.takeIndexedAddress()
		case entryStartIndexLength:
			entry.start = l.takeIndexedAddress()
			entry.end = entry.start + l.takeNumber()
		case entryOffsetPair:
			entry.start, entry.end = l.baseAddress+l.takeNumber(), l.baseAddress+l.takeNumber()
		case entryStartEnd:
			entry.start, entry.end = l.takeAddress(), l.takeAddress()
		case entryStartLength:
			entry.start = l.takeAddress()
			entry.end = entry.start + l.takeNumber()
		case entryDefault: // As in GDB, it applies nowhere.
		default:
			return
		}
		if entry.program = l.takeBytes(l.takeNumber()); !yield(entry) {
			return
		}
	}
}

// iterateOldEntries decodes a list of DWARF 2 to 4.
func (l *locationList) iterateOldEntries(yield func(locationEntry) bool) {
	for start, end := l.takeAddress(), l.takeAddress(); start != 0 || end != 0; start, end = l.takeAddress(), l.takeAddress() {
		if start == ^uint64(0) {
			l.baseAddress = end
		} else if !yield(locationEntry{l.baseAddress + start, l.baseAddress + end, l.takeBytes(uint64(byteOrder.Uint16(l.takeBytes(2))))}) {
			return
		}
	}
}

// iterateOldSplitEntries decodes a list of the GNU extension with which DWARF 4 splits a unit.
func (l *locationList) iterateOldSplitEntries(yield func(locationEntry) bool) {
	for {
		var entry locationEntry
		switch l.takeBytes(1)[0] {
		case entryStartEndIndexes:
			entry.start, entry.end = l.takeIndexedAddress(), l.takeIndexedAddress()
		case entryStartIndexLength:
			entry.start = l.takeIndexedAddress()
			entry.end = entry.start + uint64(byteOrder.Uint32(l.takeBytes(4)))
		default:
			return
		}
		if entry.program = l.takeBytes(uint64(byteOrder.Uint16(l.takeBytes(2)))); !yield(entry) {
			return
		}
	}
}

// findLocation returns the program for address, or nil. GCC gives the entry of a function an empty range for the value
// that a parameter has before the first statements, which may have no code. As in GDB, that one counts there.
func findLocation(entries iter.Seq[locationEntry], address uint64, isFunctionEntry bool) []byte {
	for entry := range entries {
		if entry.start <= address && address < entry.end || isFunctionEntry && entry.start == address && entry.end == address {
			return entry.program
		}
	}
	return nil
}
