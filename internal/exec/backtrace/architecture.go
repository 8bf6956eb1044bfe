package backtrace

import (
	"debug/elf"
	"runtime"
)

// architecture relates the kernel's general register set, an array of words, to the register numbers of DWARF.
type architecture struct {
	machine   elf.Machine
	wordCount int
	// wordIndexes is indexed by DWARF register number.
	wordIndexes []int
	// argumentIndexes are the words that hold the arguments of a system call.
	argumentIndexes []int
	// The following are DWARF register numbers. linkRegister is 0 if a call pushes its return address.
	programCounter, stackPointer, framePointer, linkRegister uint64
	// addressMask removes the authentication code of a return address.
	addressMask uint64
}

// host is the zero value on other architectures.
var host = map[string]architecture{
	"amd64": {
		machine: elf.EM_X86_64, wordCount: 27, programCounter: 16, stackPointer: 7, framePointer: 6, addressMask: 1<<64 - 1,
		wordIndexes:     []int{10, 12, 11, 5, 13, 14, 4, 19, 9, 8, 7, 6, 3, 2, 1, 0, 16},
		argumentIndexes: []int{14, 13, 12, 7, 9, 8},
	},
	"arm64": {
		machine: elf.EM_AARCH64, wordCount: 34, programCounter: 32, stackPointer: 31, framePointer: 29, linkRegister: 30, addressMask: 1<<48 - 1,
		wordIndexes:     []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31, 32},
		argumentIndexes: []int{0, 1, 2, 3, 4, 5},
	},
}[runtime.GOARCH]

// BuildRegisters returns a value for Thread.Registers from the few that /proc/PID/syscall shows. The others are 0.
func BuildRegisters(arguments []uint64, stackPointer, programCounter uint64) []byte {
	if host.wordCount == 0 {
		return nil
	}
	registers := make([]byte, host.wordCount*wordSize)
	for index, argument := range arguments[:min(len(arguments), len(host.argumentIndexes))] {
		byteOrder.PutUint64(registers[host.argumentIndexes[index]*wordSize:], argument)
	}
	byteOrder.PutUint64(registers[host.wordIndexes[host.stackPointer]*wordSize:], stackPointer)
	byteOrder.PutUint64(registers[host.wordIndexes[host.programCounter]*wordSize:], programCounter)
	return registers
}

// decodeRegisters returns the registers by DWARF number, or nil if encoded is not the host's register set.
func decodeRegisters(encoded []byte) []uint64 {
	if len(encoded) != host.wordCount*wordSize {
		return nil
	}
	var registers []uint64
	for _, index := range host.wordIndexes {
		registers = append(registers, byteOrder.Uint64(encoded[index*wordSize:]))
	}
	return registers
}
