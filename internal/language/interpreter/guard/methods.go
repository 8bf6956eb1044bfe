package guard

import (
	"fmt"
	"strings"

	"go.starlark.net/starlark"

	"allstop/internal/language/interpreter/value"
)

// methodNames holds the name of every method of the interpreter's types.
var methodNames = func() map[string]bool {
	names := map[string]bool{}
	for _, receiver := range []starlark.HasAttrs{starlark.String(""), starlark.Bytes(""), new(starlark.List), new(starlark.Dict), new(starlark.Set)} {
		for _, name := range receiver.AttrNames() {
			names[name] = true
		}
	}
	return names
}()

// binarySetMethods accept a missing argument and then panic.
var binarySetMethods = map[string]bool{
	"difference": true, "intersection": true, "issubset": true, "issuperset": true, "symmetric_difference": true,
}

// method is a bound method of the interpreter that checks its arguments first. Programs never
// hold a bound method of another type.
type method struct{ *starlark.Builtin }

func wrapMethod(v starlark.Value) starlark.Value {
	if builtin, isBuiltin := v.(*starlark.Builtin); isBuiltin && builtin.Receiver() != nil {
		return method{builtin}
	}
	return v
}

func (m *Meter) callMethod(receiver starlark.HasAttrs, name string, argument starlark.Value) error {
	builtin, err := receiver.Attr(name)
	if err == nil {
		_, err = method{builtin.(*starlark.Builtin)}.CallInternal(&m.Thread, starlark.Tuple{argument}, nil)
	}
	return err
}

// CallInternal may replace elements of arguments, which the interpreter copies for every builtin.
func (b method) CallInternal(thread *starlark.Thread, arguments starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
	m := GetMeter(thread)
	if m.UndoLog != nil && isMutable(b.Receiver()) {
		m.UndoLog.saveBeforeMethod(b.Receiver(), b.Name(), arguments, keywords)
	}
	m.beginOperation()
	var err error
	switch receiver := b.Receiver().(type) {
	case starlark.String:
		err = m.checkStringMethod(string(receiver), b.Name(), arguments, keywords)
	case *starlark.List:
		err = m.checkListMethod(receiver, b.Name(), arguments)
	case *starlark.Dict, *starlark.Set:
		err = m.checkHashTableMethod(receiver, b.Name(), arguments, m.countKeywordKeys(keywords))
	}
	if err != nil {
		return nil, err
	}
	if !m.isTracked(b.Receiver()) {
		return m.callBuiltin(b.Builtin, arguments, keywords)
	}
	length := starlark.Len(b.Receiver())
	result, err := m.callBuiltin(b.Builtin, arguments, keywords)
	if err == nil {
		m.addKeyChange(b.Name(), length, getArgument(arguments, 0), result)
	}
	return result, err
}

// getArgument returns None for a missing argument, which the method itself reports.
func getArgument(arguments starlark.Tuple, index int) starlark.Value {
	if index < len(arguments) {
		return arguments[index]
	}
	return starlark.None
}

func (m *Meter) checkListMethod(list *starlark.List, name string, arguments starlark.Tuple) error {
	first := getArgument(arguments, 0)
	switch name {
	case "append":
		return m.reserveElements(list, 1)
	case "extend":
		// A list is copied in one step, which also lets it extend itself.
		if len(arguments) > 0 && !hasType[*starlark.List](first) {
			arguments[0] = m.wrapIterable(first)
		}
		return m.reserveElements(list, starlark.Len(first))
	case "index":
		return m.checkSearch(first, list)
	case "remove":
		if err := m.checkSearch(first, list); err != nil {
			return err
		}
	case "insert", "pop":
		if len(arguments) > 0 {
			if err := m.ChargeBytes(list.Len()); err != nil {
				return err
			}
		}
	}
	return m.checkMutation(list)
}

func (m *Meter) checkHashTableMethod(table starlark.Value, name string, arguments starlark.Tuple, keywordCount int) error {
	switch name {
	case "get":
		return m.checkKey(getArgument(arguments, 0))
	case "add", "setdefault", "pop", "remove", "discard", "popitem", "clear":
		if err := m.checkKey(getArgument(arguments, 0)); err != nil {
			return err
		}
		if name == "add" || name == "setdefault" {
			if err := m.checkInsertion(table, 1); err != nil {
				return err
			}
			return m.chargeRehash(table, getArgument(arguments, 0))
		}
		return m.checkMutation(table)
	}
	if len(arguments) == 0 && binarySetMethods[name] {
		return fmt.Errorf("%s: got 0 arguments, want 1", name)
	}
	addedCount := keywordCount
	for _, argument := range arguments {
		addedCount += min(max(starlark.Len(argument), 0), maximumLength)
	}
	var err error
	switch name {
	case "update":
		err = m.checkInsertion(table, addedCount)
	case "union", "symmetric_difference":
		err = m.reserveMemory(value.GetShallowSize(table) + addedCount*value.EntrySize)
	default:
		err = m.ChargeBytes(value.GetShallowSize(table))
	}
	if err != nil {
		return err
	}
	if name == "update" {
		return m.prepareKeys(arguments, starlark.Len(table), addedCount)
	}
	// The other methods that take keys fill a new table, at most with those of both operands.
	return m.prepareKeys(arguments, 0, starlark.Len(table)+addedCount)
}

func (m *Meter) checkStringMethod(text, name string, arguments starlark.Tuple, keywords []starlark.Tuple) error {
	first, hasFirst := starlark.AsString(getArgument(arguments, 0))
	switch name {
	case "startswith", "endswith", "removeprefix", "removesuffix":
		_, err := m.measureValue(getArgument(arguments, 0))
		return err
	case "strip", "lstrip", "rstrip":
		if len(first) > smallOperandSize {
			return m.chargeProduct(len(text), len(first))
		}
	case "join":
		if iterable, isIterable := getArgument(arguments, 0).(starlark.Iterable); isIterable {
			var err error
			arguments[0], err = m.checkJoin(text, iterable)
			return err
		}
		return nil
	case "replace":
		count := strings.Count(text, first)
		if limit, err := starlark.AsInt32(getArgument(arguments, 2)); err == nil && limit >= 0 {
			count = min(count, limit)
		}
		replacement, _ := starlark.AsString(getArgument(arguments, 1))
		return m.reserveMemory(len(text) + multiplySizes(count, len(replacement)-len(first)))
	case "format":
		fields := arguments[:len(arguments):len(arguments)]
		for _, keyword := range keywords {
			fields = append(fields, keyword[1])
		}
		namedFieldCount := strings.Count(text, "{") - strings.Count(text, "{}") - 2*strings.Count(text, "{{")
		return m.reserveInterpolation(text, fields, namedFieldCount, listFormatFields(text, arguments, keywords))
	case "split", "rsplit", "splitlines":
		separators := []string{first}
		if name == "splitlines" {
			separators = []string{"\n"}
		} else if !hasFirst {
			separators = []string{" ", "\t", "\n", "\r"}
		}
		count := 0
		for _, separator := range separators {
			count += strings.Count(text, separator)
		}
		partCount := count
		if limit, err := starlark.AsInt32(getArgument(arguments, 1)); err == nil && limit >= 0 {
			partCount = min(count, limit)
		}
		if err := checkObjectSize(partCount * value.ElementSize); err != nil {
			return err
		}
		// With a separator, rsplit splits the whole text first.
		size := min(len(text), (partCount+1)*copiedPartSize) + partCount*value.ElementSize
		if name == "rsplit" && hasFirst {
			size = len(text) + count*value.ElementSize
		}
		if err := m.ChargeBytes(count * value.ElementSize); err != nil {
			return err
		}
		if err := m.reserveResult(size); err != nil {
			return err
		}
	case "codepoints", "elems":
		m.trackSplitText(text)
	case "capitalize", "lower", "title", "upper":
		if err := m.reserveResult(len(text)); err != nil {
			return err
		}
	}
	return m.ChargeBytes(len(text))
}
