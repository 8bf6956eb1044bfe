package guard

import (
	"go.starlark.net/starlark"

	"allstop/internal/base/limits"
	"allstop/internal/language/interpreter/value"
)

// shortLength is the length up to which a builtin may iterate without polling.
const shortLength = 1024

// maximumElementCount is the length of the longest list.
const maximumElementCount = limits.ObjectSize / value.ElementSize

// meteredIterable lets a builtin of the interpreter reach safe points, and checks the elements
// before the builtin sees them. After an error the iteration ends early and the execution is cancelled.
type meteredIterable struct {
	starlark.Iterable
	meter *Meter
	// checkElement may be nil.
	checkElement func(starlark.Value) error
}

// Len returns -1 if the length is unknown, as starlark.Len does.
func (i meteredIterable) Len() int { return starlark.Len(i.Iterable) }

func (i meteredIterable) Iterate() starlark.Iterator {
	return &meteredIterator{Iterator: i.Iterable.Iterate(), iterable: i}
}

// checkAllElements runs the checks of a whole iteration.
func (i meteredIterable) checkAllElements() error {
	iterator := i.Iterate()
	defer iterator.Done()
	var element starlark.Value
	for hasElement := true; hasElement; {
		hasElement = iterator.Next(&element)
	}
	return i.meter.err
}

type meteredIterator struct {
	starlark.Iterator
	iterable meteredIterable
	count    int
}

func (i *meteredIterator) Next(element *starlark.Value) bool {
	if !i.Iterator.Next(element) {
		return false
	}
	i.count++
	m := i.iterable.meter
	err := m.ChargeBytes(stepSize)
	if err == nil && i.iterable.Len() < 0 {
		err = checkObjectSize(i.count * value.ElementSize)
	}
	if err == nil && i.iterable.checkElement != nil {
		err = i.iterable.checkElement(*element)
	}
	m.cancelOnError(err)
	return err == nil
}

// countElements returns the length of iterable, but at most maximumElementCount+1.
func (m *Meter) countElements(iterable starlark.Iterable) (count int, err error) {
	iterator := iterable.Iterate()
	defer iterator.Done()
	var element starlark.Value
	for err == nil && count <= maximumElementCount && iterator.Next(&element) {
		if count++; count%shortLength == 0 {
			err = m.ChargeBytes(shortLength * value.ElementSize)
		}
	}
	return count, err
}

// wrapIterable returns a substitute for v that polls, if v is a long iterable.
func (m *Meter) wrapIterable(v starlark.Value) starlark.Value {
	iterable, isIterable := v.(starlark.Iterable)
	if length := starlark.Len(v); !isIterable || length >= 0 && length <= shortLength {
		return v
	}
	return meteredIterable{Iterable: iterable, meter: m}
}

// wrapKeys returns a substitute for an iterable whose elements are to be hashed, or are pairs whose
// first element is. The keys of a dict have been checked before.
func (m *Meter) wrapKeys(v starlark.Value) starlark.Value {
	iterable, isIterable := v.(starlark.Iterable)
	if !isIterable || hasType[*starlark.Dict](v) {
		return v
	}
	return meteredIterable{Iterable: iterable, meter: m, checkElement: func(element starlark.Value) error {
		if pair, isList := element.(*starlark.List); isList && pair.Len() > 0 {
			element = pair.Index(0)
		}
		return m.checkKey(element)
	}}
}
