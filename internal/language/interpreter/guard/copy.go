package guard

import (
	"reflect"
	"runtime"
	"slices"
	"strings"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"allstop/internal/language/interpreter/value"
)

// copyChunkSize bounds one memmove. Go cannot preempt that function, so a garbage collection that
// waits for it stalls every goroutine of the process.
const copyChunkSize = 256 << 10

// computeLongBinary is computeBinary, but concatenates and repeats long sequences in chunks.
func computeLongBinary(operator syntax.Token, left, right starlark.Value) (starlark.Value, error) {
	if operator == syntax.STAR && hasType[starlark.Int](left) {
		left, right = right, left
	}
	var parts starlark.Tuple
	repetitions := 1
	if count, err := starlark.AsInt32(right); operator == syntax.STAR && err == nil && count > 0 {
		parts, repetitions = starlark.Tuple{left}, count
	} else if operator == syntax.PLUS && left.Type() == right.Type() {
		parts = starlark.Tuple{left, right}
	} else {
		return computeBinary(operator, left, right)
	}
	switch left.(type) {
	case starlark.String:
		return starlark.String(joinTexts(parts, repetitions)), nil
	case starlark.Tuple:
		return joinElements(parts, repetitions), nil
	case *starlark.List:
		return starlark.NewList(joinElements(parts, repetitions)), nil
	}
	return computeBinary(operator, left, right)
}

func sumLengths(parts starlark.Tuple) (length int) {
	for _, part := range parts {
		length += starlark.Len(part)
	}
	return length
}

func joinTexts(parts starlark.Tuple, repetitions int) string {
	var result strings.Builder
	size := sumLengths(parts) * repetitions
	result.Grow(size)
	appendText := func(text string) {
		for ; len(text) > 0; runtime.Gosched() {
			length := min(len(text), copyChunkSize)
			result.WriteString(text[:length])
			text = text[length:]
		}
	}
	for _, part := range parts {
		appendText(string(part.(starlark.String)))
	}
	for result.Len() < size {
		appendText(result.String()[:min(result.Len(), size-result.Len())])
	}
	return result.String()
}

func joinElements(parts starlark.Tuple, repetitions int) starlark.Tuple {
	length := sumLengths(parts) * repetitions
	result := make(starlark.Tuple, 0, length)
	for _, part := range parts {
		sequence := part.(starlark.Indexable)
		for index := range sequence.Len() {
			result = append(result, sequence.Index(index))
		}
	}
	for len(result) < length {
		for chunk := range slices.Chunk(result[:min(len(result), length-len(result))], copyChunkSize/value.ElementSize) {
			result = append(result, chunk...)
			runtime.Gosched()
		}
	}
	return result
}

// reserveElements prepares for appending count elements to list. It grows a long list itself,
// because append would copy it in one memmove.
func (m *Meter) reserveElements(list *starlark.List, count int) error {
	if err := m.checkInsertion(list, count); err != nil || list.Len()*value.ElementSize < longOperationSize {
		return err
	}
	// The interpreter has no accessor for the capacity. SetIndex fails for a list that is frozen or
	// being iterated over, which the method itself reports.
	hasCapacity := reflect.ValueOf(list).Elem().FieldByName("elems").Cap() >= list.Len()+count
	if isMutable := list.SetIndex(0, list.Index(0)) == nil; hasCapacity || !isMutable {
		return nil
	}
	if err := m.ChargeBytes(value.GetShallowSize(list)); err != nil {
		return err
	}
	grown, err := m.runLongOperation(func() (starlark.Value, error) {
		elements := make([]starlark.Value, list.Len(), list.Len()+max(count, list.Len()/4))
		for index := range elements {
			elements[index] = list.Index(index)
		}
		return starlark.NewList(elements), nil
	})
	if err == nil {
		*list = *grown.(*starlark.List)
	}
	return err
}

// longSequence stands for a long string, bytes, list or tuple in a slice expression.
type longSequence struct {
	starlark.Sliceable
	meter *Meter
}

func (m *Meter) wrapSliceable(v starlark.Value) starlark.Value {
	if sequence, isSliceable := v.(starlark.Sliceable); isSliceable && value.GetShallowSize(v) >= longOperationSize {
		return longSequence{sequence, m}
	}
	return v
}

// Slice cancels the execution if a poll fails.
func (s longSequence) Slice(start, end, step int) starlark.Value {
	count, elementSize := 0, value.ElementSize
	if end != start {
		count = (end-start-max(min(step, 1), -1))/step + 1
	}
	if _, isText := value.GetText(s.Sliceable); isText {
		elementSize = 1
	}
	// The interpreter copies nothing for a contiguous part of an immutable sequence.
	if step == 1 && !hasType[*starlark.List](s.Sliceable) || count*elementSize < longOperationSize {
		return s.Sliceable.Slice(start, end, step)
	}
	var result starlark.Value
	s.meter.beginOperation()
	err := s.meter.reserveMemory(count * elementSize)
	if err == nil {
		result, err = s.meter.checkResult(s.meter.runLongOperation(func() (starlark.Value, error) { return copySlice(s.Sliceable, start, count, step), nil }))
	}
	if s.meter.cancelOnError(err); err != nil {
		return starlark.None
	}
	return result
}

// copySlice returns count elements of sequence. Unlike the interpreter, it never grows its result.
func copySlice(sequence starlark.Sliceable, start, count, step int) starlark.Value {
	if text, isText := value.GetText(sequence); isText {
		var result strings.Builder
		result.Grow(count)
		for index := range count {
			result.WriteByte(text[start+index*step])
		}
		if hasType[starlark.Bytes](sequence) {
			return starlark.Bytes(result.String())
		}
		return starlark.String(result.String())
	}
	elements := make(starlark.Tuple, count)
	for index := range elements {
		elements[index] = sequence.Index(start + index*step)
	}
	if hasType[*starlark.List](sequence) {
		return starlark.NewList(elements)
	}
	return elements
}
