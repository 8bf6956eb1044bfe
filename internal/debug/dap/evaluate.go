package dap

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf16"

	godap "github.com/google/go-dap"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

// referencePrefix and a variablesReference name a value that no expression does, such as a pending message.
const referencePrefix = commandPrefix + "value "

// getEvaluationFrame returns the focused thread's innermost frame if the request names none.
func (a *adapter) getEvaluationFrame(id int) (frameKey, error) {
	frame := frameKey{thread: a.focusThread}
	if id != 0 {
		var err error
		if frame, err = a.getFrame(id); err != nil {
			return frame, err
		}
	}
	thread, err := a.getThread(frame.thread)
	if err == nil && int(frame.index) >= len(thread.Frames) && frame.index > 0 {
		err = fmt.Errorf("the spawn site of thread %d has no variables; select thread %d", thread.ID, thread.Parent)
	}
	return frame, err
}

func (a *adapter) handleEvaluate(request *request, arguments godap.EvaluateArguments) (any, error) {
	expression := strings.TrimSpace(arguments.Expression)
	line, isCommand := strings.CutPrefix(expression, commandPrefix)
	// In C++, an expression can begin with the scope operator.
	if isCommand && !strings.HasPrefix(expression, referencePrefix) && !strings.HasPrefix(expression, "::") {
		return a.runConsoleCommand(request, arguments, line)
	}
	key, err := a.findEvaluatedValue(expression, arguments.FrameId)
	if err != nil {
		return nil, err
	}
	return a.enqueueInspection(request, func(ctx context.Context, stop *debugger.Stop) (any, error) {
		value, err := fetchValue(ctx, cmp.Or(key.revision, stop), key.selector, arguments.Context)
		if key.revision != nil && debugger.IsRevisionReplaced(err) {
			return nil, fmt.Errorf("%s belongs to an earlier revision", expression)
		}
		if err != nil {
			if name, _, _ := strings.Cut(expression, " "); arguments.Context == "repl" && isConsoleCommand(name) {
				err = fmt.Errorf("%w; the console command is %s%s", err, commandPrefix, expression)
			}
			return nil, err
		}
		return a.respondWithinEpoch(request, stop, func() any {
			variable := a.describeVariable(key, value)
			return godap.EvaluateResponseBody{
				Result: variable.Value, Type: variable.Type, VariablesReference: variable.VariablesReference,
				NamedVariables: variable.NamedVariables, IndexedVariables: variable.IndexedVariables,
			}
		})
	})
}

func (a *adapter) findEvaluatedValue(expression string, frameID int) (variableKey, error) {
	if text, isReference := strings.CutPrefix(expression, referencePrefix); isReference {
		reference, _ := strconv.Atoi(text) // No value has the reference 0.
		return a.getVariable(reference)
	}
	frame, err := a.getEvaluationFrame(frameID)
	return variableKey{selector: debugger.Selector{Scope: debugger.ScopeExpression, Thread: frame.thread, Frame: frame.index, Native: frame.native, Expression: expression}}, err
}

// fetchValue abbreviates a long value only for a watch or hover, which can be expanded and is fetched at every stop.
func fetchValue(ctx context.Context, stop *debugger.Stop, selector debugger.Selector, evaluationContext string) (*pb.Variable, error) {
	if evaluationContext == "watch" || evaluationContext == "hover" {
		result, err := stop.InspectValue(ctx, selector, 0, 0)
		return result.GetVariable(), err
	}
	value, err := stop.InspectWholeValue(ctx, selector)
	if value.GetAbbreviated() && evaluationContext == "clipboard" {
		return nil, fmt.Errorf("the value is too large to copy: the limits are %d MiB of text and %d levels; copy a slice or an element", limits.ValueSize>>20, limits.NestingDepth)
	}
	return value, err
}

func (a *adapter) handleCompletions(request *request, arguments godap.CompletionsArguments) (any, error) {
	prefix := a.editor.getTextBeforeCursor(arguments)
	body := godap.CompletionsResponseBody{Targets: []godap.CompletionItem{}}
	if partialName, isCommand := strings.CutPrefix(strings.TrimLeft(prefix, " "), commandPrefix); isCommand {
		for _, command := range consoleCommands {
			if strings.HasPrefix(command.Name, partialName) {
				body.Targets = append(body.Targets, godap.CompletionItem{Label: command.Name, Detail: command.Summary, Type: "keyword"})
			}
		}
		return body, nil
	}
	if a.stop == nil {
		return body, nil
	}
	frame, err := a.getEvaluationFrame(arguments.FrameId)
	if err != nil || frame.native.IsNative() {
		return body, err
	}
	return a.enqueueInspection(request, func(ctx context.Context, stop *debugger.Stop) (any, error) {
		names, err := stop.ListCompletions(ctx, frame.thread, frame.index, prefix)
		for _, name := range names {
			body.Targets = append(body.Targets, godap.CompletionItem{Label: name})
		}
		return body, err
	})
}

// getTextBeforeCursor returns the start of the cursor's line. Columns count UTF-16 code units.
func (e *editor) getTextBeforeCursor(arguments godap.CompletionsArguments) string {
	lines := strings.Split(arguments.Text, "\n")
	units := utf16.Encode([]rune(lines[min(max(arguments.Line-e.firstLine, 0), len(lines)-1)]))
	return string(utf16.Decode(units[:min(max(arguments.Column-e.firstColumn, 0), len(units))]))
}
