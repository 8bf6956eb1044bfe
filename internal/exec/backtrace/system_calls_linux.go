package backtrace

import (
	"bytes"
	"cmp"
	"debug/dwarf"
	"debug/elf"
	"slices"

	"golang.org/x/arch/x86/x86asm"
)

// SystemCallCode is the amd64 instruction syscall.
const SystemCallCode = "\x0f\x05"

// addSystemCalls adds each syscall instruction that may make one of the calls of the query.
// Only call frame information or a symbol shows where instructions begin, so code without both has no sites.
func (s *siteSearch) addSystemCalls() {
	for _, segment := range s.module.Progs {
		if segment.Type != elf.PT_LOAD || segment.Flags&elf.PF_X == 0 {
			continue
		}
		code := s.module.content[segment.Off : segment.Off+segment.Filesz]
		for offset := uint64(0); ; {
			distance := bytes.Index(code[offset:], []byte(SystemCallCode))
			if distance < 0 {
				break
			}
			offset += uint64(distance) + 1
			begin, end := s.module.findCodeBounds(segment.Vaddr + offset - 1)
			if end == 0 || begin < segment.Vaddr || end > segment.Vaddr+segment.Filesz {
				continue
			}
			if offset = end - segment.Vaddr; bytes.HasPrefix(code[offset:], []byte(SystemCallCode)) {
				offset += uint64(len(SystemCallCode))
			}
			graph := decodeFlowGraph(code[begin-segment.Vaddr : offset])
			for index, instruction := range graph {
				if instruction.operation == x86asm.SYSCALL && graph.mayHoldNumber(s.query.SystemCalls, index, x86asm.RAX, map[[2]int]bool{}) {
					s.addSite(begin+uint64(instruction.offset), nil, nil, dwarf.LineEntry{})
				}
			}
		}
	}
}

// findCodeBounds returns the function with the instruction at address, or zeros. The instruction can
// also begin at end, because the C library ends the information of clone directly before its call.
func (m *module) findCodeBounds(address uint64) (begin, end uint64) {
	if function := cmp.Or(m.findFrameEntry(address), m.findFrameEntry(address-1)); function != nil {
		begin, end = function.Begin(), function.End()
	}
	if end > address {
		return begin, end
	}
	for _, symbol := range m.findNearestFunctions(address) {
		if address-symbol.Value < symbol.Size {
			return symbol.Value, symbol.Value + symbol.Size
		}
	}
	return begin, end
}

// flowGraph has the instructions of one function, in the order of their addresses.
type flowGraph []flowNode

type flowNode struct {
	offset, end         int
	operation           x86asm.Op
	destination, source x86asm.Arg
	// predecessors has indexes, and omits indirect jumps.
	predecessors []int
}

// decodeFlowGraph returns nil if code has no system call, or is not a consistent sequence of instructions.
func decodeFlowGraph(code []byte) (graph flowGraph) {
	hasSystemCall := false
	for offset := 0; offset < len(code); offset = graph[len(graph)-1].end {
		decoded, _, err := DecodeInstruction(code[offset:])
		if err != nil {
			return nil
		}
		hasSystemCall = hasSystemCall || decoded.Op == x86asm.SYSCALL
		graph = append(graph, flowNode{offset: offset, end: offset + decoded.Len, operation: decoded.Op, destination: decoded.Args[0], source: decoded.Args[1]})
	}
	if !hasSystemCall {
		return nil
	}
	indexes := map[int]int{}
	for index, node := range graph {
		indexes[node.offset] = index
	}
	for index, node := range graph {
		if index+1 < len(graph) && node.operation != x86asm.JMP && node.operation != x86asm.RET {
			graph[index+1].predecessors = append(graph[index+1].predecessors, index)
		}
		if distance, isRelative := node.destination.(x86asm.Rel); isRelative && uint(node.end+int(distance)) < uint(len(code)) {
			target, isInstruction := indexes[node.end+int(distance)]
			if !isInstruction {
				return nil
			}
			graph[target].predecessors = append(graph[target].predecessors, index)
		}
	}
	return graph
}

// mayHoldNumber is false if register has a constant that is not in numbers on every path to instruction index.
func (g flowGraph) mayHoldNumber(numbers []uint64, index int, register x86asm.Reg, isVisited map[[2]int]bool) bool {
	if isVisited[[2]int{index, int(register)}] {
		return false
	}
	isVisited[[2]int{index, int(register)}] = true
	if len(g[index].predecessors) == 0 || index == 0 {
		// Padding is unreachable. Any other instruction is the entry or the target of an indirect jump.
		return index == 0 || g[index].operation != x86asm.NOP
	}
	for _, predecessor := range g[index].predecessors {
		node, mayHold := g[predecessor], true
		constant, isConstant := node.source.(x86asm.Imm)
		switch isWritten := widenRegister(node.destination) == register && node.operation != x86asm.CMP && node.operation != x86asm.TEST; {
		case node.operation == 0: // An unknown instruction may write any register.
		case register == x86asm.RAX && (node.operation == x86asm.CALL || node.operation == x86asm.SYSCALL):
		case !isWritten:
			mayHold = g.mayHoldNumber(numbers, predecessor, register, isVisited)
		case node.operation == x86asm.XOR && node.source == node.destination:
			mayHold = false
		case node.operation == x86asm.MOV && isConstant:
			mayHold = slices.Contains(numbers, uint64(constant))
		case node.operation == x86asm.MOV && widenRegister(node.source) != 0:
			mayHold = g.mayHoldNumber(numbers, predecessor, widenRegister(node.source), isVisited)
		}
		if mayHold {
			return true
		}
	}
	return false
}

// widenRegister returns the 64-bit register of an operand that is a general register of 32 or 64 bits, and otherwise 0.
func widenRegister(operand x86asm.Arg) x86asm.Reg {
	if register, _ := operand.(x86asm.Reg); x86asm.EAX <= register && register <= x86asm.R15 {
		return x86asm.RAX + (register-x86asm.EAX)%16
	}
	return 0
}
