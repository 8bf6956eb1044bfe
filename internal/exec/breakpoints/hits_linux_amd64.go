package breakpoints

import (
	"context"
	"encoding/binary"
	"errors"
	"strings"
	"sync"
	"unsafe"

	"github.com/go-delve/delve/pkg/dwarf/op"
	"golang.org/x/sys/unix"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/condition"
)

// transferValue performs a ptrace request that reads or writes value, and takes its size as the address.
func transferValue[Value any](request, tid int, value *Value) bool {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(tid), unsafe.Sizeof(*value), uintptr(unsafe.Pointer(value)), 0, 0)
	return errno == 0
}

// handleTrapSignal returns false if the SIGTRAP at which t has stopped is the program's own.
func (f *Follower) handleTrapSignal(t *thread) (isConsumed bool) {
	const sentByKernel, singleStepCode = 0x80, 2 // SI_KERNEL, TRAP_TRACE
	var info unix.Siginfo
	var registers unix.PtraceRegs
	if !transferValue(unix.PTRACE_GETSIGINFO, t.tid, &info) {
		return false
	}
	isSentByProgram := info.Code <= 0
	isRead := unix.PtraceGetRegs(t.tid, &registers) == nil
	// Only a trap delivers a signal that the thread blocks.
	hasTakenPendingSignal := isSentByProgram && t.trapSignal.isBlocked
	if t.expectsStepTrap || t.hasTakenSingleStep && (info.Code == singleStepCode || hasTakenPendingSignal) {
		t.expectsStepTrap, t.hasTakenSingleStep = false, false
		if t.undoForcedSignal(isSentByProgram); isRead && f.takesSingleStep(t) {
			f.handleArrival(t, &registers, true)
		}
		return true
	}
	registers.Rip--
	if _, isKnown := t.process.traps[registers.Rip]; !isRead || !isKnown || info.Code != sentByKernel && !hasTakenPendingSignal {
		return false
	}
	_ = unix.PtraceSetRegs(t.tid, &registers) // The thread may have been killed.
	// The program may have brought back a copy of its code that has a removed trap.
	t.process.isOutdated = t.process.isOutdated || !t.process.traps[registers.Rip].isInserted
	t.hasTakenSingleStep = false
	t.undoForcedSignal(isSentByProgram)
	f.handleArrival(t, &registers, false)
	return true
}

// handleArrival deals with the trap at the address of t, if there is one, and advances the motion of t.
func (f *Follower) handleArrival(t *thread, registers *unix.PtraceRegs, isAfterStep bool) {
	if t.process.isReleased {
		return
	}
	var hit *pb.Hit
	if t.passedTrap, t.hasDeferredSignal = registers.Rip, false; t.process.traps[registers.Rip].isInserted {
		site := t.process.traps[registers.Rip].site
		f.handleHook(t, site.hook, registers)
		if hit = f.findHit(t, site, registers); hit == nil {
			hit = f.findReport(t, site.hook)
		}
	}
	if f.stepping.isMoving(t) {
		if end, hasEnded := f.stepping.advanceMotion(registers, isAfterStep); hasEnded {
			end.hit = hit
			f.stepping.endMotion(end)
			return
		}
	}
	if hit != nil {
		f.reportHit(t, hit)
	}
}

// findHit returns nil unless the condition of any breakpoint at site is true or fails.
func (f *Follower) findHit(t *thread, site *site, registers *unix.PtraceRegs) (hit *pb.Hit) {
	t.passCount += min(len(site.uses), 1)
	for _, use := range site.uses {
		if _, isSet := f.getVersion().findHitCondition(use.breakpointID); !isSet || !use.isChosen(t, registers) {
			continue
		}
		isTrue, err := use.evaluateCondition(t, registers)
		if !isTrue && err == nil {
			continue
		}
		if hit == nil {
			hit = &pb.Hit{Reason: pb.HitReason_HIT_REASON_BREAKPOINT, Native: &pb.NativeHit{Frames: use.Frames}}
		}
		if hit.BreakpointIds = append(hit.BreakpointIds, use.breakpointID); err != nil {
			hit.Text = "error in the condition of the breakpoint: " + err.Error()
		} else if use.Message != nil {
			text := use.Message.FormatText(use.readThread(t, registers))
			text = strings.ToValidUTF8(text[:min(len(text), limits.LogLineSize)], "\uFFFD")
			hit.Native.Messages = append(hit.Native.Messages, &pb.NativeMessage{BreakpointId: use.breakpointID, Text: text})
		}
	}
	if hit != nil {
		hit.Native.Tid = uint32(kernel.ParseInnerID(kernel.ReadThreadStatus(t.tid), "NSpid:"))
	}
	return hit
}

// reportHit holds t while the HitHandler runs.
func (f *Follower) reportHit(t *thread, hit *pb.Hit) {
	t.isAtHit = true
	f.unsettledHitCount.Add(1)
	go func(handleHit HitHandler) {
		settle := sync.OnceFunc(func() { f.unsettledHitCount.Add(-1) })
		handleHit(context.WithValue(f.ctx, settlementKey{}, settle), hit)
		settle()
		f.config.Tracer.SubmitOperation(func() { t.isAtHit = false })
	}(f.config.HandleHit)
}

// isChosen is false at an implementation of an indirect function if the process of t calls another one.
func (u siteUse) isChosen(t *thread, r *unix.PtraceRegs) bool {
	if u.ChoiceAddress == 0 {
		return true
	}
	var chosen [8]byte
	_, _ = t.process.memory.ReadAt(chosen[:], int64(r.Rip-u.Address+u.ChoiceAddress)) // The process may have been killed.
	return binary.LittleEndian.Uint64(chosen[:]) == r.Rip
}

func (u siteUse) evaluateCondition(t *thread, r *unix.PtraceRegs) (bool, error) {
	if u.ConditionError != "" {
		return false, errors.New(u.ConditionError)
	} else if u.Condition == nil {
		return true, nil
	}
	return u.Condition.IsTrue(u.readThread(t, r))
}

func (u siteUse) readThread(t *thread, r *unix.PtraceRegs) *condition.Thread {
	// The values are in the order of their DWARF numbers. The low halves of the 16 vector registers follow.
	values := []uint64{r.Rax, r.Rdx, r.Rcx, r.Rbx, r.Rsi, r.Rdi, r.Rbp, r.Rsp, r.R8, r.R9, r.R10, r.R11, r.R12, r.R13, r.R14, r.R15, r.Rip}
	// This is struct user_fpregs_struct.
	var floatRegisters struct {
		_       [20]uint64
		vectors [16][2]uint64
		_       [12]uint64
	}
	if transferValue(unix.PTRACE_GETFPREGS, t.tid, &floatRegisters) {
		for _, vector := range floatRegisters.vectors {
			values = append(values, vector[0])
		}
	}
	registers := make([]*op.DwarfRegister, len(values))
	for number, value := range values {
		registers[number] = op.DwarfRegisterFromUint64(value)
	}
	return &condition.Thread{Registers: *op.NewDwarfRegisters(r.Rip-u.Address, registers, binary.LittleEndian, 0, 0, 0, 0), Memory: t.process.memory}
}
