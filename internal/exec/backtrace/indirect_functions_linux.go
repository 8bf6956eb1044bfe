package backtrace

import (
	"debug/dwarf"
	"debug/elf"
	"fmt"
	"slices"

	"golang.org/x/arch/x86/x86asm"
)

// addImplementations replaces the sites in resolver, which is an indirect function such as strcmp, with one in each
// function whose address that takes. The chosen one may jump to another, which is no second call.
func (s *siteSearch) addImplementations(resolver elf.Sym64) {
	s.Sites = slices.DeleteFunc(s.Sites, func(site Site) bool { return site.Address-resolver.Value < resolver.Size })
	section, choiceAddress, hasImplementation := s.module.Sections[resolver.Shndx], s.module.findChoiceAddress(resolver.Value), false
	code := s.module.content[resolver.Value-section.Addr+section.Offset:][:resolver.Size]
	for len(code) > 0 {
		decoded, _, err := DecodeInstruction(code)
		if err != nil {
			break
		}
		code = code[decoded.Len:]
		var address uint64
		if operand, isMemory := decoded.Args[1].(x86asm.Mem); isMemory && decoded.Op == x86asm.LEA && operand.Base == x86asm.RIP {
			address = resolver.Value + resolver.Size - uint64(len(code)) + uint64(int32(operand.Disp))
		} else if constant, isConstant := decoded.Args[1].(x86asm.Imm); isConstant && decoded.Op == x86asm.MOV && s.module.Type == elf.ET_EXEC {
			address = uint64(constant)
		}
		if function := s.module.findFrameEntry(address); address != 0 && function != nil && function.Begin() == address {
			hasImplementation = true
			if count := len(s.Sites); !slices.ContainsFunc(s.Sites, func(site Site) bool { return address <= site.Address && site.Address < function.End() }) {
				if s.addSite(address, nil, nil, dwarf.LineEntry{}); len(s.Sites) > count {
					s.Sites[count].ChoiceAddress = choiceAddress
				}
			}
		}
	}
	if !hasImplementation {
		s.Problem = fmt.Sprintf("%s chooses the code of %s when it is loaded, from outside itself", s.moduleName, s.query.Function)
	}
}

// findChoiceAddress returns where the dynamic linker stores the result of the resolver at resolverAddress, or 0 if m never calls that function itself.
func (m *module) findChoiceAddress(resolverAddress uint64) uint64 {
	// A relocation has an address, a type and an addend.
	const relocationSize = 3 * wordSize
	for _, name := range []string{".rela.plt", ".rela.dyn"} {
		for relocation := range slices.Chunk(m.readSection(name), relocationSize) {
			if elf.R_X86_64(byteOrder.Uint32(relocation[wordSize:])) == elf.R_X86_64_IRELATIVE && byteOrder.Uint64(relocation[2*wordSize:]) == resolverAddress {
				return byteOrder.Uint64(relocation)
			}
		}
	}
	return 0
}
