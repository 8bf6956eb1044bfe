package interpreter

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"go.starlark.net/starlark"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/value"
)

// performRequest makes a request that has no result.
func (t *Thread) performRequest(request *pb.Request) (starlark.Value, error) {
	_, err := t.callHost(request)
	return starlark.None, err
}

func convertThread(parameter string, v starlark.Value) (*pb.ThreadRef, error) {
	thread, isThread := v.(value.Thread)
	if !isThread {
		return nil, newTypeError(parameter, v, "a Thread")
	}
	return thread.GetRef(), nil
}

// checkArgumentCount fails if function cannot be called with count positional arguments.
func checkArgumentCount(function *starlark.Function, count int) error {
	namedCount := function.NumParams()
	for _, isVariadic := range []bool{function.HasVarargs(), function.HasKwargs()} {
		if isVariadic {
			namedCount--
		}
	}
	positionalCount := namedCount - function.NumKwonlyParams()
	if count > positionalCount && !function.HasVarargs() {
		return fmt.Errorf("function %s accepts %d positional arguments, but is given %d", function.Name(), positionalCount, count)
	}
	for index := min(count, positionalCount); index < namedCount; index++ {
		if name, _ := function.Param(index); function.ParamDefault(index) == nil {
			return fmt.Errorf("function %s is missing the argument %s", function.Name(), name)
		}
	}
	return nil
}

// newEntry converts the arguments `function, *args`. functionKeyword is nil unless function is given by keyword.
func (t *Thread) newEntry(functionKeyword starlark.Value, arguments starlark.Tuple) (*pb.Entry, error) {
	switch {
	case functionKeyword == nil && len(arguments) == 0:
		return nil, errors.New("missing argument for function")
	case functionKeyword != nil && len(arguments) > 0:
		return nil, errors.New("got multiple values for function")
	case functionKeyword != nil:
		arguments = starlark.Tuple{functionKeyword}
	}
	function, isFunction := arguments[0].(*starlark.Function)
	if !isFunction {
		return nil, newTypeError("function", arguments[0], "a top-level function")
	}
	index, isTopLevel := t.program.functions.GetFunctionIndex(function)
	if !isTopLevel {
		return nil, fmt.Errorf("function %s (%s) is not a top-level function", function.Name(), function.Position())
	}
	entry := &pb.Entry{Function: index}
	err := checkArgumentCount(function, len(arguments)-1)
	if err == nil && len(arguments) > 1 {
		entry.Arguments, err = t.program.newCodec(t.meter).EncodeValue(arguments[1:])
	}
	return entry, err
}

func spawnThread(t *Thread, c call) (starlark.Value, error) {
	var function, name starlark.Value
	var labels *starlark.Dict
	var retries int
	if err := c.unpackKeywords("function?", &function, "name??", &name, "labels??", &labels, "retries?", &retries); err != nil {
		return nil, err
	}
	if retries < 0 || retries > math.MaxInt32 {
		return nil, fmt.Errorf("retries is %d; expected 0 to %d", retries, math.MaxInt32)
	}
	request := &pb.SpawnRequest{Retries: uint32(retries)}
	var err error
	if request.Entry, err = t.newEntry(function, c.arguments); err != nil {
		return nil, err
	}
	if name != nil {
		if request.Name, err = convertString("name", name); err != nil {
			return nil, err
		}
	}
	if request.Name == "" {
		request.Name = t.program.index.Functions[request.Entry.Function].Name
	}
	if request.Labels, err = convertEntries("labels", labels, convertString); err != nil {
		return nil, err
	}
	size := len(request.Name)
	for key, label := range request.Labels {
		size += len(key) + len(label)
	}
	if size > limits.ThreadDescriptionSize {
		return nil, fmt.Errorf("name and labels have %d bytes, which exceeds the limit of %d", size, limits.ThreadDescriptionSize)
	}
	outcome, err := t.callHost(&pb.Request{Kind: &pb.Request_Spawn{Spawn: request}})
	return value.NewThread(outcome.GetThread()), err
}

func joinThread(t *Thread, c call) (starlark.Value, error) {
	var thread value.Thread
	check := true
	if err := c.unpackArguments("thread", &thread, "check?", &check); err != nil {
		return nil, err
	}
	if thread == t.self {
		return nil, fmt.Errorf("thread %d cannot join itself", thread.ID)
	}
	outcome, err := t.callHost(&pb.Request{Kind: &pb.Request_Join{Join: &pb.JoinRequest{Thread: thread.GetRef()}}})
	if err != nil {
		return nil, err
	}
	if failure := outcome.GetThreadError(); failure != "" {
		if check {
			return nil, errors.New(quoteFailure(failure))
		}
		return newRecord(starlark.StringDict{"value": starlark.None, "error": starlark.String(failure)}), t.meter.ChargeBytes(len(failure))
	}
	result, err := t.program.newCodec(t.meter).DecodeValue(outcome.GetValue())
	if err != nil || check {
		return result, err
	}
	return newRecord(starlark.StringDict{"value": result, "error": starlark.None}), nil
}

// maxQuotedJoinCount bounds the threads that a failure names between its own and the one that failed first.
const maxQuotedJoinCount = 8

// framePattern matches the start of a line of a failure's stack.
var framePattern = regexp.MustCompile(`(?m)^ +(at |\.{3} \d+ more frames)`)

// quoteFailure returns the failure of a joined thread as the message of its joiner. If it has already passed
// through maxQuotedJoinCount joins, an ellipsis replaces the joined thread, so a long chain keeps its cause.
func quoteFailure(failure string) string {
	const joinMarker, ellipsis = ": join_thread: ", "... "
	if firstLine, _, _ := strings.Cut(failure, "\n"); strings.Count(firstLine, joinMarker) <= maxQuotedJoinCount {
		// The indentation separates the stack of the joined thread from the one that follows. A command's output stays as it is.
		return framePattern.ReplaceAllString(failure, "    $0")
	}
	_, quoted, _ := strings.Cut(failure, joinMarker)
	quoted, _, _ = strings.Cut(quoted, "\n  at ")
	return ellipsis + strings.TrimPrefix(quoted, ellipsis)
}

func cancelThread(t *Thread, c call) (starlark.Value, error) {
	var thread value.Thread
	if err := c.unpackArguments("thread", &thread); err != nil {
		return nil, err
	}
	return t.performRequest(&pb.Request{Kind: &pb.Request_Cancel{Cancel: thread.GetRef()}})
}

func sendMessage(t *Thread, c call) (starlark.Value, error) {
	var thread value.Thread
	var message starlark.Value
	if err := c.unpackArguments("thread", &thread, "value", &message); err != nil {
		return nil, err
	}
	encoded, err := t.program.newCodec(t.meter).EncodeValue(message)
	if err != nil {
		return nil, err
	}
	return t.performRequest(&pb.Request{Kind: &pb.Request_Send{Send: &pb.SendRequest{To: thread.GetRef(), Value: encoded}}})
}

func receiveMessage(t *Thread, c call) (starlark.Value, error) {
	var timeout starlark.Value
	var defaultValue starlark.Value = starlark.None
	if err := c.unpackArguments("timeout_ms??", &timeout, "default?", &defaultValue); err != nil {
		return nil, err
	}
	timeoutNanoseconds, err := convertTimeout(timeout)
	if err != nil {
		return nil, err
	}
	outcome, err := t.callHost(&pb.Request{Kind: &pb.Request_Receive{Receive: &pb.ReceiveRequest{TimeoutNs: timeoutNanoseconds}}})
	if outcome.GetValue() == nil || err != nil {
		return defaultValue, err
	}
	return t.decodeMessage(outcome.GetValue())
}

func saveCheckpoint(t *Thread, c call) (starlark.Value, error) {
	if err := c.unpackArguments(); err != nil {
		return nil, err
	}
	return t.performRequest(&pb.Request{Kind: &pb.Request_SaveCheckpoint{SaveCheckpoint: true}})
}

func continueAs(t *Thread, c call) (starlark.Value, error) {
	var function starlark.Value
	if err := c.unpackKeywords("function?", &function); err != nil {
		return nil, err
	}
	entry, err := t.newEntry(function, c.arguments)
	if err != nil {
		return nil, err
	}
	if _, err := t.callHost(&pb.Request{Kind: &pb.Request_ContinueAs{ContinueAs: entry}}); err != nil {
		return nil, err
	}
	t.hasContinued = true
	return nil, errContinued
}

func sleepThread(t *Thread, c call) (starlark.Value, error) {
	nanoseconds, err := unpackDuration(c, "duration")
	if err != nil {
		return nil, err
	}
	return t.performRequest(&pb.Request{Kind: &pb.Request_SleepNs{SleepNs: nanoseconds}})
}

func sleepThreadUntil(t *Thread, c call) (starlark.Value, error) {
	nanoseconds, err := unpackDuration(c, "time")
	if err != nil {
		return nil, err
	}
	return t.performRequest(&pb.Request{Kind: &pb.Request_SleepUntilNs{SleepUntilNs: nanoseconds}})
}

// unpackDuration returns the only argument of c, which is called name, in nanoseconds.
func unpackDuration(c call, name string) (int64, error) {
	var milliseconds starlark.Value
	if err := c.unpackArguments(name, &milliseconds); err != nil {
		return 0, err
	}
	return convertDuration(name, milliseconds)
}

func getTime(t *Thread, c call) (starlark.Value, error) {
	if err := c.unpackArguments(); err != nil {
		return nil, err
	}
	outcome, err := t.callHost(&pb.Request{Kind: &pb.Request_GetTime{GetTime: true}})
	return starlark.MakeUint64(outcome.GetNumber() / 1e6), err
}

func getNode(t *Thread, c call) (starlark.Value, error) {
	if err := c.unpackArguments(); err != nil {
		return nil, err
	}
	outcome, err := t.callHost(&pb.Request{Kind: &pb.Request_GetNode{GetNode: true}})
	if err != nil {
		return nil, err
	}
	labels := new(starlark.Dict)
	for _, key := range slices.Sorted(maps.Keys(outcome.GetNodeLabels())) {
		if err := labels.SetKey(starlark.String(key), starlark.String(outcome.GetNodeLabels()[key])); err != nil {
			return nil, err
		}
	}
	return newRecord(starlark.StringDict{"name": starlark.String(outcome.GetNodeName()), "labels": labels}), nil
}

func printLine(t *Thread, c call) (starlark.Value, error) {
	text, err := formatLine(c)
	if errors.Is(err, value.ErrTruncated) {
		const marker = " [truncated at the limit of %d bytes]"
		suffix := fmt.Sprintf(marker, limits.LogLineSize)
		text = text[:min(len(text), limits.LogLineSize-len(suffix))] + suffix
	} else if err != nil {
		return nil, err
	}
	return t.performRequest(&pb.Request{Kind: &pb.Request_Print{Print: []byte(text)}})
}
