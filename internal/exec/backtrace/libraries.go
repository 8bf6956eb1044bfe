package backtrace

import (
	"debug/elf"
	"io"
)

// Keys of the auxiliary vector, and offsets in Elf64_Phdr, struct r_debug and struct link_map.
const (
	auxiliaryProgramHeaders, auxiliaryProgramCount = 3, 5

	programHeaderSize, programAddressOffset           = 56, 16
	firstLinkOffset                                   = 8
	linkNameOffset, linkDynamicOffset, nextLinkOffset = 8, 16, 24

	// maxListLength ends the walk of a damaged list.
	maxListLength = 1 << 16
	maxPathSize   = 4096
)

// ListFileNames maps each name under which a debugger opens a file of the image to the path of its mapping. Those are the paths
// themselves, and the dynamic linker's names, which may be relative or pass through links.
func (i *Image) ListFileNames(memoryFile io.ReaderAt) map[string]string {
	paths, memory := map[string]string{}, addressSpace{i.Segments, memoryFile}
	for _, mapping := range i.Mappings {
		if mapping.isFile() {
			paths[mapping.Path] = mapping.Path
		}
	}
	// An unreadable word is 0, which ends each list.
	readWord := func(address uint64) uint64 {
		word, _ := memory.readWord(address)
		return word
	}
	link := readWord(i.findLinkerState(readWord) + firstLinkOffset)
	for count := 0; link != 0 && count < maxListLength; count, link = count+1, readWord(link+nextLinkOffset) {
		field := make([]byte, maxPathSize)
		_, _ = memory.ReadAt(field, int64(readWord(link+linkNameOffset))) // The name ends before its segment does.
		if mapping := i.findMapping(readWord(link + linkDynamicOffset)); mapping != nil && mapping.isFile() && field[0] != 0 {
			paths[parseString(field)] = mapping.Path
		}
	}
	return paths
}

// findLinkerState returns the address of struct r_debug, or 0.
func (i *Image) findLinkerState(readWord func(address uint64) uint64) uint64 {
	headers, addresses := i.getAuxiliaryValue(auxiliaryProgramHeaders), map[elf.ProgType]uint64{}
	for index := range min(i.getAuxiliaryValue(auxiliaryProgramCount), maxListLength) {
		header := headers + index*programHeaderSize
		addresses[elf.ProgType(uint32(readWord(header)))] = readWord(header + programAddressOffset)
	}
	if addresses[elf.PT_DYNAMIC] == 0 {
		return 0
	}
	for entry := headers - addresses[elf.PT_PHDR] + addresses[elf.PT_DYNAMIC]; readWord(entry) != uint64(elf.DT_NULL); entry += 2 * wordSize {
		if readWord(entry) == uint64(elf.DT_DEBUG) {
			return readWord(entry + wordSize)
		}
	}
	return 0
}
