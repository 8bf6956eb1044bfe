package interpreter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/guard"
	"allstop/internal/language/interpreter/value"
)

// timeSlice is how long a thread computes before it yields.
const timeSlice = time.Millisecond

// Host connects a thread to its node. Its methods are called on the thread's goroutine, and may
// block for any time.
type Host interface {
	// CallBuiltin performs an impure builtin. The host may keep the request. Neither side mutates the
	// request or the outcome.
	CallBuiltin(request *pb.Request) *pb.Outcome
	// YieldProcessor marks a safe point, when a stop is requested and after each time slice. At a statement
	// it comes after the statement's Trap. It never comes inside a statement of less than about
	// 16,000 instructions or 1 MiB of data.
	YieldProcessor()
	// HandleTrap reports a hit, and returns when the thread may continue.
	HandleTrap(trap Trap)
	// IsReplaying reports whether breakpoints, steps, logpoints, breakpoint() and the memory limit of a thread are to be ignored.
	IsReplaying() bool
	// CountHit reports whether a breakpoint with a hit_condition applies, after its condition held.
	CountHit(breakpointID uint32) bool
	WriteLogpoint(breakpointID uint32, text string)
}

// Trap describes why a thread stops.
type Trap struct {
	Reason        pb.HitReason
	BreakpointIDs []uint32
	// Text is the failure of the thread, or the error of a breakpoint's condition.
	Text string
	// CompletesStep is set if the step that SetStep began has ended.
	CompletesStep bool
}

// Exit describes how a run of a thread ended. Exactly one field is set.
type Exit struct {
	Value *pb.Value
	// Error is a message followed by the Starlark stack.
	Error string
	// Continued is set if continue_as succeeded.
	Continued bool
	Aborted   bool
	// returnedFrame is that of the entry function, if it has returned Value.
	returnedFrame guard.Frame
}

var (
	errAborted   = errors.New("the thread was aborted")
	errContinued = errors.New("the thread continues as another function")
)

// Thread is one run of a thread. SetStep, AppendFrames and AnswerQuery are valid before RunEntry and while the
// thread is inside a method of its Host, from any goroutine but one at a time.
type Thread struct {
	program *Program
	self    value.Thread
	entry   *pb.Entry
	host    Host
	meter   *guard.Meter
	// target indexes the targets of the program, or is -1.
	target       int
	isRepetition bool

	isAborted atomic.Bool
	// failure is the argument of FailExecution.
	failure      error
	hasContinued bool
	sliceStart   time.Time
	// isYieldDue makes the next statement yield, or the next poll inside a long statement.
	isYieldDue bool

	// request is the argument of the pending call of Host.CallBuiltin, or nil.
	request *pb.Request
	// assignmentEndStep is the step count up to which the present statement counts as assigning the result of its last call, or 0.
	assignmentEndStep uint64
	// preparedMessage is the argument of PrepareMessage until that message is received, and otherwise nil.
	preparedMessage *pb.Value
	// awaitedThreads is the last argument of wait_any_thread, if that was a list or tuple.
	awaitedThreads []value.Thread

	replay replayTarget
	// pinnedFrames replaces the call stack from PinFrames to UnpinFrames.
	pinnedFrames []guard.Frame

	// stepKind is a pb.StepKind. stepDepth is the depth of the call stack at which the step began.
	stepKind  atomic.Int32
	stepDepth int
	// unwoundFrames replaces the call stack during the trap for a failure, and after the end of a Rerun.
	unwoundFrames []guard.Frame
	// evaluator is created for the first condition or query.
	evaluator *evaluator

	point executionPoint
	// rerun is nil on a node.
	rerun *Rerun
}

// NewThread returns a thread that will call entry. The caller runs it on a goroutine of its own.
func (p *Program) NewThread(self *pb.ThreadRef, entry *pb.Entry, host Host) *Thread {
	t := &Thread{program: p, self: value.NewThread(self), entry: entry, host: host, target: -1}
	t.meter = guard.NewMeter(threadObserver{t})
	t.meter.OperationPermits, t.meter.IgnoresThreadLimit = p.operationPermits, t.isReplaying
	t.meter.ChargeOptions = p.chargeOptions
	return t
}

// RunEntry executes the thread. If the breakpoint set has stop_on_failure, a failure first traps with
// the failing frames and their variables.
func (t *Thread) RunEntry() Exit {
	defer t.meter.ReleaseMemory()
	t.sliceStart = time.Now()
	var result *pb.Value
	_, err := t.meter.RunMetered(func() (starlark.Value, error) {
		var err error
		result, err = t.callEntry()
		return nil, err
	})
	switch {
	case t.isAborted.Load():
		return Exit{Aborted: true}
	case t.hasContinued:
		return Exit{Continued: true}
	case err == nil:
		t.point.kind = pb.ExecutionPoint_KIND_RETURN
		if t.rerun != nil {
			t.rerun.saveReturn()
		}
		if t.EndReplay() != nil {
			return Exit{Aborted: true}
		}
		return Exit{Value: result, returnedFrame: t.meter.GetOutermostFrame(syntax.Position{})}
	}
	t.failure = nil
	return t.reportFailure(err)
}

// ShowReturnedFrame makes the entry function that has returned with exit the thread's stack, until hide is called.
func (t *Thread) ShowReturnedFrame(exit Exit) (hide func()) {
	frame := exit.returnedFrame
	frame.Position = frame.Function.Position()
	t.unwoundFrames = []guard.Frame{frame}
	return func() { t.unwoundFrames = nil }
}

func (t *Thread) callEntry() (*pb.Value, error) {
	function, isFunction := t.program.functions.GetFunction(t.entry.GetFunction()).(*starlark.Function)
	if !isFunction {
		return nil, fmt.Errorf("entry function %d is not a top-level function", t.entry.GetFunction())
	}
	codec := t.program.newCodec(t.meter)
	decoded, err := codec.DecodeValue(t.entry.GetArguments())
	if err != nil {
		return nil, fmt.Errorf("cannot decode the arguments of %s: %w", function.Name(), err)
	}
	arguments, _ := decoded.(starlark.Tuple)
	t.target, t.isRepetition = getTarget(t.program.targets, function, arguments), isRepetition(arguments)
	result, err := starlark.Call(&t.meter.Thread, function, arguments, nil)
	if err != nil {
		return nil, err
	}
	encoded, err := codec.EncodeValue(result)
	if err != nil {
		return nil, &resultError{function: function, cause: err}
	}
	return encoded, nil
}

// AbortExecution makes RunEntry return Aborted, without a trap, as soon as the pending method of Host returns.
// Any goroutine may call it.
func (t *Thread) AbortExecution() {
	t.isAborted.Store(true)
	t.meter.Thread.Cancel(errAborted.Error())
}

func (t *Thread) checkAborted() error {
	if t.isAborted.Load() {
		return errAborted
	}
	return t.failure
}

// callHost performs a request. It returns the outcome also together with the error that it holds.
func (t *Thread) callHost(request *pb.Request) (*pb.Outcome, error) {
	if err := t.checkAborted(); err != nil {
		return nil, err
	}
	t.meter.ReleaseFrames()
	// FailExecution during the call must not have the point of the instruction's start.
	t.meter.AdvanceStepCount()
	t.point.kind, t.point.precedesBreakpoints = pb.ExecutionPoint_KIND_CALL, false
	t.request, t.assignmentEndStep = request, 0
	outcome := t.host.CallBuiltin(request)
	t.request = nil
	t.beginAssignment()
	if err := t.checkAborted(); err != nil {
		return nil, err
	}
	if message := outcome.GetError(); message != "" {
		return outcome, errors.New(message)
	}
	return outcome, nil
}

// maxAssignmentSteps is the work of a short statement, which may follow a call until its result is assigned.
const maxAssignmentSteps = 16384

func (t *Thread) beginAssignment() { t.assignmentEndStep = t.meter.GetStepCount() + maxAssignmentSteps }

// PrepareMessage decodes the message that the pending call of receive_message is about to return, while that is still in the mailbox.
// It must run on the thread's goroutine, and leaves the thread at its safe point. Its only error is that of ctx.
func (t *Thread) PrepareMessage(ctx context.Context, encoded *pb.Value) error {
	err := t.meter.DeferValue(ctx, func(meter value.Meter) (starlark.Value, error) {
		codec := t.program.newCodec(t.meter)
		codec.Meter = meter
		return codec.DecodeValue(encoded)
	})
	if err == nil {
		t.preparedMessage = encoded
	}
	return err
}

// decodeMessage is a part of the message's assignment, whatever its size, because the cut no longer lists it as pending.
func (t *Thread) decodeMessage(encoded *pb.Value) (starlark.Value, error) {
	t.assignmentEndStep = math.MaxUint64
	defer t.beginAssignment()
	prepared := t.preparedMessage
	if t.preparedMessage = nil; prepared == encoded {
		return t.meter.TakeDeferredValue()
	}
	return t.program.newCodec(t.meter).DecodeValue(encoded)
}

// IsAssigningResult reports whether a call has had its effect, and the variables may not show that yet.
// A stop must not find the thread there. Only the thread's own goroutine may call it.
func (t *Thread) IsAssigningResult() bool { return t.meter.GetStepCount() < t.assignmentEndStep }

// GetStepCount returns the work of the run so far, in instructions. Only the thread's own goroutine may call it.
func (t *Thread) GetStepCount() uint64 { return t.meter.GetStepCount() }

func (t *Thread) yieldToHost() error {
	t.isYieldDue = false
	if !t.isAborted.Load() {
		t.recordInstructionPoint()
		t.host.YieldProcessor()
	}
	t.sliceStart = time.Now()
	return t.checkAborted()
}

func (t *Thread) trapToHost(trap Trap) error {
	if !t.isAborted.Load() {
		if trap.Reason != pb.HitReason_HIT_REASON_FAILURE {
			t.recordInstructionPoint()
		}
		t.host.HandleTrap(trap)
	}
	return t.checkAborted()
}

// isStopRequested is false during a replay, which no stop waits for.
func (t *Thread) isStopRequested() bool {
	return t.program.isStopRequested.Load() && !t.replay.isPending()
}

// threadObserver keeps the methods of guard.Observer out of the API of Thread.
type threadObserver struct{ *Thread }

func (t threadObserver) getProgram() *Program { return t.program }

func (t threadObserver) ReachSite(site int) error {
	t.assignmentEndStep = 0
	if t.replay.isPending() {
		if err := t.replaySite(); err != nil {
			return err
		}
	} else if t.point.siteCount++; t.rerun != nil {
		return t.rerun.reachSite(site)
	}
	breakpoints := t.program.siteBreakpoints[site].Load()
	if breakpoints != nil || t.getStepKind() != pb.StepKind_STEP_KIND_UNSPECIFIED {
		if err := t.trapAtSite(site, breakpoints); err != nil {
			return err
		}
	}
	if t.isYieldDue || t.isStopRequested() {
		return t.yieldToHost()
	}
	return nil
}

func (t threadObserver) PollThread() error {
	if t.rerun != nil {
		return cmp.Or(t.rerun.checkEnd(), t.checkAborted())
	}
	if t.replay.isPending() {
		if err := t.endReplayAtInstruction(); err != nil {
			return err
		}
	}
	t.isYieldDue = t.isYieldDue || t.isStopRequested() || time.Since(t.sliceStart) >= timeSlice || t.meter.GetAnnouncedSize() > 0
	if t.isYieldDue && t.meter.CanSuspend() {
		return t.yieldToHost()
	}
	return t.checkAborted()
}
