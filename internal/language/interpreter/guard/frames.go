package guard

import (
	"errors"
	"fmt"
	"reflect"
	"unsafe"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"allstop/internal/base/limits"
)

// Frame is one call of a Starlark function.
type Frame struct {
	Function *starlark.Function
	Position syntax.Position
	// CallDepth counts this frame and its callers, including builtins.
	CallDepth int
	locals    starlark.DebugFrame
}

// CountLocals returns the number of local variables, including the hidden one.
func (f Frame) CountLocals() int { return f.locals.NumLocals() }

// GetLocal returns a local variable. The value is nil if it is unassigned or hidden.
func (f Frame) GetLocal(index int) (starlark.Binding, starlark.Value) {
	binding, v := f.locals.Local(index)
	if v == nil || binding.Name == MeterName {
		return binding, nil
	}
	if v.Type() == cellType {
		v = *getCellContent(v)
	}
	return binding, v
}

// Detach returns a frame that shares the variables of f, and stays valid after its function has returned.
func (f Frame) Detach() Frame {
	original := reflect.ValueOf(f.locals).Elem()
	detached := retainedFrame{reflect.New(original.Type()).Elem()}
	detached.copy.Set(original)
	return detached.restoreFrame(f.Position, f.CallDepth)
}

// cellType is the type under which DebugFrame returns a variable that a closure captures.
const cellType = "cell"

// getCellContent reads the interpreter's *struct{ v Value }, which has no accessor.
func getCellContent(cell starlark.Value) *starlark.Value {
	return (*starlark.Value)(reflect.ValueOf(cell).UnsafePointer())
}

// retainedFrame is a copy of the interpreter's frame, made when the function was entered. It
// shares the array of local variables, and so has their last values after an error has unwound the stack.
type retainedFrame struct{ copy reflect.Value }

// enterFunction implements $enter.
func enterFunction(thread *starlark.Thread, _ *starlark.Builtin, _ starlark.Tuple, _ []starlark.Tuple) (starlark.Value, error) {
	depth := thread.CallStackDepth() - 1
	if depth > limits.CallDepth {
		return nil, fmt.Errorf("the call stack exceeds the limit of %d frames", limits.CallDepth)
	}
	m := GetMeter(thread)
	if m.protection != nil {
		return m, nil
	}
	frame := reflect.ValueOf(thread.DebugFrame(1)).Elem()
	for len(m.retainedFrames) < depth {
		m.retainedFrames = append(m.retainedFrames, retainedFrame{reflect.New(frame.Type()).Elem()})
	}
	m.retainedFrames[depth-1].copy.Set(frame)
	return m, nil
}

// ReleaseFrames drops the variables of the functions that have returned. A builtin calls it before it blocks.
func (m *Meter) ReleaseFrames() {
	for index := m.Thread.CallStackDepth() - 1; index < len(m.retainedFrames); index++ {
		m.retainedFrames[index].copy.SetZero()
	}
	m.operand.value, m.operationSize = nil, 0
}

// GetFrame returns the frame at depth, where 0 is innermost, unless it belongs to a builtin.
func (m *Meter) GetFrame(depth int) (frame Frame, isFunction bool) {
	locals := m.Thread.DebugFrame(depth)
	function, isFunction := locals.Callable().(*starlark.Function)
	if !isFunction {
		return Frame{}, false
	}
	return Frame{Function: function, Position: locals.Position(), CallDepth: m.Thread.CallStackDepth() - depth, locals: locals}, true
}

// ListFailedFrames returns the frames that err, the result of RunMetered, has unwound, innermost first.
// isEntry reports whether a position is that of a def or lambda keyword.
func (m *Meter) ListFailedFrames(err error, isEntry func(syntax.Position) bool) []Frame {
	var failure *starlark.EvalError
	if !errors.As(err, &failure) {
		return nil
	}
	var frames []Frame
	for index := min(len(failure.CallStack), len(m.retainedFrames)) - 1; index >= 0; index-- {
		call := failure.CallStack[index]
		// A builtin has no line. A function that refused its arguments has not reached $enter.
		if call.Pos.Line == 0 || isEntry(call.Pos) {
			continue
		}
		if frame := m.retainedFrames[index].restoreFrame(call.Pos, index+1); frame.Function != nil {
			frames = append(frames, frame)
		}
	}
	return frames
}

// GetOutermostFrame returns the frame of the function that the execution began with, after it has returned.
func (m *Meter) GetOutermostFrame(position syntax.Position) Frame {
	return m.retainedFrames[0].restoreFrame(position, 1)
}

func (r retainedFrame) restoreFrame(position syntax.Position, callDepth int) Frame {
	locals := r.copy.Addr().Interface().(starlark.DebugFrame)
	function, _ := locals.Callable().(*starlark.Function)
	return Frame{Function: function, Position: position, CallDepth: callDepth, locals: locals}
}

// AppendValues appends the values of the frame's variables and its function.
func (f Frame) AppendValues(values []starlark.Value) []starlark.Value {
	for index := range f.CountLocals() {
		if _, v := f.GetLocal(index); v != nil {
			values = append(values, v)
		}
	}
	return append(values, f.Function)
}

// appendOperands appends the operand stack of a frame, including the values above its top, which the
// garbage collector keeps too. The interpreter allocates it in one array with the locals, and has no accessor.
func (f Frame) appendOperands(values []starlark.Value) []starlark.Value {
	locals := reflect.ValueOf(f.locals).Elem().FieldByName("locals")
	if locals.Len() == 0 {
		return values
	}
	stackSize := reflect.ValueOf(f.Function).Elem().FieldByName("funcode").Elem().FieldByName("MaxStack").Int()
	for _, v := range unsafe.Slice((*starlark.Value)(locals.UnsafePointer()), locals.Len()+int(stackSize))[locals.Len():] {
		values = appendOperand(values, v)
	}
	return values
}

// appendOperand appends the program's value, if any, that v is or for which a hook has substituted v.
func appendOperand(values []starlark.Value, v starlark.Value) []starlark.Value {
	switch v := v.(type) {
	case nil, *Meter, *operand:
		return values
	case *trackedLoop:
		return append(values, v.Iterable)
	case meteredIterable:
		return append(values, v.Iterable)
	case longSequence:
		return append(values, v.Sliceable)
	case hookedDict:
		return append(values, v.Dict)
	}
	return append(values, v)
}
