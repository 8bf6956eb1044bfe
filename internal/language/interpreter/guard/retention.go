package guard

import (
	"maps"
	"slices"
	"strings"
	"unsafe"
	"weak"

	"go.starlark.net/starlark"

	"allstop/internal/language/interpreter/value"
)

// In Go, a part of a string or tuple keeps the memory of the whole. Short parts are therefore copied. For the others,
// and for the results of elems, codepoints and json.decode, the Meter asks the garbage collector which strings are still in memory.

const (
	// trackedTextSize is the size from which TrackText follows a string.
	trackedTextSize = 1 << 10
	// copiedPartSize is the size up to which a part is copied. A bound keeps `text = text[1:]` in a loop linear.
	copiedPartSize = 4 << 10
)

// arrayTracker follows arrays without keeping them in memory.
type arrayTracker[T any] struct {
	// lengths is keyed by the last element, so that the suffixes of an array share its entry.
	lengths map[weak.Pointer[T]]int
	// pruneCount is the number of entries at which those of collected arrays are deleted.
	pruneCount int
}

func (t *arrayTracker[T]) addArray(array []T) {
	if len(t.lengths) >= t.pruneCount {
		// A map does not shrink, so the remaining entries go into a new one.
		maps.DeleteFunc(t.lengths, func(last weak.Pointer[T], _ int) bool { return last.Value() == nil })
		t.lengths, t.pruneCount = maps.Collect(maps.All(t.lengths)), 2*len(t.lengths)+64
	}
	last := weak.Make(&array[len(array)-1])
	t.lengths[last] = max(t.lengths[last], len(array))
}

// listArrays returns the arrays that have not been collected.
func (t *arrayTracker[T]) listArrays() (arrays [][]T) {
	for pointer, length := range t.lengths {
		if last := pointer.Value(); last != nil {
			first := unsafe.Add(unsafe.Pointer(last), (1-length)*int(unsafe.Sizeof(*last)))
			arrays = append(arrays, unsafe.Slice((*T)(first), length))
		}
	}
	return arrays
}

// TrackText makes ListRetainedArrays list v, if that is a long string or bytes, for as long as any part of it is in memory.
func (m *Meter) TrackText(v starlark.Value) {
	if text, _ := value.GetText(v); len(text) >= trackedTextSize {
		m.memory.texts.addArray(value.GetTextBytes(text))
	}
}

// trackSplitText is TrackText for the operand of a builtin that returns parts without copying them, which also matters for a short one.
func (m *Meter) trackSplitText(text string) {
	if len(text) >= sharedTextSize {
		m.memory.texts.addArray(value.GetTextBytes(text))
	}
}

// trackTuple is TrackText for the operand of a slice expression, if that is a tuple whose parts may not be copied.
func (m *Meter) trackTuple(v starlark.Value) {
	if tuple, isTuple := v.(starlark.Tuple); isTuple && value.GetShallowSize(v) > copiedPartSize {
		m.memory.tuples.addArray(tuple[:cap(tuple)])
	}
}

// ListRetainedArrays returns the arguments of TrackText and trackTuple that have not been collected.
func (m *Meter) ListRetainedArrays() (arrays []starlark.Value) {
	for _, text := range m.memory.texts.listArrays() {
		arrays = append(arrays, starlark.String(unsafe.String(&text[0], len(text))))
	}
	for _, elements := range m.memory.tuples.listArrays() {
		if length := slices.Index(elements, nil); length >= 0 {
			elements = elements[:length]
		}
		arrays = append(arrays, starlark.Tuple(elements))
	}
	return arrays
}

// clearRemovedElement drops the reference that pop and remove leave after the end of list.
func clearRemovedElement(list *starlark.List) {
	elements := value.GetListElements(list)
	elements[:len(elements)+1][len(elements)] = nil
}

// returnsRows reports whether builtin returns a new list of tuples that are parts of one array.
func returnsRows(builtin *starlark.Builtin) bool {
	name := builtin.Name()
	return name == "enumerate" || name == "items" || name == "zip"
}

// copyRows gives each tuple in rows an array of its own. It polls, but counts no steps.
func (m *Meter) copyRows(rows *starlark.List) error {
	elements := value.GetListElements(rows)
	for index, row := range elements {
		if elements[index] = slices.Clone(row.(starlark.Tuple)); (index+1)%pollSteps == 0 {
			if err := m.observer.PollThread(); err != nil {
				return err
			}
		}
	}
	return nil
}

// copyShortPart returns a value that equals part, and shares no memory with it if part is a short string, bytes or tuple.
func copyShortPart(part starlark.Value) starlark.Value {
	if value.GetShallowSize(part) > copiedPartSize {
		return part
	}
	switch part := part.(type) {
	case starlark.String:
		return starlark.String(strings.Clone(string(part)))
	case starlark.Bytes:
		return starlark.Bytes(strings.Clone(string(part)))
	case starlark.Tuple:
		return append(starlark.Tuple{}, part...)
	}
	return part
}

// partMethods are the methods of a string whose result is a part of it, or a new list or tuple of parts.
var partMethods = map[string]bool{
	"lstrip": true, "partition": true, "removeprefix": true, "removesuffix": true, "rpartition": true,
	"rsplit": true, "rstrip": true, "split": true, "splitlines": true, "strip": true,
}

// copyShortParts applies copyShortPart to the result of one of partMethods.
func copyShortParts(result starlark.Value) starlark.Value {
	switch parts := result.(type) {
	case starlark.Tuple:
		for index, part := range parts {
			parts[index] = copyShortPart(part)
		}
	case *starlark.List:
		for index := range parts.Len() {
			_ = parts.SetIndex(index, copyShortPart(parts.Index(index))) // The list is new, and so mutable.
		}
	default:
		return copyShortPart(result)
	}
	return result
}

// returnsParts reports whether builtin is one of partMethods.
func returnsParts(builtin *starlark.Builtin) bool {
	return hasType[starlark.String](builtin.Receiver()) && partMethods[builtin.Name()]
}
