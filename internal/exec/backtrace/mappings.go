package backtrace

import (
	"debug/elf"
	"slices"
	"strconv"
	"strings"
)

// deletedSuffix follows the path of a mapping whose file has no name, as shared anonymous memory does.
const deletedSuffix = " (deleted)"

// ParseMappings parses /proc/PID/maps or /proc/PID/smaps. Only the second determines Mapping.HasOwnContent and Mapping.IsExcluded.
func ParseMappings(text string) []Mapping {
	var mappings []Mapping
	for line := range strings.Lines(text) {
		fields := strings.Fields(line)
		if len(fields) < 2 {
			continue
		}
		if !strings.HasSuffix(fields[0], ":") {
			mappings = append(mappings, parseMapping(strings.TrimSuffix(line, "\n")))
			continue
		}
		if len(mappings) == 0 {
			continue
		}
		mapping := &mappings[len(mappings)-1]
		switch fields[0] {
		case "Anonymous:", "Swap:":
			mapping.HasOwnContent = mapping.HasOwnContent || fields[1] != "0"
		case "Rss:":
			isVolatileFile := strings.HasSuffix(mapping.Path, deletedSuffix) || strings.HasPrefix(mapping.Path, "/dev/shm/")
			mapping.HasOwnContent = mapping.Path == vdsoPath || isVolatileFile
		case "VmFlags:":
			// Sanitizers exclude their terabytes of shadow memory from dumps.
			mapping.IsExcluded = slices.Contains(fields, "dd") || slices.Contains(fields, "io")
		}
	}
	return mappings
}

// parseMapping parses "START-END PERMISSIONS OFFSET DEVICE INODE PATH".
func parseMapping(line string) Mapping {
	var fields [6]string
	copy(fields[:], strings.SplitN(line, " ", len(fields)))
	parseHexadecimal := func(text string) uint64 {
		number, _ := strconv.ParseUint(text, 16, 64)
		return number
	}
	start, end, _ := strings.Cut(fields[0], "-")
	mapping := Mapping{Start: parseHexadecimal(start), End: parseHexadecimal(end), Offset: parseHexadecimal(fields[2]), Path: strings.TrimLeft(fields[5], " ")}
	mapping.IsShared, mapping.FileID = strings.HasSuffix(fields[1], "s"), fields[3]+" "+fields[4]
	for letter, flag := range map[string]elf.ProgFlag{"r": elf.PF_R, "w": elf.PF_W, "x": elf.PF_X} {
		if strings.Contains(fields[1], letter) {
			mapping.Flags |= flag
		}
	}
	return mapping
}

func (m *Mapping) isFile() bool {
	return strings.HasPrefix(m.Path, "/")
}
