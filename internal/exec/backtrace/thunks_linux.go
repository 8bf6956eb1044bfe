package backtrace

import (
	"bytes"
	"debug/dwarf"
	"debug/elf"
	"regexp"
	"slices"

	"golang.org/x/arch/x86/x86asm"
)

// A call of a virtual method through a second or virtual base class goes to a thunk, which adjusts the object's address. GCC
// gives a thunk no entry in the debug information, and copies a small method into it in place of the jump.

// thunkPattern matches the start of the symbol of a thunk, after which that of its method goes on from "_Z".
var thunkPattern = regexp.MustCompile(`^_ZT(c[hv](n?\d+_)+)?[hv](n?\d+_)+`)

// findThunk returns the addresses of the thunk that contains address. isForwarding is set if that branches directly to its method, or to another thunk of it.
func (m *module) findThunk(address uint64) (bounds [2]uint64, isFound, isForwarding bool) {
	for _, symbol := range m.findNearestFunctions(address) {
		if address-symbol.Value < symbol.Size && thunkPattern.Match(m.getSymbols().getName(symbol)) {
			direct, _ := m.listBranchTargets(symbol)
			return [2]uint64{symbol.Value, symbol.Value + symbol.Size}, true, slices.ContainsFunc(direct, func(target uint64) bool { return m.isCodeOfMethod(target, symbol) })
		}
	}
	return bounds, false, false
}

// getMethodName returns the symbol of the method of a thunk, and that of any other function itself.
func (t symbolTable) getMethodName(function elf.Sym64) []byte {
	return thunkPattern.ReplaceAll(t.getName(function), []byte("_Z"))
}

// isCodeOfMethod reports whether address is in the method of thunk, or in any thunk of that. With a covariant result, one thunk jumps to another.
func (m *module) isCodeOfMethod(address uint64, thunk elf.Sym64) bool {
	table := m.getSymbols()
	return slices.ContainsFunc(m.findNearestFunctions(address), func(function elf.Sym64) bool {
		return bytes.Equal(table.getMethodName(function), table.getMethodName(thunk))
	})
}

// listBranchTargets returns the addresses outside function to which it jumps or calls. A branch through the global offset table gives that of its entry.
func (m *module) listBranchTargets(function elf.Sym64) (direct, indirect []uint64) {
	section := m.Sections[function.Shndx]
	for code := m.content[function.Value-section.Addr+section.Offset:][:function.Size]; len(code) > 0; {
		decoded, _, err := DecodeInstruction(code)
		if err != nil {
			break
		}
		code = code[decoded.Len:]
		end := function.Value + function.Size - uint64(len(code))
		if distance, isRelative := decoded.Args[0].(x86asm.Rel); isRelative {
			target := end + uint64(distance)
			if _, isInTrampoline := m.findTrampoline(target); isInTrampoline {
				indirect = append(indirect, target)
			} else if target-function.Value >= function.Size {
				direct = append(direct, target)
			}
		} else if operand, _ := decoded.Args[0].(x86asm.Mem); operand.Base == x86asm.RIP && (decoded.Op == x86asm.JMP || decoded.Op == x86asm.CALL) {
			indirect = append(indirect, end+uint64(int32(operand.Disp)))
		}
	}
	return direct, indirect
}

// addThunks adds the first instruction of each thunk that has a copy of a selected method. Any other reaches a site of that method.
func (s *siteSearch) addThunks(identifier []byte) {
	table := s.module.getSymbols()
	candidates := slices.DeleteFunc(slices.Clone(table.functions), func(symbol elf.Sym64) bool { return !bytes.Contains(table.getName(symbol), identifier) })
	hasSite := func(function elf.Sym64) bool {
		return slices.ContainsFunc(s.Sites, func(site Site) bool { return site.Address-function.Value < function.Size })
	}
	for _, thunk := range candidates {
		name := table.getName(thunk)
		if !thunkPattern.Match(name) || fragmentPattern.Match(name) || hasSite(thunk) {
			continue
		}
		methodName := table.getMethodName(thunk)
		if !s.query.matchesFunction(demangleName(string(methodName))) {
			continue
		}
		direct, indirect := s.module.listBranchTargets(thunk)
		for _, function := range candidates {
			// An indirect branch that the method does not have itself goes to the method.
			if bytes.Equal(table.getName(function), methodName) {
				_, own := s.module.listBranchTargets(function)
				indirect = slices.DeleteFunc(indirect, func(target uint64) bool { return slices.Contains(own, target) })
			}
		}
		reachesSite := slices.ContainsFunc(direct, func(target uint64) bool {
			return s.module.isCodeOfMethod(target, thunk) || slices.ContainsFunc(s.module.findNearestFunctions(target), hasSite)
		})
		if !reachesSite && len(indirect) == 0 {
			s.addSite(thunk.Value, nil, nil, dwarf.LineEntry{})
		}
	}
}
