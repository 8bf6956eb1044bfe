package backtrace

import (
	"errors"
	"fmt"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/frame"
	"github.com/go-delve/delve/pkg/dwarf/op"
)

// This file derives the registers of a caller from those of its callee. Registers are indexed by DWARF number.

// errOutermostFrame reports the regular end of a stack.
var errOutermostFrame = errors.New("the frame has no caller")

// stepWithFrameEntry applies the rules of entry at address.
func (s addressSpace) stepWithFrameEntry(registers []uint64, entry *frame.FrameDescriptionEntry, address uint64) ([]uint64, error) {
	rules, err := entry.EstablishFrame(address)
	if err != nil {
		return nil, err
	}
	if rule, found := rules.Regs[rules.RetAddrReg]; found && rule.Rule == frame.RuleUndefined {
		return nil, errOutermostFrame
	}
	frameAddress, err := s.evaluateRule(rules.CFA, registers, 0)
	if err != nil {
		return nil, err
	}
	caller := slices.Clone(registers)
	caller[host.stackPointer] = frameAddress
	for number := range caller {
		// Delve also reports a register as undefined once an epilogue has restored it.
		if rule := rules.Regs[uint64(number)]; rule.Rule != frame.RuleUndefined && rule.Rule != frame.RuleSameVal {
			if caller[number], err = s.evaluateRule(rule, registers, frameAddress); err != nil {
				return nil, err
			}
		}
	}
	caller[host.programCounter] = caller[rules.RetAddrReg]
	return caller, nil
}

func (s addressSpace) evaluateRule(rule frame.DWRule, registers []uint64, frameAddress uint64) (uint64, error) {
	switch rule.Rule {
	case frame.RuleCFA, frame.RuleRegister:
		return registers[rule.Reg] + uint64(rule.Offset), nil
	case frame.RuleOffset:
		return s.readWord(frameAddress + uint64(rule.Offset))
	case frame.RuleValOffset:
		return frameAddress + uint64(rule.Offset), nil
	case frame.RuleExpression, frame.RuleValExpression:
		state := op.DwarfRegisters{ByteOrder: byteOrder, CFA: int64(frameAddress)}
		for number, value := range registers {
			state.AddReg(uint64(number), op.DwarfRegisterFromUint64(value))
		}
		expression := rule.Expression
		if frameAddress != 0 {
			// The expression of a register starts with the frame address on its stack.
			expression = append([]byte{byte(op.DW_OP_call_frame_cfa)}, expression...)
		}
		value, _, err := op.ExecuteStackProgram(state, expression, wordSize, func(buffer []byte, address uint64) (int, error) {
			return s.ReadAt(buffer, int64(address))
		})
		if err != nil || rule.Rule == frame.RuleValExpression {
			return uint64(value), err
		}
		return s.readWord(uint64(value))
	}
	return 0, fmt.Errorf("call frame rule %d is not supported", rule.Rule)
}

// stepFromEntry unwinds a function that has executed no instruction, as after a call through an invalid pointer.
func (s addressSpace) stepFromEntry(registers []uint64) (caller []uint64, err error) {
	caller = slices.Clone(registers)
	if host.linkRegister != 0 {
		caller[host.programCounter] = registers[host.linkRegister]
		return caller, nil
	}
	caller[host.stackPointer] += wordSize
	caller[host.programCounter], err = s.readWord(registers[host.stackPointer])
	return caller, err
}

// stepWithFramePointer unwinds code without call frame information, such as that of a JIT compiler.
func (s addressSpace) stepWithFramePointer(registers []uint64) ([]uint64, error) {
	record := registers[host.framePointer]
	framePointer, framePointerErr := s.readWord(record)
	returnAddress, returnAddressErr := s.readWord(record + wordSize)
	if framePointerErr != nil || returnAddressErr != nil || record < registers[host.stackPointer] {
		return nil, errors.New("the last frame has neither call frame information nor a frame pointer")
	}
	caller := slices.Clone(registers)
	caller[host.framePointer], caller[host.programCounter], caller[host.stackPointer] = framePointer, returnAddress, record+2*wordSize
	return caller, nil
}
