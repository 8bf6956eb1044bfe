package dap

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	godap "github.com/google/go-dap"

	"allstop/internal/base/safetext"
	"allstop/internal/debug/debugger"
)

var (
	errDisconnected = errors.New("the debug session has ended")
	errNoBuild      = errors.New("there is no build; send launch or attach first")
	errEnded        = errors.New("the build has ended")
	errNoDebug      = errors.New("the build was launched without debugging")
	errRunning      = errors.New("the build is running; pause it first")
)

// handler runs under the adapter's mutex and must not block. It returns the body of the response,
// or errDeferred. A handler that must send events after the response calls respond itself.
type handler func(a *adapter, request *request) (body any, err error)

var handlers = map[string]handler{
	"initialize":              withArguments((*adapter).handleInitialize),
	"launch":                  withArguments((*adapter).handleLaunch),
	"attach":                  withArguments((*adapter).handleAttach),
	"configurationDone":       (*adapter).handleConfigurationDone,
	"disconnect":              withArguments((*adapter).handleDisconnect),
	"terminate":               (*adapter).handleTerminate,
	"setBreakpoints":          withArguments((*adapter).handleSetBreakpoints),
	"setFunctionBreakpoints":  withArguments((*adapter).handleSetFunctionBreakpoints),
	"setExceptionBreakpoints": withArguments((*adapter).handleSetExceptionBreakpoints),
	"pause":                   (*adapter).handlePause,
	"continue":                withArguments((*adapter).handleContinue),
	"next":                    withArguments((*adapter).handleStep),
	"stepIn":                  withArguments((*adapter).handleStep),
	"stepOut":                 withArguments((*adapter).handleStep),
	"stepBack":                withArguments((*adapter).handleReverse),
	"reverseContinue":         withArguments((*adapter).handleReverse),
	"restartFrame":            withArguments((*adapter).handleRestartFrame),
	"threads":                 (*adapter).handleThreads,
	"stackTrace":              withArguments((*adapter).handleStackTrace),
	"exceptionInfo":           withArguments((*adapter).handleExceptionInfo),
	"scopes":                  withArguments((*adapter).handleScopes),
	"variables":               withArguments((*adapter).handleVariables),
	"evaluate":                withArguments((*adapter).handleEvaluate),
	"completions":             withArguments((*adapter).handleCompletions),
	"source":                  withArguments((*adapter).handleSource),
	"allstop/snapshot":        (*adapter).handleSnapshot,
}

// withArguments decodes a handler's arguments. Absent or null arguments have their zero value.
func withArguments[Arguments any](handle func(*adapter, *request, Arguments) (any, error)) handler {
	return func(a *adapter, request *request) (any, error) {
		var arguments Arguments
		if len(request.Arguments) > 0 {
			if err := json.Unmarshal(request.Arguments, &arguments); err != nil {
				return nil, describeArgumentError(request.Command, err)
			}
		}
		return handle(a, request, arguments)
	}
}

func describeArgumentError(command string, err error) error {
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && mismatch.Field != "" {
		return fmt.Errorf("argument %s of %s is a JSON %s, expected %s", mismatch.Field, command, mismatch.Value, mismatch.Type.Kind())
	}
	return fmt.Errorf("invalid arguments of %s: %w", command, err)
}

func (a *adapter) dispatchRequest(request *request) (any, error) {
	handle, found := handlers[request.Command]
	if !found {
		return nil, fmt.Errorf("unsupported request %.60q", request.Command)
	}
	if a.editor == nil && request.Command != "initialize" && request.Command != "disconnect" {
		return nil, fmt.Errorf("%s came before initialize", request.Command)
	}
	return a.runHandler(request, handle)
}

// sendResponse writes the response to request, unless it has one or err is errDeferred.
func (a *adapter) sendResponse(request *request, body any, err error) {
	if request.isAnswered || errors.Is(err, errDeferred) {
		return
	}
	request.isAnswered = true
	if err == nil {
		a.writer.writeResponse(request, "", body)
		return
	}
	showUser := request.Command == "launch" || request.Command == "attach"
	details := &godap.ErrorMessage{Id: 1, Format: err.Error(), ShowUser: showUser}
	if strings.Contains(details.Format, "{") {
		// Braces in a format name variables. A leading underscore would declare the text safe for telemetry.
		details.Format, details.Variables = "{message}", map[string]string{"message": err.Error()}
	}
	a.writer.writeResponse(request, err.Error(), godap.ErrorResponseBody{Error: details})
}

// getSession returns the session of a build that has not ended.
func (a *adapter) getSession() (*debugger.Session, error) {
	switch {
	case a.hasEnded:
		return nil, a.endErr
	case a.session == nil:
		return nil, errNoBuild
	}
	return a.session, nil
}

func (a *adapter) getStop() (*debugger.Stop, error) {
	if _, err := a.getSession(); err != nil {
		return nil, err
	}
	if a.stop == nil {
		return nil, cmp.Or(a.noStopErr, errRunning)
	}
	return a.stop, nil
}

func (a *adapter) writeOutput(category, text string) {
	a.writer.writeEvent("output", godap.OutputEventBody{Category: category, Output: text})
}

// announceWait is writeConsole for a caller that does not hold the mutex.
func (a *adapter) announceWait(text string) {
	a.updateState(func() {
		if !a.hasEnded {
			a.writeConsole(text)
		}
	})
}

// writeConsole writes a message of the debugger, as opposed to output of the build.
func (a *adapter) writeConsole(text string) {
	a.writeOutput("console", safetext.EscapeLines(strings.TrimSuffix(text, "\n"))+"\n")
}
