package guard

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"allstop/internal/base/limits"
	"allstop/internal/language/interpreter/value"
)

// maximumLength exceeds the length of every container, and is too small to overflow a size.
const maximumLength = limits.ObjectSize

// digitLimit bounds the text of an integer, whose conversion takes superlinear time.
const digitLimit = limits.IntegerBits / 4

// argumentCheck prepares for a call of a builtin of the interpreter, and may replace elements of arguments.
type argumentCheck func(m *Meter, arguments starlark.Tuple, keywords []starlark.Tuple) error

// NewBuiltins returns the names that rewritten code needs, and the replacements for the interpreter's
// builtins. It leaves out print and fail, which need FormatArguments.
func NewBuiltins() starlark.StringDict {
	builtins := starlark.StringDict{
		enterName: starlark.NewBuiltin(enterName, enterFunction),
		getMeterName: starlark.NewBuiltin(getMeterName, func(thread *starlark.Thread, _ *starlark.Builtin, _ starlark.Tuple, _ []starlark.Tuple) (starlark.Value, error) {
			return GetMeter(thread), nil
		}),
		"json":   newJSONModule(),
		"repr":   starlark.NewBuiltin("repr", convertToText),
		"sorted": starlark.NewBuiltin("sorted", sortElements),
		"str":    starlark.NewBuiltin("str", convertToText),
	}
	const pairSize = 4 * value.ElementSize
	for name, check := range map[string]argumentCheck{
		"all":       newIterationCheck(0),
		"any":       newIterationCheck(0),
		"bytes":     newIterationCheck(1),
		"dict":      checkHashTableConstructor,
		"enumerate": newIterationCheck(pairSize),
		"getattr":   func(*Meter, starlark.Tuple, []starlark.Tuple) error { return nil },
		"hash":      newIterationCheck(1),
		"int":       checkIntConversion,
		"list":      newIterationCheck(value.ElementSize),
		"max":       checkExtremum,
		"min":       checkExtremum,
		"reversed":  newIterationCheck(value.ElementSize),
		"set":       checkHashTableConstructor,
		"tuple":     newIterationCheck(value.ElementSize),
		"zip":       checkZip,
	} {
		builtins[name] = wrapBuiltin(starlark.Universe[name], check)
	}
	return builtins
}

func wrapBuiltin(v starlark.Value, check argumentCheck) starlark.Value {
	builtin := v.(*starlark.Builtin)
	return starlark.NewBuiltin(builtin.Name(), func(thread *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
		m := GetMeter(thread)
		m.beginOperation()
		if err := check(m, arguments, keywords); err != nil {
			return nil, fmt.Errorf("%s: %w", builtin.Name(), err)
		}
		result, err := m.callBuiltin(builtin, arguments, keywords)
		return wrapMethod(result), err
	})
}

// newIterationCheck returns the check of a builtin that allocates elementSize bytes for each
// element of its first argument.
func newIterationCheck(elementSize int) argumentCheck {
	return func(m *Meter, arguments starlark.Tuple, _ []starlark.Tuple) error {
		if len(arguments) == 0 {
			return nil
		}
		arguments[0] = m.wrapIterable(arguments[0])
		return m.reserveMemory(multiplySizes(starlark.Len(arguments[0]), elementSize))
	}
}

func checkHashTableConstructor(m *Meter, arguments starlark.Tuple, keywords []starlark.Tuple) error {
	if len(arguments) == 0 {
		return m.prepareKeys(nil, 0, m.countKeywordKeys(keywords))
	}
	keyCount := min(max(starlark.Len(arguments[0]), 0), maximumLength) + m.countKeywordKeys(keywords)
	if err := m.reserveMemory(multiplySizes(keyCount, value.EntrySize)); err != nil {
		return err
	}
	return m.prepareKeys(arguments[:1], 0, keyCount)
}

func checkZip(m *Meter, arguments starlark.Tuple, _ []starlark.Tuple) error {
	rowCount := maximumLength
	for index, argument := range arguments {
		rowCount = min(rowCount, starlark.Len(argument))
		arguments[index] = m.wrapIterable(argument)
	}
	if len(arguments) == 0 {
		return nil
	}
	return m.reserveMemory(multiplySizes(rowCount, (len(arguments)+2)*value.ElementSize))
}

func checkIntConversion(_ *Meter, arguments starlark.Tuple, keywords []starlark.Tuple) error {
	for _, argument := range slices.Concat(append(keywords[:len(keywords):len(keywords)], arguments)...) {
		if text, _ := starlark.AsString(argument); len(text) > digitLimit {
			return fmt.Errorf("the text has %d digits, which exceeds the limit of %d", len(text), digitLimit)
		}
	}
	return nil
}

// checkComparable prepares for comparing v.
func (m *Meter) checkComparable(v starlark.Value) error {
	if !value.IsContainer(v) {
		return m.ChargeBytes(value.GetShallowSize(v))
	}
	_, err := m.measureValue(v)
	return err
}

func checkExtremum(m *Meter, arguments starlark.Tuple, keywords []starlark.Tuple) error {
	checkElement := m.checkComparable
	for index, keyword := range keywords {
		if key, isCallable := keyword[1].(starlark.Callable); isCallable {
			checkElement = func(starlark.Value) error { return nil }
			keywords[index] = starlark.Tuple{keyword[0], starlark.NewBuiltin("key", func(_ *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, _ []starlark.Tuple) (starlark.Value, error) {
				return m.computeKey(key, arguments[0])
			})}
		}
	}
	if iterable, isIterable := getArgument(arguments, 0).(starlark.Iterable); isIterable && len(arguments) == 1 {
		arguments[0] = meteredIterable{Iterable: iterable, meter: m, checkElement: checkElement}
		return nil
	}
	return value.VisitElements(arguments, checkElement)
}

// computeKey returns the value by which element is ordered. key may be nil.
func (m *Meter) computeKey(key starlark.Callable, element starlark.Value) (starlark.Value, error) {
	if key != nil {
		var err error
		if element, err = starlark.Call(&m.Thread, key, starlark.Tuple{element}, nil); err != nil {
			return nil, err
		}
	}
	return element, m.checkComparable(element)
}

// sortElements replaces sorted, which cannot be interrupted.
func sortElements(thread *starlark.Thread, builtin *starlark.Builtin, arguments starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
	var iterable starlark.Iterable
	var key starlark.Callable
	var isReversed bool
	if err := starlark.UnpackArgs(builtin.Name(), arguments, keywords, "iterable", &iterable, "key?", &key, "reverse?", &isReversed); err != nil {
		return nil, err
	}
	m := GetMeter(thread)
	if err := m.reserveMemory(multiplySizes(starlark.Len(iterable), value.ElementSize)); err != nil {
		return nil, fmt.Errorf("sorted: %w", err)
	}
	// An unfinished iteration keeps the key function from mutating iterable.
	defer iterable.Iterate().Done()
	elements := slices.Collect(starlark.Elements(m.wrapIterable(iterable).(starlark.Iterable)))
	entries := make([]sortEntry, len(elements))
	// sortEntries needs a buffer of half the length.
	sortSize := cap(elements)*value.ElementSize + len(entries)*int(unsafe.Sizeof(sortEntry{}))*3/2
	m.memory.sortSize += sortSize
	defer func() { m.memory.sortSize -= sortSize }()
	m.memory.beginComprehension()
	defer m.memory.endComprehension()
	for index, element := range elements {
		sortKey, err := m.computeKey(key, element)
		if err == nil && key != nil {
			err = m.memory.addElements(sortKey)
		}
		if err == nil {
			err = m.ChargeBytes(stepSize)
		}
		if err != nil {
			return nil, err
		}
		entries[index] = sortEntry{sortKey, index}
	}
	if err := m.sortEntries(entries, isReversed); err != nil {
		return nil, err
	}
	sorted := make([]starlark.Value, len(entries))
	for index, entry := range entries {
		sorted[index] = elements[entry.index]
	}
	return starlark.NewList(sorted), nil
}

type sortEntry struct {
	key   starlark.Value
	index int
}

// sortEntries is a stable merge sort. Unlike those of the standard library, it can end at an error.
func (m *Meter) sortEntries(entries []sortEntry, isReversed bool) error {
	buffer := make([]sortEntry, len(entries)/2)
	var sortRange func(entries []sortEntry) error
	sortRange = func(entries []sortEntry) error {
		middle := len(entries) / 2
		if middle == 0 {
			return nil
		}
		if err := sortRange(entries[:middle]); err != nil {
			return err
		}
		if err := sortRange(entries[middle:]); err != nil {
			return err
		}
		left, right := buffer[:copy(buffer, entries[:middle])], entries[middle:]
		for ; len(left) > 0 && len(right) > 0; entries = entries[1:] {
			lower, upper := right[0].key, left[0].key
			if isReversed {
				lower, upper = upper, lower
			}
			takesRight, err := starlark.Compare(syntax.LT, lower, upper)
			if err == nil {
				err = m.ChargeBytes(stepSize + value.GetShallowSize(lower))
			}
			if err != nil {
				return err
			}
			if takesRight {
				entries[0], right = right[0], right[1:]
			} else {
				entries[0], left = left[0], left[1:]
			}
		}
		copy(entries, left)
		return nil
	}
	return sortRange(entries)
}

// convertToText replaces str and repr.
func convertToText(thread *starlark.Thread, builtin *starlark.Builtin, arguments starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
	if len(arguments) != 1 || len(keywords) != 0 || builtin.Name() == "str" && !value.IsContainer(arguments[0]) {
		return GetMeter(thread).checkResult(starlark.Universe[builtin.Name()].(starlark.Callable).CallInternal(thread, arguments, keywords))
	}
	text, err := value.FormatValue(arguments[0], limits.ObjectSize, GetMeter(thread))
	if errors.Is(err, value.ErrTruncated) {
		err = checkObjectSize(len(text) + 1)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", builtin.Name(), err)
	}
	return GetMeter(thread).checkResult(starlark.String(text), nil)
}

// FormatArguments returns the text of print or fail. Beyond sizeLimit bytes it returns a prefix
// and value.ErrTruncated.
func (m *Meter) FormatArguments(arguments starlark.Tuple, separator string, sizeLimit int) (string, error) {
	var line strings.Builder
	for index, argument := range arguments {
		if index > 0 {
			line.WriteString(separator[:min(len(separator), sizeLimit+1)])
		}
		text, isText := value.GetText(argument)
		var err error
		if !isText {
			text, err = value.FormatValue(argument, sizeLimit, m)
		}
		line.WriteString(text[:min(len(text), sizeLimit+1)])
		if line.Len() > sizeLimit {
			return line.String()[:sizeLimit], value.ErrTruncated
		}
		if err != nil {
			return line.String(), err
		}
	}
	return line.String(), nil
}
