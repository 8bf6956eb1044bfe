package backtrace

import (
	"bytes"
	"cmp"
	"debug/dwarf"
	"encoding/binary"
	"path"
	"slices"
)

// The headers that precede the tables of a split unit, in 32-bit DWARF 5, and the opcode DW_RLE_base_address.
const (
	stringOffsetsHeaderSize = 8
	rangeListsHeaderSize    = 12
	baseAddressOpcode       = 5
)

// The attributes of the GNU extension with which DWARF 4 splits a unit.
const (
	gnuDwoName dwarf.Attr = 0x2130 + iota
	gnuDwoID
	gnuRangesBase
	gnuAddressBase
)

// loadSplitUnit returns the entries that -gsplit-dwarf has moved from skeleton, a unit of file, to a .dwo file, or the zero value.
//
// A split unit has no attributes that locate its tables, and debug/dwarf then reads each from the start of its section. So it gets sections that begin there.
func (d *debugFiles) loadSplitUnit(file *mappedFile, skeleton *dwarf.Entry) unitTree {
	name, isSplit := cmp.Or(skeleton.Val(dwarf.AttrDwoName), skeleton.Val(gnuDwoName)).(string)
	if !isSplit {
		return unitTree{}
	}
	if directory, _ := skeleton.Val(dwarf.AttrCompDir).(string); !path.IsAbs(name) {
		name = path.Join(directory, name)
	}
	split := d.mapPath(name)
	if split == nil {
		return unitTree{}
	}
	content, abbreviations, stringOffsets := split.readSection(".debug_info.dwo"), split.readSection(".debug_abbrev.dwo"), split.readSection(".debug_str_offsets.dwo")
	addressOffset, _ := cmp.Or(skeleton.Val(dwarf.AttrAddrBase), skeleton.Val(gnuAddressBase)).(int64)
	baseAddress, _ := skeleton.Val(dwarf.AttrLowpc).(uint64)
	tree := unitTree{splitFile: split}
	var ranges []byte
	gnuID, isGNU := skeleton.Val(gnuDwoID).(int64)
	if isGNU {
		rangesOffset, _ := skeleton.Val(gnuRangesBase).(int64)
		abbreviations, ranges, tree.rangeBase = standardizeForms(abbreviations), skipBytes(file.readSection(".debug_ranges"), uint64(rangesOffset)), baseAddress
	} else {
		stringOffsets = skipBytes(stringOffsets, stringOffsetsHeaderSize)
	}
	var err error
	if tree.data, err = dwarf.New(abbreviations, nil, nil, content, nil, nil, ranges, split.readSection(".debug_str.dwo")); err != nil {
		return unitTree{}
	}
	// AddSection fails for no section.
	_ = tree.data.AddSection(".debug_addr", skipBytes(file.readSection(".debug_addr"), uint64(addressOffset)))
	_ = tree.data.AddSection(".debug_str_offsets", stringOffsets)
	_ = tree.data.AddSection(".debug_rnglists", rebaseRangeLists(split.readSection(".debug_rnglists.dwo"), baseAddress))
	for reader := tree.data.Reader(); ; reader.SkipChildren() {
		unit, _ := reader.Next()
		if unit == nil {
			return unitTree{}
		}
		// The file of a later compilation has another id.
		if isGNU && unit.Val(gnuDwoID) == gnuID || !isGNU && bytes.Equal(readUnitID(content, unit), readUnitID(file.readSection(".debug_info"), skeleton)) {
			tree.offset = unit.Offset
			return tree
		}
	}
}

// standardizeForms replaces the GNU forms for indexes of addresses and strings with those of DWARF 5, whose values have the same encoding.
// The abbreviations of DWARF 4 are a sequence of unsigned numbers, of which only a form can have these values.
func standardizeForms(abbreviations []byte) (converted []byte) {
	standardForms := map[uint64]uint64{0x1f01: 0x1b, 0x1f02: 0x1a}
	for reader := bytes.NewReader(abbreviations); ; {
		number, err := binary.ReadUvarint(reader)
		if err != nil {
			return converted
		}
		converted = binary.AppendUvarint(converted, cmp.Or(standardForms[number], number))
	}
}

// readUnitID returns the id that ends the header of a skeleton or split unit in section.
func readUnitID(section []byte, unit *dwarf.Entry) []byte {
	const idSize = 8
	return section[unit.Offset-idSize : unit.Offset]
}

// isEmptySkeleton reports whether all entries of unit are in a .dwo file.
func isEmptySkeleton(unit *dwarf.Entry) bool {
	return !unit.Children && (unit.Val(dwarf.AttrDwoName) != nil || unit.Val(gnuDwoName) != nil)
}

func skipBytes(content []byte, count uint64) []byte {
	return content[min(count, uint64(len(content))):]
}

// rebaseRangeLists returns the offsets and lists of section without its header. Each list begins by setting baseAddress, which only the skeleton has.
func rebaseRangeLists(section []byte, baseAddress uint64) []byte {
	const offsetSize = 4
	if len(section) < rangeListsHeaderSize {
		return nil
	}
	table := section[rangeListsHeaderSize:]
	offsets := make([]uint32, min(int(byteOrder.Uint32(section[rangeListsHeaderSize-offsetSize:])), len(table)/offsetSize))
	_, _ = binary.Decode(table, byteOrder, offsets) // The table is long enough.
	starts := slices.Compact(slices.Sorted(slices.Values(offsets)))
	rebased, newOffsets := make([]byte, len(offsets)*offsetSize), map[uint32]uint32{}
	for index, start := range starts {
		list := skipBytes(table, uint64(start))
		if index+1 < len(starts) {
			list = list[:min(int(starts[index+1]-start), len(list))]
		}
		newOffsets[start] = uint32(len(rebased))
		rebased = append(byteOrder.AppendUint64(append(rebased, baseAddressOpcode), baseAddress), list...)
	}
	for index, offset := range offsets {
		byteOrder.PutUint32(rebased[index*offsetSize:], newOffsets[offset])
	}
	return rebased
}
