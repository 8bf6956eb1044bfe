package breakpoints

import (
	"debug/elf"
	"path"
	"strings"

	"allstop/internal/exec/backtrace"
)

// A program can replace the mapping of its code with a copy at the same address, as servers do to get huge pages. The copy has the
// traps, but names no file. Its sites follow from the addresses at which the command has had each module, also in a child process.

// mayHoldMovedCode is true for executable memory that is anonymous, or belongs to a file without a name.
func mayHoldMovedCode(mapping backtrace.Mapping) bool {
	return mapping.Flags&elf.PF_X != 0 && mapping.Path != "[vdso]" && mapping.Path != "[vsyscall]" &&
		(!path.IsAbs(mapping.Path) || strings.HasSuffix(mapping.Path, " (deleted)"))
}

// findMovedSites returns the sites whose code is in mapping, by address.
func (c moduleCache) findMovedSites(p *process, mapping backtrace.Mapping) map[uint64]*site {
	found := map[uint64]*site{}
	for _, m := range c.byContent {
		for base := range m.bases {
			if base >= mapping.End || base+m.maxSiteOffset < mapping.Start {
				continue
			}
			for offset, site := range m.sites {
				if address := base + offset; address-mapping.Start < mapping.End-mapping.Start && p.hasCode(address, site.code[:min(uint64(len(site.code)), mapping.End-address)]) {
					found[address] = site
				}
			}
		}
	}
	return found
}

// hasCode reports whether the memory at address equals code, apart from traps.
func (p *process) hasCode(address uint64, code []byte) bool {
	content := make([]byte, len(code))
	_, err := p.memory.ReadAt(content, int64(address))
	for index := range content {
		if content[index] == trapOpcode {
			content[index] = code[index]
		}
	}
	return err == nil && string(content) == string(code)
}
