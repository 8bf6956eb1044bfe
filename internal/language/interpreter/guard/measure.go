package guard

import (
	"fmt"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"allstop/internal/base/limits"
	"allstop/internal/language/interpreter/value"
)

// expansion traverses a value as the interpreter's recursive functions do, visiting a shared part
// once for each reference, and fails where they would overflow the stack or take exponential time.
type expansion struct {
	meter *Meter
	// shouldEnter selects the values whose references are followed.
	shouldEnter  func(starlark.Value) bool
	size         int
	depth        int
	maximumDepth int
}

func (e *expansion) visitValue(v starlark.Value) error {
	size := value.ElementSize
	shouldEnter := e.shouldEnter(v)
	if !shouldEnter && !value.IsContainer(v) {
		size = max(size, value.GetShallowSize(v))
	}
	if e.size += size; e.size > limits.ObjectSize {
		return fmt.Errorf("the value expands to more than the limit of %d bytes", limits.ObjectSize)
	}
	if err := e.meter.ChargeBytes(size); err != nil || !shouldEnter {
		return err
	}
	if e.depth == limits.NestingDepth {
		return fmt.Errorf("a %s is cyclic or nested deeper than the limit of %d levels", v.Type(), limits.NestingDepth)
	}
	e.depth++
	e.maximumDepth = max(e.maximumDepth, e.depth)
	err := visitReferences(v, e.visitValue)
	e.depth--
	return err
}

// measureValue returns the expanded size of a value that is to be compared or converted to text.
func (m *Meter) measureValue(v starlark.Value) (size int, err error) {
	e := expansion{meter: m, shouldEnter: value.IsContainer}
	err = e.visitValue(v)
	return e.size, err
}

// isHashedRecursively reports whether the hash of v is computed from those of its elements.
func isHashedRecursively(v starlark.Value) bool {
	return hasType[starlark.Tuple](v) || hasType[*starlarkstruct.Struct](v)
}

// checkKey prepares for hashing v.
func (m *Meter) checkKey(v starlark.Value) error {
	if text, isString := v.(starlark.String); isString {
		return m.ChargeBytes(len(text))
	}
	if !isHashedRecursively(v) {
		return nil
	}
	e := expansion{meter: m, shouldEnter: isHashedRecursively}
	return e.visitValue(v)
}

// FreezeGlobals freezes a module, unless the interpreter's Freeze would not terminate. That function stops at
// a frozen list, dict, set or struct, but follows tuples and closures without remembering them.
func (m *Meter) FreezeGlobals(globals starlark.StringDict) error {
	visited := map[starlark.Value]bool{}
	e := expansion{meter: m, shouldEnter: func(v starlark.Value) bool {
		switch v.(type) {
		case starlark.Tuple, *starlark.Function, method:
			return true
		}
		if !value.IsContainer(v) || visited[v] {
			return false
		}
		visited[v] = true
		return true
	}}
	for _, name := range globals.Keys() {
		if err := e.visitValue(globals[name]); err != nil {
			return fmt.Errorf("global %s cannot be frozen: %w", name, err)
		}
		globals[name].Freeze()
	}
	return nil
}

// visitReferences calls visit for each value that v refers to, until visit returns an error.
func visitReferences(v starlark.Value, visit func(starlark.Value) error) error {
	switch v := v.(type) {
	case method:
		return visit(v.Receiver())
	case *starlark.Function:
		var references starlark.Tuple
		for index := range v.NumParams() {
			if defaultValue := v.ParamDefault(index); defaultValue != nil {
				references = append(references, defaultValue)
			}
		}
		for index := range v.NumFreeVars() {
			if _, captured := v.FreeVar(index); captured != nil {
				references = append(references, captured)
			}
		}
		return value.VisitElements(references, visit)
	}
	return value.VisitElements(v, visit)
}

// VisitReachable calls visit for each reference that can be reached from roots, in breadth-first
// order, until visit returns an error. isRepeated is set for a value with references, or an artifact handle, that was visited before.
func VisitReachable(roots []starlark.Value, visit func(v starlark.Value, isRepeated bool) error) error {
	return newVisitedSet().visitReachable(roots, visit)
}

type tupleIdentity struct {
	first  *starlark.Value
	length int
}

// visitedSet holds values with references.
type visitedSet struct {
	tuples map[tupleIdentity]struct{}
	values map[starlark.Value]struct{}
}

func newVisitedSet() visitedSet {
	return visitedSet{map[tupleIdentity]struct{}{}, map[starlark.Value]struct{}{}}
}

func (s visitedSet) visitReachable(roots []starlark.Value, visit func(v starlark.Value, isRepeated bool) error) error {
	var queue []starlark.Value
	enqueue := func(v starlark.Value) error {
		visitedCount := len(s.tuples) + len(s.values)
		if tuple, isTuple := v.(starlark.Tuple); isTuple && len(tuple) > 0 {
			s.tuples[tupleIdentity{&tuple[0], len(tuple)}] = struct{}{}
		} else if !isTuple && (value.IsContainer(v) || hasType[*starlark.Function](v) || hasType[method](v) || hasType[value.Artifact](v)) {
			s.values[v] = struct{}{}
		} else {
			return visit(v, false)
		}
		isRepeated := visitedCount == len(s.tuples)+len(s.values)
		if !isRepeated {
			queue = append(queue, v)
		}
		return visit(v, isRepeated)
	}
	err := value.VisitElements(starlark.Tuple(roots), enqueue)
	for err == nil && len(queue) > 0 {
		next := queue[0]
		queue = queue[1:]
		err = visitReferences(next, enqueue)
	}
	return err
}
