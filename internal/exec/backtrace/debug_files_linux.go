package backtrace

import (
	"bytes"
	"debug/dwarf"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path"
	"slices"
)

// systemDebugDirectory is where distributions install debug information.
const systemDebugDirectory = "/usr/lib/debug"

// The headers that precede the tables of a split unit, in 32-bit DWARF 5, and the opcode DW_RLE_base_address.
const (
	stringOffsetsHeaderSize = 8
	rangeListsHeaderSize    = 12
	baseAddressOpcode       = 5
)

// debugFiles finds debug information outside a module, where GDB looks for it, below the root directory of a process.
type debugFiles struct {
	root *os.File
	// openMissingFile is the argument of NewUnwinder.
	openMissingFile func(path string) *os.File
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
	mapped, _ := mapFile(file)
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

// loadSplitUnit returns the entries that -gsplit-dwarf has moved from skeleton, a unit of file, to a .dwo file, or the zero value.
//
// A split unit has no attributes that locate its tables, and debug/dwarf then reads each from the start of its section. So it gets sections that begin there.
func (d *debugFiles) loadSplitUnit(file *mappedFile, skeleton *dwarf.Entry) unitTree {
	name, isSplit := skeleton.Val(dwarf.AttrDwoName).(string)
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
	data, err := dwarf.New(split.readSection(".debug_abbrev.dwo"), nil, nil, split.readSection(".debug_info.dwo"), nil, nil, nil, split.readSection(".debug_str.dwo"))
	if err != nil {
		return unitTree{}
	}
	addressOffset, _ := skeleton.Val(dwarf.AttrAddrBase).(int64)
	baseAddress, _ := skeleton.Val(dwarf.AttrLowpc).(uint64)
	// AddSection fails for no section.
	_ = data.AddSection(".debug_addr", skipBytes(file.readSection(".debug_addr"), uint64(addressOffset)))
	_ = data.AddSection(".debug_str_offsets", skipBytes(split.readSection(".debug_str_offsets.dwo"), stringOffsetsHeaderSize))
	_ = data.AddSection(".debug_rnglists", rebaseRangeLists(split.readSection(".debug_rnglists.dwo"), baseAddress))
	// The file of a later compilation has another id.
	id, content := readUnitID(file.readSection(".debug_info"), skeleton), split.readSection(".debug_info.dwo")
	for reader := data.Reader(); ; reader.SkipChildren() {
		unit, _ := reader.Next()
		if unit == nil {
			return unitTree{}
		}
		if bytes.Equal(readUnitID(content, unit), id) {
			return unitTree{data, unit.Offset}
		}
	}
}

// readUnitID returns the id that ends the header of a skeleton or split unit in section.
func readUnitID(section []byte, unit *dwarf.Entry) []byte {
	const idSize = 8
	return section[unit.Offset-idSize : unit.Offset]
}

// isEmptySkeleton reports whether all entries of unit are in a .dwo file.
func isEmptySkeleton(unit *dwarf.Entry) bool {
	const gnuDwoName dwarf.Attr = 0x2130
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
