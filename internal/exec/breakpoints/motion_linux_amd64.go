package breakpoints

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/arch/x86/x86asm"
	"golang.org/x/sys/unix"

	"allstop/internal/base/pb"
	"allstop/internal/exec/backtrace"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/tracing"
)

// This file is the tracer's part of a step. The stepper decides, in its own goroutine, on one motion after another.

// hookLandingPad gets the address at which an exception will continue.
const hookLandingPad = "_Unwind_SetIP"

// jumpHooks are the functions through which a thread can leave a call without returning. Only a stepping process stops at them.
var jumpHooks = []string{hookLandingPad, "longjmp", "_longjmp", "siglongjmp", "__longjmp_chk"}

// motion runs a thread by single steps until it is outside bounds. Without bounds, it runs the thread to destination, whose address is 0 for its end.
type motion struct {
	bounds [2]uint64
	// entersCalls ends the motion at the first instruction of a callee.
	entersCalls bool
	destination destination
}

// destination is an address in one frame, which recursion can also reach with a lower stack pointer.
type destination struct {
	address, stackPointer uint64
	// longJumpStackPointer becomes that of the activeStep at the arrival.
	longJumpStackPointer uint64
}

// arrival is the end of a motion. The thread stays there until the next one.
type arrival struct {
	registers unix.PtraceRegs
	// hasCalled is set at the first instruction of a callee, and hasJumped after a longjmp or an exception that has left the stepping frame's call.
	hasCalled, hasJumped bool
	// hit is nil, or that of a breakpoint at this address.
	hit *pb.Hit
	// err ends the step.
	err error
}

// activeStep is the state of a Step in its Follower.
type activeStep struct {
	*Step
	// thread is nil once it has ended.
	thread *thread
	// arrivals has room for the end of one motion and for the end of the thread. It is nil before the stepper has started.
	arrivals chan arrival
	// motion is nil while the stepper decides.
	motion *motion
	// destinations is a stack of the places that the thread runs to, above which a signal handler can add one. While it is empty, the thread takes single steps.
	destinations []destination
	// landingPad is where the last exception will continue, and longJumpStackPointer is 0 unless the thread is in longjmp.
	landingPad, longJumpStackPointer uint64
	// lastOperation is that of the single step in progress. It is x86asm.LJMP for an indirect jump.
	lastOperation x86asm.Op
	sites         []*site
}

// setStep replaces the step. A request with the same id continues, and nil cancels.
func (f *Follower) setStep(next *Step) {
	if f.stepping != nil && next != nil && f.stepping.Request.Id == next.Request.Id {
		f.stepping.Step = next
		return
	}
	if previous := f.stepping; previous != nil {
		f.stepping = nil
		if previous.endMotion(arrival{err: errStepCancelled}); previous.thread != nil {
			previous.thread.process.isStepping, previous.thread.process.isOutdated = false, true
		}
	}
	if next != nil {
		f.stepping = &activeStep{Step: next}
	}
	if next != nil && f.stepVersion == nil {
		f.stepVersion = &version{}
		f.stepVersion.startLocator(f.config.NewLocator)
	} else if next == nil && f.stepVersion != nil {
		f.stepVersion.closeLocator()
		f.stepVersion = nil
	}
}

// findSteppingThread follows the attachment of the threads.
func (f *Follower) findSteppingThread() {
	s := f.stepping
	if s == nil || s.thread != nil || s.arrivals != nil {
		return
	}
	for tid, t := range f.threads {
		if t.process != nil && !t.process.isReleased && kernel.ParseInnerID(kernel.ReadThreadStatus(tid), "NSpid:") == int(s.Request.Native.Tid) {
			s.thread, t.process.isStepping, t.process.isOutdated = t, true, true
			return
		}
	}
	f.startStepper(arrival{err: errors.New("has ended, or has another tracer")})
}

// forgetSteppingThread ends the step of t, if there is one.
func (f *Follower) forgetSteppingThread(t *thread, cause string) {
	if s := f.stepping; s != nil && t != nil && s.thread == t {
		if s.arrivals == nil {
			f.startStepper(arrival{err: errors.New(cause)})
		} else {
			s.endMotion(arrival{err: errors.New(cause)})
		}
		s.thread = nil
	}
}

// endMotion removes the traps of the motion, and passes end to the stepper.
func (s *activeStep) endMotion(end arrival) {
	for _, site := range s.sites {
		site.isDestination = false
	}
	if s.thread != nil {
		s.thread.process.isOutdated = s.thread.process.isOutdated || len(s.sites) > 0
		if end.err == nil {
			s.thread.holdingStep = s
		}
	}
	s.motion, s.destinations, s.sites, s.landingPad, s.longJumpStackPointer = nil, nil, nil, 0, 0
	select {
	case s.arrivals <- end:
	default:
	}
}

// beginMotion releases the thread of s.
func (f *Follower) beginMotion(s *activeStep, next motion) {
	if f.stepping != s || s.thread == nil {
		return
	}
	var registers unix.PtraceRegs
	if s.motion, s.thread.holdingStep = &next, nil; next.bounds[1] == 0 && unix.PtraceGetRegs(s.thread.tid, &registers) == nil {
		s.addDestination(next.destination)
		s.handleJumpHook(&registers)
	}
}

func (s *activeStep) addDestination(added destination) {
	s.destinations = append(s.destinations, added)
	s.addTrap(added.address)
}

// addTrap adds a site to the module at address, so that a child which inherits the trap knows it. It ends the motion if it fails.
func (s *activeStep) addTrap(address uint64) {
	p := s.thread.process
	// Linkers fill the space after a call that never returns with traps.
	if address == 0 || p.readCode(address)[0] == trapOpcode {
		return
	}
	mapping := readMapping(s.thread.tid, address)
	m := p.modules[mappedFile{mapping.FileID, mapping.Path}]
	err := errors.New("its code is not that of a file")
	var added *site
	if m != nil {
		added, err = m.addSite(backtrace.Site{Offset: address - mapping.Start + mapping.Offset, Code: p.readCode(address)})
	}
	if err != nil {
		s.endMotion(arrival{err: fmt.Errorf("cannot stop at address %#x: %w", address, err)})
		return
	}
	added.isDestination, s.sites = true, append(s.sites, added)
	p.isOutdated = p.isOutdated || !p.traps[address].isInserted
}

// readMapping returns the zero value if thread tid has nothing mapped at address.
func readMapping(tid int, address uint64) backtrace.Mapping {
	listing, _ := kernel.ReadFile(fmt.Sprintf("/proc/%d/maps", tid)) // The thread may have been killed.
	for _, mapping := range backtrace.ParseMappings(string(listing)) {
		if address-mapping.Start < mapping.End-mapping.Start {
			return mapping
		}
	}
	return backtrace.Mapping{}
}

// readCode returns the memory at address as it is without traps.
func (p *process) readCode(address uint64) []byte {
	code := make([]byte, backtrace.MaxInstructionSize)
	_, _ = p.memory.ReadAt(code, int64(address)) // The mapping may end earlier.
	for index := range code {
		if trap := p.traps[address+uint64(index)]; trap.isInserted {
			code[index] = trap.code[0]
		}
	}
	return code
}

// isMoving reports whether t is in a motion. s may be nil.
func (s *activeStep) isMoving(t *thread) bool { return s != nil && s.thread == t && s.motion != nil }

// isSingleStepping reports whether t, which is in a motion, stops after each instruction.
func (s *activeStep) isSingleStepping() bool {
	return len(s.destinations) == 0 || s.longJumpStackPointer != 0
}

func (f *Follower) takesSingleStep(t *thread) bool {
	return f.stepping.isMoving(t) && f.stepping.isSingleStepping()
}

// planResumption precedes the end of stop. It chooses how a thread in a motion passes its next instruction, and can add traps for that.
func (f *Follower) planResumption(t *thread, stop tracing.Stop) {
	s := f.stepping
	var r unix.PtraceRegs
	if !f.takesSingleStep(t) || t.expectsStepTrap || t.hasTakenSingleStep && t.hasUnreportedTrap() || t.trapSignal.transfer != nil || unix.PtraceGetRegs(t.tid, &r) != nil {
		return
	}
	isInCall := int64(r.Orig_rax) >= 0 && t.passedTrap != r.Rip
	if signal := unix.Signal(stop.GetPendingSignal()); isInCall || signal != 0 && kernel.HasSignal(kernel.ReadThreadStatus(t.tid), "SigCgt:", signal) {
		// The thread comes back to this address after its system call or its signal handler.
		t.passedTrap = 0
		s.runToDestination(destination{address: r.Rip, stackPointer: r.Rsp})
		return
	}
	decoded, _, _ := backtrace.DecodeInstruction(t.process.readCode(r.Rip)) // An unknown instruction needs no special treatment.
	if _, isRelative := decoded.Args[0].(x86asm.Rel); decoded.Op == x86asm.JMP && !isRelative {
		decoded.Op = x86asm.LJMP
	}
	isRepeated := slices.ContainsFunc(decoded.Prefix[:], func(prefix x86asm.Prefix) bool { return prefix == x86asm.PrefixREP || prefix == x86asm.PrefixREPN })
	next := destination{address: r.Rip + uint64(decoded.Len), stackPointer: r.Rsp}
	switch s.lastOperation = decoded.Op; {
	case decoded.Op == x86asm.CALL && !s.motion.entersCalls && s.longJumpStackPointer == 0:
		s.runToDestination(next)
	// A single step would end after one iteration, or pass its flag on to the program.
	case decoded.Op == x86asm.PUSHFQ:
		next.stackPointer -= 8
		s.runToDestination(next)
	case decoded.Op == x86asm.SYSCALL, isRepeated && decoded.Op != x86asm.RET && decoded.Op != x86asm.JMP && decoded.Op != x86asm.CALL:
		s.runToDestination(next)
	}
}

// runToDestination suspends the single steps until the thread is at next.
func (s *activeStep) runToDestination(next destination) {
	s.lastOperation = 0
	next.longJumpStackPointer, s.longJumpStackPointer = s.longJumpStackPointer, 0
	s.addDestination(next)
}

// advanceMotion is called when the thread has reached a trap or completed a single step. It reports whether the motion has ended.
func (s *activeStep) advanceMotion(r *unix.PtraceRegs, isAfterStep bool) (end arrival, hasEnded bool) {
	end.registers = *r
	operation := s.lastOperation
	if s.lastOperation = 0; !isAfterStep {
		operation = 0
	}
	hasLanded := r.Rip == s.landingPad || s.longJumpStackPointer != 0 && operation == x86asm.LJMP && r.Rsp > s.longJumpStackPointer
	if hasLanded {
		s.landingPad, s.longJumpStackPointer = 0, 0
		s.destinations = slices.DeleteFunc(s.destinations, func(left destination) bool { return r.Rsp >= left.stackPointer })
		end.hasJumped = len(s.destinations) == 0
		return end, end.hasJumped
	}
	if count := len(s.destinations); count > 0 && s.destinations[count-1].address == r.Rip && r.Rsp >= s.destinations[count-1].stackPointer {
		s.destinations, s.longJumpStackPointer = s.destinations[:count-1], s.destinations[count-1].longJumpStackPointer
	}
	if s.handleJumpHook(r); s.motion == nil || len(s.destinations) > 0 {
		return end, false
	}
	end.hasCalled = operation == x86asm.CALL
	return end, end.hasCalled || r.Rip < s.motion.bounds[0] || r.Rip >= s.motion.bounds[1]
}

// handleJumpHook prepares for a jump that passes the destinations, if the thread is at the entry of one of jumpHooks.
func (s *activeStep) handleJumpHook(r *unix.PtraceRegs) {
	switch site := s.thread.process.traps[r.Rip].site; {
	case site == nil || s.isSingleStepping():
	case site.hook == hookLandingPad:
		s.landingPad = r.Rsi
		s.addTrap(r.Rsi)
	case slices.Contains(jumpHooks, site.hook):
		s.longJumpStackPointer = r.Rsp
	}
}

// holdsThread reports whether t must stay stopped for the step, if there is one. It starts the stepper once t can leave its stop.
func (f *Follower) holdsThread(t *thread) bool {
	s := f.stepping
	switch {
	case s == nil:
		return false
	case s.thread != t:
		return s.IsAlone
	case s.arrivals == nil:
		var start arrival
		_ = unix.PtraceGetRegs(t.tid, &start.registers) // If the thread has been killed, its end follows.
		t.holdingStep = s
		f.startStepper(start)
	}
	return s.motion == nil
}
