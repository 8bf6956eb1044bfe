package guard

import (
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// The interpreter keeps the iterators of loops on its Go stack, where no audit can see them. The hook `iterable ^ $meter`
// lists their iterables in the Meter.

// newLoopHook returns `iterable ^ $meter`. position is that of the keyword for.
func (r rewriter) newLoopHook(iterable syntax.Expr, position syntax.Position) syntax.Expr {
	if !r.options.HasLoopHooks {
		return iterable
	}
	return &syntax.BinaryExpr{X: iterable, Op: syntax.CIRCUMFLEX, OpPos: position, Y: r.newMeterReference(position)}
}

// Binary implements the hook of newLoopHook.
func (m *Meter) Binary(_ syntax.Token, v starlark.Value, _ starlark.Side) (starlark.Value, error) {
	if iterable, isIterable := v.(starlark.Iterable); isIterable && v.Type() != "range" {
		return &trackedLoop{Iterable: iterable, meter: m}, nil
	}
	return v, nil
}

// trackedLoop is the iterable of one loop, and its iterator.
type trackedLoop struct {
	starlark.Iterable
	starlark.Iterator
	meter *Meter
}

func (l *trackedLoop) Iterate() starlark.Iterator {
	l.meter.memory.iterables = append(l.meter.memory.iterables, l.Iterable)
	l.Iterator = l.Iterable.Iterate()
	return l
}

// Done removes the innermost iterable. A return ends all loops of its function, so their order does not matter.
func (l *trackedLoop) Done() {
	l.Iterator.Done()
	// The interpreter keeps l until its function returns or begins another loop.
	l.Iterable, l.Iterator = nil, nil
	audit := &l.meter.memory
	last := len(audit.iterables) - 1
	audit.iterables[last], audit.iterables = nil, audit.iterables[:last]
}
