package guard

import (
	"maps"
	"strings"
	"unsafe"
	"weak"

	"go.starlark.net/starlark"

	"allstop/internal/language/interpreter/value"
)

// In Go, a part of a string or tuple keeps the memory of the whole. Short parts are therefore copied. For the others,
// and for the results of s[i], elems and json.decode, the Meter asks the garbage collector which strings are still in memory.

const (
	// trackedTextSize is the size from which TrackText follows a string.
	trackedTextSize = 1 << 10
	// copiedPartSize is the size up to which a part is copied. A bound keeps `text = text[1:]` in a loop linear.
	copiedPartSize = 4 << 10
)

// textTracker has the length of each long string that an execution has created, without keeping it in memory.
type textTracker struct {
	lengths map[weak.Pointer[byte]]int
	// pruneCount is the number of entries at which those of collected strings are deleted.
	pruneCount int
}

// TrackText makes ListRetainedTexts list v, if that is a long string or bytes, for as long as any part of it is in memory.
func (m *Meter) TrackText(v starlark.Value) {
	text, _ := value.GetText(v)
	if len(text) < trackedTextSize {
		return
	}
	t := &m.memory.texts
	if len(t.lengths) >= t.pruneCount {
		// A map does not shrink, so the remaining entries go into a new one.
		maps.DeleteFunc(t.lengths, func(start weak.Pointer[byte], _ int) bool { return start.Value() == nil })
		t.lengths, t.pruneCount = maps.Collect(maps.All(t.lengths)), 2*len(t.lengths)+64
	}
	start := weak.Make(unsafe.StringData(text))
	t.lengths[start] = max(t.lengths[start], len(text))
}

// ListRetainedTexts returns the arguments of TrackText that have not been collected.
func (m *Meter) ListRetainedTexts() (texts []starlark.Value) {
	for start, length := range m.memory.texts.lengths {
		if data := start.Value(); data != nil {
			texts = append(texts, starlark.String(unsafe.String(data, length)))
		}
	}
	return texts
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
