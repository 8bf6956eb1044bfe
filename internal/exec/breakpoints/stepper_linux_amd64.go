package breakpoints

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"allstop/internal/base/pb"
	"allstop/internal/exec/backtrace"
	"allstop/internal/exec/command/kernel"
)

// waitPollInterval is the time between two looks at a thread that steps alone. The kernel has no event for the start of a wait.
const waitPollInterval = 5 * time.Millisecond

var errStepCancelled = errors.New("the step was cancelled")

// stepper decides where one step ends, by GDB's rules. It runs in its own goroutine, while the tracer holds the thread between motions.
type stepper struct {
	follower *Follower
	// config is a copy, since the follower drops its handler when the command ends.
	config     Config
	step       *activeStep
	request    *pb.Step
	handleWait func()
	thread     *thread
	locator    Locator

	// arrival is the end of the last motion, and position describes it.
	arrival  arrival
	position backtrace.Position
}

// origin is the frame and the line that a step is to leave.
type origin struct {
	frameAddress, entryAddress uint64
	calls                      []uint64
	line                       *pb.NativeFrame
}

func (f *Follower) startStepper(start arrival) {
	step := f.stepping
	step.arrivals = make(chan arrival, 2)
	s := &stepper{follower: f, config: f.config, step: step, request: step.Request, handleWait: step.HandleWait, thread: step.thread, arrival: start}
	s.locator = f.stepVersion.locator
	go s.runStep()
}

func (s *stepper) runStep() {
	defer s.config.Tracer.SubmitOperation(func() {
		if s.thread != nil && s.thread.holdingStep == s.step {
			s.thread.holdingStep = nil
		}
	})
	frames, err := s.findEnd()
	hit := cmp.Or(s.arrival.hit, &pb.Hit{Reason: pb.HitReason_HIT_REASON_STEP, Native: &pb.NativeHit{Tid: s.request.Native.Tid, Frames: frames}})
	if err != nil {
		if s.reportBreakpoint(); errors.Is(err, errStepCancelled) {
			return
		}
		hit = &pb.Hit{Reason: pb.HitReason_HIT_REASON_STEP, Text: fmt.Sprintf("native thread %d %v", s.request.Native.Tid, err)}
	}
	hit.StepId = s.request.Id
	s.config.HandleHit(s.follower.ctx, hit)
}

// reportBreakpoint passes on the hit at the last arrival, where the step does not end.
func (s *stepper) reportBreakpoint() {
	if s.arrival.hit != nil {
		s.config.HandleHit(s.follower.ctx, s.arrival.hit)
		s.arrival.hit = nil
	}
}

// moveThread performs next, and sets s.arrival and s.position.
func (s *stepper) moveThread(next motion) error {
	s.reportBreakpoint()
	s.config.Tracer.SubmitOperation(func() { s.follower.beginMotion(s.step, next) })
	ticker := time.NewTicker(waitPollInterval)
	defer ticker.Stop()
	for polls := ticker.C; ; {
		select {
		case s.arrival = <-s.step.arrivals:
			return s.updatePosition()
		case <-polls:
			if isWaiting(s.thread.tid) {
				s.handleWait()
				polls = nil
			}
		}
	}
}

// isWaiting reports whether thread tid sleeps in a system call or waits for its child of vfork. The agent answers an intercepted call also during a stop.
func isWaiting(tid int) bool {
	directory := kernel.ThreadStatus{PID: tid, TID: tid}.GetPath()
	readCall := func() []byte {
		call, _ := kernel.ReadFile(directory + "syscall") // The thread may have ended, also before the next two reads.
		return call
	}
	call := readCall()
	letter, _ := kernel.ReadStateLetter(directory)
	function, _ := kernel.ReadFile(directory + "wchan")
	var number uint64
	_, err := fmt.Sscan(string(call), &number)
	isInVfork := letter == 'D' && slices.Contains([]uint64{unix.SYS_VFORK, unix.SYS_CLONE, unix.SYS_CLONE3}, number)
	return err == nil && (letter == 'S' || isInVfork) && !bytes.Contains(function, []byte("seccomp")) && bytes.Equal(call, readCall())
}

func (s *stepper) updatePosition() (err error) {
	if s.arrival.err != nil {
		return s.arrival.err
	}
	registers, _ := binary.Append(nil, binary.LittleEndian, s.arrival.registers) // All fields have a fixed size.
	s.position, err = s.locateFrame(backtrace.PositionQuery{Registers: registers})
	return err
}

// decodeFrame returns the program counter and the stack pointer of frame, or the zero value if that is nil.
func decodeFrame(frame *backtrace.PositionQuery) destination {
	var registers unix.PtraceRegs
	if frame != nil {
		_, _ = binary.Decode(frame.Registers, binary.LittleEndian, &registers) // After an error, the address is 0.
	}
	return destination{address: registers.Rip, stackPointer: registers.Rsp}
}

func (s *stepper) locateFrame(query backtrace.PositionQuery) (backtrace.Position, error) {
	tid := s.thread.tid
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", tid))
	if err != nil {
		return backtrace.Position{}, errors.New("has ended")
	}
	var file, root *os.File
	if query.Mapping = readMapping(tid, decodeFrame(&query).address); path.IsAbs(query.Mapping.Path) {
		// Without its file, the code counts as having no debug information.
		if file, _ = (mappedFile{path: query.Mapping.Path}).openFile(tid); file != nil {
			root = s.config.OpenRoot(tid)
		}
	}
	defer kernel.CloseFiles([]*os.File{memory, file, root})
	position, err := s.locator.LocatePosition(query, memory, file, root, func(path string) *os.File { return s.config.OpenMissingFile(s.follower.ctx, path) })
	if errors.Is(err, context.Canceled) {
		return position, errStepCancelled
	} else if err != nil {
		return position, fmt.Errorf("cannot step: %w", err)
	}
	return position, nil
}

// findEnd moves the thread to the end of the step, and returns pb.NativeHit.Frames for that.
func (s *stepper) findEnd() ([]*pb.NativeFrame, error) {
	if err := s.updatePosition(); err != nil {
		return nil, err
	}
	if len(s.position.Frames) == 0 {
		return s.returnToSource()
	}
	shown := s.request.Native.Frames
	if len(shown) == 0 {
		shown = s.position.Frames
	}
	from := s.newOrigin(min(len(shown), len(s.position.Frames)) - 1)
	switch from.line = shown[0]; {
	case s.request.Kind == pb.StepKind_STEP_KIND_OUT && len(from.calls) == 0:
		err := s.runToFrame(s.position.Caller)
		return s.listFrames(s.getVisibleDepth(origin{})), err
	case s.request.Kind == pb.StepKind_STEP_KIND_OUT:
		// This is a step over the inlined call in its caller, which any line ends.
		from.calls, from.line = from.calls[:len(from.calls)-1], &pb.NativeFrame{}
	case s.request.Kind == pb.StepKind_STEP_KIND_IN && len(from.calls) < len(s.position.Calls):
		// The thread is at the first instruction of an inlined call, which the debugger has not shown yet.
		return s.listFrames(len(from.calls) + 1), nil
	}
	return s.leaveLine(from)
}

// runToFrame runs the thread until it is back in frame. If that is nil, it runs to its end.
func (s *stepper) runToFrame(frame *backtrace.PositionQuery) error {
	return s.moveThread(motion{destination: decodeFrame(frame)})
}

// returnToSource is any step from code without lines.
func (s *stepper) returnToSource() ([]*pb.NativeFrame, error) {
	frame := s.position.Caller
	for frame != nil {
		position, err := s.locateFrame(*frame)
		if err != nil {
			return nil, err
		}
		if len(position.Frames) > 0 {
			break
		}
		if position.Caller != nil && position.Caller.IsInCall && decodeFrame(position.Caller).stackPointer <= decodeFrame(frame).stackPointer {
			position.Caller = nil // The stack is damaged.
		}
		frame = position.Caller
	}
	err := s.runToFrame(frame)
	return s.listFrames(s.getVisibleDepth(origin{})), err
}

// listFrames returns the frames of s.position without those of the inlined calls below depth.
func (s *stepper) listFrames(depth int) []*pb.NativeFrame {
	if len(s.position.Frames) == 0 {
		return nil
	}
	return s.position.Frames[len(s.position.Calls)-depth:]
}

// newOrigin returns the origin for s.position within depth inlined calls.
func (s *stepper) newOrigin(depth int) origin {
	return origin{decodeFrame(s.position.Caller).stackPointer, s.position.EntryAddress, s.position.Calls[:depth], s.listFrames(depth)[0]}
}

// countCommonCalls returns the number of inlined calls of from that the thread is still in, or -1 if it is in another function or activation.
func (s *stepper) countCommonCalls(from origin) (count int) {
	if from.entryAddress != s.position.EntryAddress || from.frameAddress != decodeFrame(s.position.Caller).stackPointer {
		return -1
	}
	for count < min(len(from.calls), len(s.position.Calls)) && from.calls[count] == s.position.Calls[count] {
		count++
	}
	return count
}

// getVisibleDepth leaves out the inlined calls that the thread is only about to enter, so that a step can go over them.
func (s *stepper) getVisibleDepth(from origin) int {
	return max(s.countCommonCalls(from), len(s.position.Calls)-s.position.EnteredCallCount)
}

func isSameLine(a, b *pb.NativeFrame) bool { return a.Line == b.Line && a.File == b.File }

// leaveLine runs the thread to the start of another statement.
func (s *stepper) leaveLine(from origin) ([]*pb.NativeFrame, error) {
	kind := s.request.Kind
	for isInPrologue := false; ; {
		next := motion{bounds: s.position.Bounds, entersCalls: kind == pb.StepKind_STEP_KIND_IN}
		if isInPrologue {
			next = motion{bounds: [2]uint64{s.position.EntryAddress, s.position.BodyAddress}}
		}
		err := s.moveThread(next)
		if err == nil && !isInPrologue {
			isInPrologue, err = s.passCallee(from)
		} else {
			isInPrologue = false
			from = origin{}
		}
		depth, commonCount := s.getVisibleDepth(from), s.countCommonCalls(from)
		frames, isInFrame := s.listFrames(depth), commonCount == len(from.calls)
		switch address := s.arrival.registers.Rip; {
		case err == nil && isInPrologue && address < s.position.BodyAddress:
		case err != nil, frames == nil, isInPrologue, from.line == nil, s.arrival.hasJumped:
			return frames, err
		case isInFrame && depth > len(from.calls):
			if kind == pb.StepKind_STEP_KIND_IN {
				return frames, nil
			}
		case isInFrame && depth < len(s.position.Calls):
			if !isSameLine(frames[0], from.line) {
				return frames, nil
			} else if kind == pb.StepKind_STEP_KIND_IN {
				return s.listFrames(depth + 1), nil
			}
		case address == s.position.Bounds[0] && !isSameLine(s.position.Frames[0], from.line) && s.position.IsStatement:
			return frames, nil
		case address != s.position.Bounds[0] || !isInFrame:
			// The thread is in the middle of a line, as after a return, and finishes that line too.
			from = s.newOrigin(depth)
		}
	}
}

// passCallee continues a motion that may have ended in a function that from has called or jumped to.
// It stops at the entry of one that the step goes into, and otherwise after its return.
func (s *stepper) passCallee(from origin) (hasEntered bool, err error) {
	for err == nil && !s.arrival.hasJumped {
		isTailCall := decodeFrame(s.position.Caller).stackPointer == from.frameAddress && s.position.EntryAddress != from.entryAddress
		if !s.arrival.hasCalled && !isTailCall {
			break
		}
		for s.request.Kind == pb.StepKind_STEP_KIND_IN && s.position.IsTrampoline && err == nil && !s.arrival.hasJumped {
			err = s.moveThread(motion{bounds: s.position.Bounds, entersCalls: s.position.CallsTarget})
		}
		// A function of the dynamic linker has returned to its caller by now.
		if err != nil || s.arrival.hasJumped || !isTailCall && decodeFrame(s.position.Caller).stackPointer >= from.frameAddress {
			break
		}
		if s.request.Kind == pb.StepKind_STEP_KIND_IN && len(s.position.Frames) > 0 {
			return true, nil
		}
		err = s.runToFrame(s.position.Caller)
	}
	return false, err
}
