package interpreter

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"unicode/utf8"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"allstop/internal/language/interpreter/guard"
	"allstop/internal/language/interpreter/value"
)

// getBuiltins returns the predeclared names of every module.
var getBuiltins = sync.OnceValue(func() starlark.StringDict {
	builtins := guard.NewBuiltins()
	builtins["math"] = newMathModule()
	builtins["struct"] = starlark.NewBuiltin("struct", newStruct)
	for name, implementation := range map[string]func(call) (starlark.Value, error){
		"compute_sha256":     computeSHA256,
		"fail":               failThread,
		"get_current_thread": getCurrentThread,
		"get_param":          getParam,
		"get_source":         getSource,
		"glob_sources":       globSources,
		"parse_dyndeps":      parseDyndeps,
	} {
		builtins[name] = newBuiltin(name, implementation)
	}
	for name, implementation := range map[string]func(*Thread, call) (starlark.Value, error){
		"breakpoint":        callBreakpoint,
		"call_client":       callClient,
		"cancel_thread":     cancelThread,
		"continue_as":       continueAs,
		"flush_artifact":    flushArtifact,
		"get_node":          getNode,
		"get_time_ms":       getTime,
		"join_thread":       joinThread,
		"print":             printLine,
		"publish_value":     publishValue,
		"read_artifact":     readArtifact,
		"receive_message":   receiveMessage,
		"run_command":       runCommand,
		"run_on_user_files": runOnUserFiles,
		"run_in_tree":       runInTree,
		"run_on_client":     runOnClient,
		"save_checkpoint":   saveCheckpoint,
		"send_message":      sendMessage,
		"sleep_ms":          sleepThread,
		"sleep_until_ms":    sleepThreadUntil,
		"spawn_thread":      spawnThread,
		"sync_artifact":     syncArtifact,
		"wait_any_thread":   waitAnyThread,
		"write_artifact":    writeArtifact,
		"write_tree":        writeTree,
	} {
		builtins[name] = newBuiltin(name, func(c call) (starlark.Value, error) {
			t := c.getThread()
			if t == nil {
				return nil, c.newImpurityError()
			}
			return implementation(t, c)
		})
	}
	return builtins
})

// call is one call of a builtin, from a thread, from top-level code or from a debugger's expression.
type call struct {
	name      string
	meter     *guard.Meter
	arguments starlark.Tuple
	keywords  []starlark.Tuple
}

// newBuiltin returns a builtin whose errors begin with its name.
func newBuiltin(name string, implementation func(call) (starlark.Value, error)) *starlark.Builtin {
	return starlark.NewBuiltin(name, func(thread *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
		result, err := implementation(call{name, guard.GetMeter(thread), arguments, keywords})
		if err != nil && !strings.HasPrefix(err.Error(), name+": ") {
			err = fmt.Errorf("%s: %w", name, err)
		}
		return result, err
	})
}

func (c call) getProgram() *Program {
	return c.meter.GetObserver().(interface{ getProgram() *Program }).getProgram()
}

// getThread returns nil for top-level code and a debugger's expression.
func (c call) getThread() *Thread {
	observer, _ := c.meter.GetObserver().(threadObserver)
	return observer.Thread
}

func (c call) newImpurityError() error {
	if _, isTopLevel := c.meter.GetObserver().(*loader); isTopLevel {
		return errors.New("not allowed in top-level code, which must be pure; call it from main()")
	}
	return errors.New("not allowed in a debugger's expression, which must be pure and cannot change the build")
}

// unpackArguments is starlark.UnpackArgs.
func (c call) unpackArguments(parameters ...any) error {
	return starlark.UnpackArgs(c.name, c.arguments, c.keywords, parameters...)
}

// unpackKeywords unpacks the keyword-only parameters of a variadic builtin.
func (c call) unpackKeywords(parameters ...any) error {
	return starlark.UnpackArgs(c.name, nil, c.keywords, parameters...)
}

// measureTexts returns the size of the strings in the list and dict arguments of a call.
func measureTexts(c call) int {
	size := 0
	addElements := func(argument starlark.Value) {
		_ = value.VisitElements(argument, func(element starlark.Value) error {
			text, _ := value.GetText(element)
			size += len(text) + 1
			return nil
		})
	}
	for _, argument := range c.arguments {
		addElements(argument)
	}
	for _, keyword := range c.keywords {
		addElements(keyword[1])
	}
	return size
}

func newTypeError(parameter string, actual starlark.Value, expectedType string) error {
	return fmt.Errorf("%s is %s, of type %s; expected %s", parameter, value.SummarizeValue(actual), actual.Type(), expectedType)
}

// convertString returns a string that protocol messages and the operating system can carry.
func convertString(parameter string, v starlark.Value) (string, error) {
	text, isString := v.(starlark.String)
	if !isString {
		return "", newTypeError(parameter, v, "a string")
	}
	if !utf8.ValidString(string(text)) || strings.ContainsRune(string(text), 0) {
		return "", fmt.Errorf("%s is %s; expected UTF-8 text without NUL", parameter, value.SummarizeValue(v))
	}
	return string(text), nil
}

// convertElements converts each element of a list, tuple or set. A nil v has no elements.
func convertElements[T any](parameter string, v starlark.Value, convert func(parameter string, v starlark.Value) (T, error)) ([]T, error) {
	switch v.(type) {
	case nil, *starlark.List, starlark.Tuple, *starlark.Set:
	default:
		return nil, newTypeError(parameter, v, "a list")
	}
	elements := make([]T, 0, max(starlark.Len(v), 0))
	err := value.VisitElements(v, func(element starlark.Value) error {
		converted, err := convert("", element)
		if err != nil {
			return fmt.Errorf("%s[%d]%w", parameter, len(elements), err)
		}
		elements = append(elements, converted)
		return nil
	})
	return elements, err
}

// convertEntries converts each value of a dict with string keys. A nil dict has no entries.
func convertEntries[T any](parameter string, dict *starlark.Dict, convert func(parameter string, v starlark.Value) (T, error)) (map[string]T, error) {
	if dict == nil || dict.Len() == 0 {
		return nil, nil
	}
	entries := make(map[string]T, dict.Len())
	for key, element := range dict.Entries() {
		name, err := convertString("", key)
		if err != nil {
			return nil, fmt.Errorf("a key of %s%w", parameter, err)
		}
		if entries[name], err = convert("", element); err != nil {
			return nil, fmt.Errorf("%s[%s]%w", parameter, value.SummarizeValue(key), err)
		}
	}
	return entries, nil
}

// convertDuration converts milliseconds to nanoseconds, which saturate at about a century so that
// adding them to a clock cannot overflow.
func convertDuration(parameter string, v starlark.Value) (int64, error) {
	const maximumMilliseconds = 3e12
	milliseconds, isNumber := starlark.AsFloat(v)
	if !isNumber {
		return 0, newTypeError(parameter, v, "a number of milliseconds")
	}
	if milliseconds < 0 || math.IsNaN(milliseconds) {
		return 0, fmt.Errorf("%s is %s; expected at least 0", parameter, value.SummarizeValue(v))
	}
	return int64(math.Round(min(milliseconds, maximumMilliseconds) * 1e6)), nil
}

// convertTimeout returns -1 for nil, which stands for no timeout.
func convertTimeout(v starlark.Value) (int64, error) {
	if v == nil {
		return -1, nil
	}
	return convertDuration("timeout_ms", v)
}

// newStruct is struct(), which refuses a repeated field.
func newStruct(thread *starlark.Thread, builtin *starlark.Builtin, arguments starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
	result, err := starlarkstruct.Make(thread, builtin, arguments, keywords)
	if err != nil {
		return nil, err
	}
	record := result.(*starlarkstruct.Struct)
	for index := 1; index < record.Len(); index++ {
		previous, _ := record.AttrAt(index - 1)
		if name, _ := record.AttrAt(index); name == previous {
			return nil, fmt.Errorf("struct: field %s is given twice", name)
		}
	}
	return record, guard.GetMeter(thread).ChargeBytes(value.GetShallowSize(record))
}

func newRecord(fields starlark.StringDict) starlark.Value {
	return starlarkstruct.FromStringDict(starlarkstruct.Default, fields)
}
