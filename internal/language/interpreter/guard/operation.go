package guard

import (
	"cmp"
	"fmt"
	"runtime"
	"sync"
	"time"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"allstop/internal/base/limits"
	"allstop/internal/language/interpreter/value"
)

// An operation is one call of an operator, method or builtin of the interpreter, which has no safe
// point inside. A long one runs on another goroutine, while the thread waits and polls. The thread
// can thus be stopped or aborted, and shares its processor, as if it were in a loop.

const (
	// longOperationSize is the work, in bytes, from which an operation may take several milliseconds.
	longOperationSize = 2 << 20
	// waitPollInterval is the time between two polls of a thread that waits for an operation.
	waitPollInterval = time.Millisecond
)

// OperationPermits is a semaphore for the long operations of the threads that share it.
type OperationPermits chan struct{}

// GetCPUCount returns the number of CPUs that the process may use. That is GOMAXPROCS at the first call, before a node raises it.
var GetCPUCount = sync.OnceValue(func() int { return runtime.GOMAXPROCS(0) })

// NewOperationPermits returns a semaphore that admits operations to half of the CPUs.
func NewOperationPermits() OperationPermits {
	return make(OperationPermits, max(GetCPUCount()/2, 1))
}

// beginOperation precedes the checks of an operation, whose charges estimate its duration.
func (m *Meter) beginOperation() { m.operationStart, m.operationSize = m.getWorkSize(), 0 }

func (m *Meter) getWorkSize() uint64 { return m.Thread.Steps*stepSize + uint64(m.chargedSize) }

func (m *Meter) isOperationLong() bool {
	return m.OperationPermits != nil && m.getWorkSize()-m.operationStart >= longOperationSize
}

// chargeProduct charges for count passes over size bytes, or refuses them.
func (m *Meter) chargeProduct(count, size int) error {
	total := multiplySizes(count, size)
	if total > limits.SearchSize {
		return fmt.Errorf("the search may compare %d bytes, which exceeds the limit of %d", total, limits.SearchSize)
	}
	return m.ChargeBytes(total)
}

// applyOperator ends an operation that is a binary operator.
func (m *Meter) applyOperator(operator syntax.Token, left, right starlark.Value) (starlark.Value, error) {
	if !m.isOperationLong() {
		return m.checkResult(computeBinary(operator, left, right))
	}
	return m.checkResult(m.runLongOperation(func() (starlark.Value, error) { return computeLongBinary(operator, left, right) }))
}

// checkResult tracks the result of an operation if it is a text, and refuses one that its estimate has let pass the limit.
func (m *Meter) checkResult(result starlark.Value, err error) (starlark.Value, error) {
	if text, isText := value.GetText(result); isText && err == nil {
		m.TrackText(result)
		err = checkObjectSize(len(text))
	}
	return result, err
}

func computeBinary(operator syntax.Token, left, right starlark.Value) (starlark.Value, error) {
	switch operator {
	case syntax.EQL, syntax.NEQ, syntax.LT, syntax.LE, syntax.GT, syntax.GE:
		result, err := starlark.Compare(operator, left, right)
		return starlark.Bool(result), err
	}
	return starlark.Binary(operator, left, right)
}

// callBuiltin ends an operation that is a builtin or method.
func (m *Meter) callBuiltin(builtin *starlark.Builtin, arguments starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
	var result starlark.Value
	var err error
	if !m.isOperationLong() || canUseMeter(arguments, keywords) {
		result, err = computeBuiltin(&m.Thread, builtin, arguments, keywords)
	} else {
		result, err = m.runLongOperation(func() (starlark.Value, error) { return computeBuiltin(&m.Thread, builtin, arguments, keywords) })
	}
	if returnsParts(builtin) {
		return result, err
	}
	if err == nil && returnsRows(builtin) {
		return result, m.copyRows(result.(*starlark.List))
	}
	return m.checkResult(result, err)
}

func computeBuiltin(thread *starlark.Thread, builtin *starlark.Builtin, arguments starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
	result, err := builtin.CallInternal(thread, arguments, keywords)
	if err == nil && returnsParts(builtin) {
		result = copyShortParts(result)
	}
	if list, isList := builtin.Receiver().(*starlark.List); isList && err == nil && (builtin.Name() == "pop" || builtin.Name() == "remove") {
		clearRemovedElement(list)
	}
	return result, err
}

// canUseMeter reports whether a builtin may poll through its arguments, and so must stay on the thread's goroutine.
func canUseMeter(arguments starlark.Tuple, keywords []starlark.Tuple) bool {
	for _, argument := range arguments {
		if hasType[meteredIterable](argument) {
			return true
		}
	}
	for _, keyword := range keywords {
		if hasType[starlark.Callable](keyword[1]) {
			return true
		}
	}
	return false
}

// runLongOperation calls operation, which must not use the Meter. If a poll fails, the operation is
// abandoned: it runs to its end on values that the program never uses again.
func (m *Meter) runLongOperation(operation func() (starlark.Value, error)) (starlark.Value, error) {
	// A stop during the operation shows its effect, and so must differ in its step count from a stop before it.
	return m.awaitOperation(m.AdvanceStepCount, operation)
}

// RunLookup calls lookup, which may take long, and must neither use the Meter nor change a value. The thread reaches safe points meanwhile.
func (m *Meter) RunLookup(lookup func() (starlark.Value, error)) (starlark.Value, error) {
	m.beginOperation()
	m.isLookingUp = true
	defer func() { m.isLookingUp = false }()
	return m.awaitOperation(func() {}, lookup)
}

// awaitOperation calls onStart on the thread's goroutine when operation starts.
func (m *Meter) awaitOperation(onStart func(), operation func() (starlark.Value, error)) (starlark.Value, error) {
	if m.OperationPermits == nil {
		return operation()
	}
	if m.RunsOperationsInline {
		onStart()
		result, err := operation()
		return result, cmp.Or(m.observer.PollThread(), err)
	}
	var result starlark.Value
	var operationErr error
	permits, done := m.OperationPermits, make(chan struct{})
	ticker := time.NewTicker(waitPollInterval)
	defer ticker.Stop()
	// Other operations may have filled the heap while this one waited for its permit.
	size := 0
	if m.NotifyPressure != nil && isLargeAllocation(m.operationSize) {
		size = m.operationSize
	}
	defer m.requestedSize.Store(0)
	// The permit belongs to the new goroutine, so a stopped thread holds none for long.
	for acquire, hasStarted := permits, false; ; {
		select {
		case acquire <- struct{}{}:
			if acquire = nil; size > 0 && !m.claimHeap(size) {
				<-permits
				continue
			}
			hasStarted, m.operationDone = true, done
			onStart()
			go func() {
				defer close(done)
				defer func() { <-permits }()
				defer claimedSize.Add(-int64(size))
				result, operationErr = callWithRecovery(operation)
			}()
		case <-done:
			return result, operationErr
		case <-ticker.C:
			if err := m.observer.PollThread(); err != nil {
				m.isOperationAbandoned.Store(true)
				return nil, err
			}
			if !hasStarted {
				acquire = permits
			}
		}
	}
}

// WaitForOperation returns once no operation uses the values of the thread, which must be suspended.
func (m *Meter) WaitForOperation() {
	if m.operationDone != nil {
		<-m.operationDone
	}
}
