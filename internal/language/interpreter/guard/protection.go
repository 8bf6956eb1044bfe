package guard

import (
	"fmt"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"allstop/internal/language/interpreter/value"
)

// protection keeps an execution from changing the values of another one.
type protection struct {
	roots []starlark.Value
	// containers holds the mutable values that roots can reach. It is computed at the first mutation.
	containers map[starlark.Value]bool
}

// ProtectValues resets the Meter for a new execution, in which it is an error to mutate a value that can
// be reached from roots. The values that the execution creates stay mutable.
func (m *Meter) ProtectValues(roots []starlark.Value) {
	if m.protection == nil {
		m.protection = new(protection)
	}
	*m.protection = protection{roots: roots}
	m.memory = memoryAudit{}
	m.Thread.Steps, m.polledSteps, m.statementStart, m.chargedSize = 0, 0, 0, 0
	m.schedulePoll()
	if m.err != nil {
		m.err = nil
		m.Thread.Uncancel()
	}
}

func isMutable(v starlark.Value) bool {
	return hasType[*starlark.List](v) || hasType[*starlark.Dict](v) || hasType[*starlark.Set](v)
}

func (m *Meter) checkMutation(container starlark.Value) error {
	p := m.protection
	if p == nil || !isMutable(container) {
		return nil
	}
	if p.containers == nil {
		p.containers = map[starlark.Value]bool{}
		err := VisitReachable(p.roots, func(v starlark.Value, _ bool) error {
			if isMutable(v) {
				p.containers[v] = true
			}
			return m.ChargeBytes(stepSize)
		})
		if err != nil {
			return err
		}
	}
	if p.containers[container] {
		return fmt.Errorf("a debugger's expression cannot mutate a %s of the thread", container.Type())
	}
	return nil
}

// checkInsertion prepares for adding or replacing count elements of container.
func (m *Meter) checkInsertion(container starlark.Value, count int) error {
	if err := m.checkMutation(container); err != nil {
		return err
	}
	elementSize := value.EntrySize
	if hasType[*starlark.List](container) {
		elementSize = value.ElementSize
	}
	size := multiplySizes(count, elementSize)
	if err := checkObjectSize(value.GetShallowSize(container) + size); err != nil {
		return err
	}
	return m.ChargeBytes(size)
}

// protectFromUnpacking returns v, copied to depth levels if values are protected. When the
// interpreter finds too many values to unpack it does not release its iterator, which would leave
// the container locked against mutation for the rest of the thread.
func (m *Meter) protectFromUnpacking(v starlark.Value, depth int) (starlark.Value, error) {
	if m.protection == nil || depth == 0 || !value.IsContainer(v) || !hasType[starlark.Iterable](v) {
		return v, nil
	}
	if err := m.ChargeBytes(value.GetShallowSize(v)); err != nil {
		return nil, err
	}
	switch v := v.(type) {
	case *starlark.Dict:
		return v.Union(new(starlark.Dict)), nil
	case *starlark.Set:
		return starlark.Binary(syntax.PIPE, v, new(starlark.Set))
	}
	elements := make(starlark.Tuple, 0, starlark.Len(v))
	for element := range starlark.Elements(v.(starlark.Iterable)) {
		element, err := m.protectFromUnpacking(element, depth-1)
		if err != nil {
			return nil, err
		}
		elements = append(elements, element)
	}
	if hasType[*starlark.List](v) {
		return starlark.NewList(elements), nil
	}
	return elements, nil
}
