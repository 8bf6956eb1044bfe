package breakpoints

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"
)

// A slot is a permanent copy of the instruction under a breakpoint's trap, followed by a jump back. A thread that passes the
// breakpoint there needs no second stop. Slots fill the padding of the vDSO. They never change, and a process finds them
// in its memory, so it shares them with its threads and with a child of vfork. journal/native-breakpoints.md has the gain.

const (
	// slotSize holds the longest instruction, the load of its base register and the jump.
	slotSize = 40
	// spillDistance is how far below the stack pointer that register is kept: directly beyond the red zone.
	spillDistance = 128 + 8
)

// slotPass is a thread's way through a slot. It may have left that long before its next stop.
type slotPass struct {
	slotAddress, trapAddress, baseValue uint64
	instruction                         *instruction
	// wasBlocked is the thread's threadSignalState.isBlocked before the instruction.
	wasBlocked bool
}

// encodeSlot returns the content of the slot for i at address.
func encodeSlot(i *instruction, address uint64) []byte {
	code := slices.Clone(i.code)
	if i.baseRegister != 0 {
		code = append(code, 0x48, 0x8b, 0x84|i.baseRegister<<3, 0x24) // mov DISTANCE(%rsp), BASE
		code = binary.LittleEndian.AppendUint32(code, 1<<32-spillDistance)
	}
	code = append(code, 0xff, 0x25, 0, 0, 0, 0) // jmp *0(%rip)
	code = binary.LittleEndian.AppendUint64(code, address+uint64(len(i.code)))
	return append(code, make([]byte, slotSize-len(code))...)
}

// findSlot returns the slot for the trap at address, which it creates if there is room. Otherwise it returns 0.
func (p *process) findSlot(address uint64) uint64 {
	if slotAddress, isKnown := p.slots[address]; isKnown {
		return slotAddress
	}
	p.slots[address] = 0
	// The last bytes belong to displaced steps and transfers. The section headers end the content of the vDSO.
	image := make([]byte, p.stepAddress-stepBufferSize-p.vdsoAddress)
	var header elf.Header64
	if _, err := p.memory.ReadAt(image, int64(p.vdsoAddress)); err != nil || binary.Read(bytes.NewReader(image), binary.LittleEndian, &header) != nil {
		return 0
	}
	code := encodeSlot(&p.traps[address].instruction, address)
	for offset := header.Shoff + uint64(header.Shnum)*uint64(header.Shentsize); header.Shnum > 0 && offset <= uint64(len(image)-slotSize); offset += slotSize {
		content := image[offset : offset+slotSize]
		if bytes.Equal(content, code) || bytes.Equal(content, make([]byte, slotSize)) && p.writeMemory(p.vdsoAddress+offset, code) == nil {
			p.slots[address] = p.vdsoAddress + offset
			break
		}
	}
	return p.slots[address]
}

// enterSlot prepares t, which is at an inserted trap, to go on through a slot. It returns false if t needs a displaced step instead.
func (t *thread) enterSlot() bool {
	p := t.process
	site := p.traps[t.passedTrap].site
	i := &site.instruction
	var registers unix.PtraceRegs
	if i.isBranch || i.baseRegister != 0 && i.usesStackPointer || t.hasDeferredSignal || unix.PtraceGetRegs(t.tid, &registers) != nil {
		return false
	}
	isBlocked, hasSlot := t.trapSignal.isBlocked, len(site.uses) > 0
	if i.isSystemCall() {
		isBlocked, hasSlot = p.readRestoredMask(&registers)
	}
	if !hasSlot || p.findSlot(t.passedTrap) == 0 {
		return false
	}
	pass := slotPass{slotAddress: p.findSlot(t.passedTrap), trapAddress: t.passedTrap, instruction: i, wasBlocked: t.trapSignal.isBlocked}
	base := i.selectBaseRegister(&registers)
	if i.baseRegister != 0 && p.writeMemory(registers.Rsp-spillDistance, binary.LittleEndian.AppendUint64(nil, *base)) != nil {
		return false
	}
	pass.baseValue, *base, registers.Rip = *base, t.passedTrap+uint64(len(i.code)), pass.slotAddress
	_ = unix.PtraceSetRegs(t.tid, &registers) // The thread may have been killed.
	t.slotPass, t.trapSignal.isBlocked = pass, isBlocked
	return true
}

// leaveSlot gives the stopped thread t the registers that it would have in the original code, if it is still in its slot.
func (t *thread) leaveSlot() {
	pass := t.slotPass
	var registers unix.PtraceRegs
	if pass.slotAddress == 0 || unix.PtraceGetRegs(t.tid, &registers) != nil {
		return
	}
	distance := registers.Rip - pass.slotAddress
	if t.slotPass = (slotPass{}); distance >= slotSize {
		return
	}
	registers.Rip = pass.trapAddress + min(distance, uint64(len(pass.instruction.code)))
	*pass.instruction.selectBaseRegister(&registers) = pass.baseValue
	_ = unix.PtraceSetRegs(t.tid, &registers) // The thread may have been killed.
	if distance == 0 {
		t.passedTrap, t.trapSignal.isBlocked = pass.trapAddress, pass.wasBlocked
	}
}
