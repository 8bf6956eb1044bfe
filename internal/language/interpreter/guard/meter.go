// Package guard runs unmodified go.starlark.net so that a program can be suspended, inspected and
// bounded: no program overflows the Go stack, allocates without limit or runs long without a safe point.
//
// RewriteFile adds hooks to a syntax tree. Each function begins with `$meter = $enter()`, which puts
// the Meter of the executing thread into a hidden local variable; the hooks are operators on that
// variable, and so need neither a call nor an allocation. The interpreter's builtins and methods
// are replaced by wrappers that check their arguments first. journal/runaway-threads.md has the reasons.
//
// A Meter belongs to one goroutine, except for Thread.Cancel.
package guard

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"

	"go.starlark.net/starlark"

	"allstop/internal/base/limits"
)

const (
	// pollSteps is the number of instructions between two polls: about 5 µs.
	pollSteps = 500
	// stepSize is the work in bytes that equals one instruction. It also estimates what an
	// instruction allocates.
	stepSize = 64
	// shortStatementSteps bounds the instructions, or their equivalent in work, of a statement that
	// is never suspended: about 0.2 ms, or 1 MiB.
	shortStatementSteps = 16384

	meterKey = "allstop.meter"
)

func init() {
	// The default of 10 would refuse to compare values that threads may exchange.
	starlark.CompareLimit = limits.NestingDepth + 1
}

// Observer follows an execution. Its methods may block; an error ends the execution.
type Observer interface {
	// ReachSite is called before the statement to which the argument of NewSiteHook belongs.
	ReachSite(site int) error
	// PollThread is called every few microseconds, at a point where the stack can be inspected.
	PollThread() error
}

// ChargeOptions selects the charges that stored programs may lack. Recordings store step counts, so a
// program must be charged for each operation, and have the same long operations, as when it was recorded.
type ChargeOptions struct {
	// OmitsResultCharges omits the measurement and the second charge of a large text, the long operation of join, and the keys of keyword arguments.
	OmitsResultCharges bool
	// OmitsKeyCounts makes prepareKeys ignore arguments of unknown length, and leave those beyond maximumKeyCount unchecked.
	OmitsKeyCounts bool
}

// Meter executes Starlark code on one thread and accounts for its work and memory.
type Meter struct {
	hidden
	ChargeOptions
	Thread starlark.Thread
	// OperationPermits is nil if long operations are to run on the thread's goroutine.
	OperationPermits OperationPermits
	// RunsOperationsInline keeps long operations on the thread's goroutine, and yet counts steps as OperationPermits implies.
	RunsOperationsInline bool
	// NotifyPressure is nil if the execution is to fail when the heap of the process is over its limit.
	NotifyPressure func()
	// UndoLog is nil unless mutations are to be recorded. HooksTargets must then have been set from the start of the
	// execution, since the target of an assignment is evaluated before the statements that compute its value.
	UndoLog      *UndoLog
	HooksTargets bool
	// IgnoresThreadLimit reports whether only the heap limit is in force. When limits.ThreadMemory is checked depends on
	// timing, so a repeated execution could fail earlier than its original.
	IgnoresThreadLimit func() bool

	observer Observer
	operand  operand
	// err is the error of a poll that could not return it.
	err error

	chargedSize    int    // since the last poll
	polledSteps    uint64 // Thread.Steps at the last poll
	statementStart uint64 // Thread.Steps at the last site
	operationStart uint64 // getWorkSize at the last beginOperation
	operationSize  int    // reserved since the last beginOperation, site or ReleaseFrames
	announcedSize  int    // see GetAnnouncedSize
	requestedSize  atomic.Int64
	// operationDone is nil, or is closed at the end of the last long operation.
	operationDone chan struct{}
	// deferred is nil except from DeferValue to TakeDeferredValue.
	deferred atomic.Pointer[deferredValue]
	// isLookingUp is set during RunLookup.
	isLookingUp bool
	// isOperationAbandoned is set once the execution no longer waits for that operation.
	isOperationAbandoned atomic.Bool
	// onInstruction is nil, or is called before every instruction.
	onInstruction  func() error
	memory         memoryAudit
	retainedFrames []retainedFrame
	protection     *protection
	keyChanges     KeyChanges
	// holdsEvaluationMutex is set from trackEvaluation to EndEvaluation.
	holdsEvaluationMutex bool
}

// NewMeter returns a Meter whose executions report to observer.
func NewMeter(observer Observer) *Meter {
	m := &Meter{observer: observer, IgnoresThreadLimit: func() bool { return false }}
	m.operand.meter = m
	m.Thread.SetLocal(meterKey, m)
	m.Thread.SetMaxExecutionSteps(pollSteps)
	m.Thread.OnMaxSteps = func(*starlark.Thread) {
		if m.onInstruction != nil {
			m.cancelOnError(m.onInstruction())
		}
		if m.Thread.Steps >= m.polledSteps+pollSteps {
			m.cancelOnError(m.pollObserver())
		}
	}
	return m
}

// GetMeter returns the Meter that runs thread.
func GetMeter(thread *starlark.Thread) *Meter { return thread.Local(meterKey).(*Meter) }

// GetObserver returns the argument of NewMeter.
func (m *Meter) GetObserver() Observer { return m.observer }

// RunMetered calls execute, which runs Starlark code on m.Thread, and turns a panic into an error.
func (m *Meter) RunMetered(execute func() (starlark.Value, error)) (starlark.Value, error) {
	result, err := callWithRecovery(execute)
	if m.err == nil {
		return result, err
	}
	var failure *starlark.EvalError
	if !errors.As(err, &failure) {
		return nil, m.err
	}
	failure.Msg = m.err.Error()
	return nil, failure
}

func callWithRecovery(execute func() (starlark.Value, error)) (result starlark.Value, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("the interpreter panicked", "cause", cause, "stack", string(debug.Stack()))
			result, err = nil, fmt.Errorf("internal error in the interpreter: %v", cause)
		}
	}()
	return execute()
}

// CanSuspend reports whether the present poll is outside a short statement, or in a part of one that blocks.
func (m *Meter) CanSuspend() bool {
	return m.memory.isAuditing || m.isLookingUp || m.CountStatementSteps() >= shortStatementSteps
}

// CountStatementSteps returns the part of GetStepCount since the last site.
func (m *Meter) CountStatementSteps() uint64 { return m.Thread.Steps - m.statementStart }

// GetStepCount returns the instructions executed so far, plus the equivalent of the work charged.
func (m *Meter) GetStepCount() uint64 { return m.Thread.Steps }

// AdvanceStepCount gives the rest of the present instruction a step count of its own.
func (m *Meter) AdvanceStepCount() { m.Thread.Steps++ }

// SetInstructionHook makes the Meter call hook before every instruction, until it is set to nil.
func (m *Meter) SetInstructionHook(hook func() error) {
	m.onInstruction = hook
	m.schedulePoll()
}

func (m *Meter) schedulePoll() {
	if m.onInstruction != nil {
		m.Thread.SetMaxExecutionSteps(1)
	} else {
		m.Thread.SetMaxExecutionSteps(m.polledSteps + pollSteps)
	}
}

// ChargeBytes accounts for size bytes that were allocated or scanned, and polls if that is due.
func (m *Meter) ChargeBytes(size int) error {
	if m.chargedSize += size; m.chargedSize < pollSteps*stepSize {
		return nil
	}
	return m.pollObserver()
}

// reserveMemory charges for a new object, or refuses it.
func (m *Meter) reserveMemory(size int) error {
	if err := checkObjectSize(size); err != nil {
		return err
	}
	return m.reserveHeap(size, size)
}

// reserveResult reserves size bytes for an operation whose work has been charged. It charges
// again only for a large result, because the thread may have to be suspended before it.
func (m *Meter) reserveResult(size int) error {
	if size < longOperationSize || m.OmitsResultCharges {
		return m.reserveHeap(size, 0)
	}
	return m.reserveHeap(size, size)
}

// reserveHeap charges workSize, and returns when the heap has room for size bytes.
func (m *Meter) reserveHeap(size, workSize int) error {
	if m.operationSize += size; size >= longOperationSize {
		m.announcedSize = size
	}
	err := m.ChargeBytes(workSize)
	if m.announcedSize = 0; err != nil || !isLargeAllocation(size) {
		return err
	}
	return m.awaitHeap(size)
}

func checkObjectSize(size int) error {
	if size > limits.ObjectSize {
		return fmt.Errorf("the result needs at least %d bytes, which exceeds the limit of %d for one value", size, limits.ObjectSize)
	}
	return nil
}

func (m *Meter) pollObserver() error {
	m.Thread.Steps += uint64(m.chargedSize / stepSize)
	estimatedSize := int(m.Thread.Steps-m.polledSteps) * stepSize
	m.chargedSize, m.polledSteps = 0, m.Thread.Steps
	m.schedulePoll()
	m.trackEvaluation()
	if err := m.observer.PollThread(); err != nil {
		return err
	}
	return m.trackAllocation(estimatedSize)
}

// cancelOnError ends the execution with err, for callers that cannot return an error.
func (m *Meter) cancelOnError(err error) {
	if err != nil && m.err == nil {
		m.err = err
		m.Thread.Cancel(err.Error())
	}
}

// hidden implements starlark.Value for the values of hooks, which programs never see.
type hidden struct{}

func (hidden) String() string        { return "<hook>" }
func (hidden) Type() string          { return "hook" }
func (hidden) Freeze()               {}
func (hidden) Truth() starlark.Bool  { return true }
func (hidden) Hash() (uint32, error) { return 0, errors.New("unhashable type: hook") }
