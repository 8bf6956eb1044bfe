package poolsession

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"allstop/internal/base/limits"
	"allstop/internal/language/interpreter"
	"allstop/internal/language/interpreter/value"
)

// A thread calls the client with the tuple (serial, kind, details). The serial number of main is 0, and it asks for a batch.
// The thread of a task names the kind of the step that it has taken, and the answer is its next step.

// mainSerial is the serial number of main.
const mainSerial = 0

// stepKind is the field kind of a step.
type stepKind string

const (
	// stepAsk only calls the client. It precedes a remote step, whose hints thereby bypass the event log of main, and
	// cover what the user has edited at a breakpoint or before a restart.
	stepAsk stepKind = "ask"
	// stepRemote runs the command on the thread's node, and passes the result to the client.
	stepRemote stepKind = "remote"
	// stepLocal calls run_on_client.
	stepLocal stepKind = "local"
	stepEnd   stepKind = "end"
)

// Step tells the thread of a task what to do next.
type Step struct {
	kind   stepKind
	fields starlark.StringDict
	// arguments are those of newRemoteStep.
	arguments starlark.StringDict
}

func (s Step) convertToValue() starlark.Value {
	fields := starlark.StringDict{"kind": starlark.String(s.kind)}
	for name, field := range s.fields {
		fields[name] = field
	}
	return newStruct(fields)
}

// newEndStep makes the thread print log unless that is empty, and succeed.
func newEndStep(log string) Step {
	return Step{kind: stepEnd, fields: starlark.StringDict{"failure": starlark.None, "result": starlark.None, "log": starlark.String(log)}}
}

// newRemoteStep takes arguments of run_on_user_files.
func newRemoteStep(arguments starlark.StringDict) Step {
	options := starlark.NewDict(len(arguments))
	for _, name := range arguments.Keys() {
		_ = options.SetKey(starlark.String(name), arguments[name]) // A string is hashable.
	}
	return Step{kind: stepRemote, fields: starlark.StringDict{"options": options}, arguments: arguments}
}

// bypassCache returns s, whose command runs whatever the cache holds if s is a remote step.
func (s Step) bypassCache(reason string) Step {
	if s.kind != stepRemote {
		return s
	}
	arguments := maps.Clone(s.arguments)
	arguments["force"] = starlark.String(reason)
	return newRemoteStep(arguments)
}

// NewFailureStep makes the thread fail with its command's output between heading and trailer.
func NewFailureStep(heading, trailer string, exitCode int, timedOut bool, output []byte) Step {
	text := interpreter.ShortenText(string(output), limits.DiagnosticSize/2)
	// The fields are those of a command's result on a node.
	result := newStruct(starlark.StringDict{
		"exit_code": starlark.MakeInt(exitCode), "stdout": starlark.String(text), "stderr": starlark.String(""),
		"timed_out": starlark.Bool(timedOut), "cached": starlark.False, "out_of_memory": starlark.False,
	})
	return Step{kind: stepEnd, fields: starlark.StringDict{"failure": starlark.String(strings.TrimSpace(heading+"\n"+text) + trailer), "result": result}}
}

func newStruct(fields starlark.StringDict) starlark.Value {
	return starlarkstruct.FromStringDict(starlarkstruct.Default, fields)
}

func newIntegerList(numbers []int) *starlark.List {
	elements := make([]starlark.Value, len(numbers))
	for index, number := range numbers {
		elements[index] = starlark.MakeInt(number)
	}
	return starlark.NewList(elements)
}

// maxShownListSize bounds a variable such as inputs, which only debuggers read.
const maxShownListSize = 1 << 20

// NewShownList returns texts, with one element in place of those beyond maxShownListSize, and their size.
func NewShownList(texts []string) (list *starlark.List, size int) {
	for index, text := range texts {
		if size += len(text); size > maxShownListSize {
			return value.NewStringList(append(texts[:index:index], fmt.Sprintf("... and %d more", len(texts)-index))), size
		}
	}
	return value.NewStringList(texts), size
}

// message is the payload of a call.
type message struct {
	serial int
	kind   stepKind
	// details is nil if the call has none.
	details *starlarkstruct.Struct
}

func decodeMessage(payload starlark.Value) (m message, err error) {
	var kind string
	var details starlark.Value
	tuple, isTuple := payload.(starlark.Tuple)
	if !isTuple {
		return m, errors.New("the payload of the call is no tuple")
	}
	err = starlark.UnpackPositionalArgs("call_client", tuple, nil, 3, &m.serial, &kind, &details)
	m.kind = stepKind(kind)
	m.details, _ = details.(*starlarkstruct.Struct)
	return m, err
}

// GetField returns nil if the details lack name.
func (m message) GetField(name string) starlark.Value {
	if m.details == nil {
		return nil
	}
	field, _ := m.details.Attr(name)
	return field
}

// GetText returns "" unless the field is a string or bytes.
func (m message) GetText(name string) string {
	text, _ := value.GetText(m.GetField(name))
	return text
}

// GetInteger returns -1 unless the field is a small integer.
func (m message) GetInteger(name string) int { return convertInteger(m.GetField(name)) }

// GetDuration returns that of the command whose result the details are.
func (m message) GetDuration() time.Duration {
	return time.Duration(max(m.GetInteger("duration_ms"), 1)) * time.Millisecond
}

func convertInteger(v starlark.Value) int {
	if integer, isInteger := v.(starlark.Int); isInteger {
		if number, err := starlark.AsInt32(integer); err == nil {
			return number
		}
	}
	return -1
}

// maxNameSize leaves space for labels within the limit of a thread's description.
const maxNameSize = 4096

// FormatName returns a path as the name of a thread or target.
func FormatName(path string) string {
	return strings.ToValidUTF8(path[:min(len(path), maxNameSize)], "\uFFFD")
}

// IsText reports whether words can reach a node unchanged.
func IsText(words []string) bool { return utf8.ValidString(strings.Join(words, " ")) }

// NewPriority ranks a command among those that wait for a node's CPU slots.
func NewPriority(remainingDuration time.Duration) starlark.Value {
	return starlark.MakeInt(int(min(remainingDuration/time.Millisecond, 1<<30)))
}

// NewStringDict returns entries in the order of their keys.
func NewStringDict(entries map[string]string) *starlark.Dict {
	dict := starlark.NewDict(len(entries))
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		_ = dict.SetKey(starlark.String(key), starlark.String(entries[key])) // A string is hashable.
	}
	return dict
}
