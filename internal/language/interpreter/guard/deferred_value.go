package guard

import (
	"context"
	"sync/atomic"

	"go.starlark.net/starlark"

	"allstop/internal/language/interpreter/value"
)

// deferredValue is a value that was computed while the execution was at a safe point, where its Meter must not change.
// TakeDeferredValue applies the charges with the same polls and step counts as if it had been computed there, as a replay does.
type deferredValue struct {
	result starlark.Value
	err    error
	// sizes has the sum of the charges up to each poll, and then their remainder.
	sizes []int
	texts []starlark.Value
	// totalSize is the sum of sizes. A heap scan reads it during the computation.
	totalSize atomic.Int64
}

// chargeRecorder is the value.Meter of a deferredValue. Every charge counts as that of a buffer.
type chargeRecorder struct {
	*deferredValue
	ctx context.Context
	// chargedSize is what Meter.chargedSize will be.
	chargedSize int
}

func (r *chargeRecorder) ChargeBytes(size int) error { return r.ChargeBuffer(size) }
func (r *chargeRecorder) ReleaseBuffer()             {}

func (r *chargeRecorder) ChargeBuffer(size int) error {
	last := len(r.sizes) - 1
	r.sizes[last] += size
	if r.chargedSize += size; r.chargedSize < pollSteps*stepSize {
		return nil
	}
	r.totalSize.Add(int64(r.sizes[last]))
	r.sizes, r.chargedSize = append(r.sizes, 0), 0
	return r.ctx.Err()
}

func (r *chargeRecorder) TrackText(v starlark.Value) {
	if text, _ := value.GetText(v); len(text) >= trackedTextSize {
		r.texts = append(r.texts, v)
	}
}

// DeferValue calls compute, as a long operation, on the goroutine of the execution. Other goroutines may inspect the execution meanwhile.
// Nothing may be charged until TakeDeferredValue. The only error is that of ctx; the error of compute is deferred too.
func (m *Meter) DeferValue(ctx context.Context, compute func(value.Meter) (starlark.Value, error)) error {
	if m.OperationPermits != nil {
		select {
		case m.OperationPermits <- struct{}{}:
			defer func() { <-m.OperationPermits }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	deferred := &deferredValue{sizes: []int{0}}
	m.deferred.Store(deferred)
	deferred.result, deferred.err = callWithRecovery(func() (starlark.Value, error) {
		return compute(&chargeRecorder{deferredValue: deferred, ctx: ctx, chargedSize: m.chargedSize})
	})
	return ctx.Err()
}

// TakeDeferredValue charges for the computation of DeferValue, which must have succeeded, and returns its results.
func (m *Meter) TakeDeferredValue() (starlark.Value, error) {
	deferred := m.deferred.Swap(nil)
	defer m.ReleaseBuffer()
	for _, text := range deferred.texts {
		m.TrackText(text)
	}
	for _, size := range deferred.sizes {
		if err := m.ChargeBuffer(size); err != nil {
			return nil, err
		}
	}
	return deferred.result, deferred.err
}

// getSize returns 0 if d is nil.
func (d *deferredValue) getSize() int {
	if d == nil {
		return 0
	}
	return int(d.totalSize.Load())
}
