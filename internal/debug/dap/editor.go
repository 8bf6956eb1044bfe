package dap

import (
	"errors"
	"fmt"
	"strings"
	"time"

	godap "github.com/google/go-dap"
)

// configurationDelay is how long the initialized event waits for a launch or attach request.
// Breakpoints can be verified at once only after one; but some clients configure first.
const configurationDelay = 100 * time.Millisecond

// profile specifies how a client must be driven. The zero profile follows the specification strictly.
type profile struct {
	// isInteractive adds what only a person reads: marks in thread names, and frames for the spawn
	// site and for threads that have none.
	isInteractive bool
	// pausesOnlyAllThreads is set if the client can inspect more than one thread only after
	// allThreadsStopped. A partial stop is then announced as complete and corrected afterwards.
	pausesOnlyAllThreads bool
	// needsRepeatedStop is set if that correction leaves the client's session in the running state.
	needsRepeatedStop bool
	// cachesThreads is set if the client fetches the thread list only after an event for an unknown thread.
	cachesThreads bool
	// keepsThreadNames is set if the client shows the names of the last stop while the build runs.
	keepsThreadNames bool
	// hasNarrowLabels is set if the description of a stop shares a row with the thread's name, and hides it.
	hasNarrowLabels bool
	// terminatesOnExit is set if the client sends terminate whenever the user leaves a session, also an attached one.
	terminatesOnExit bool
	// requestsStacksOnDemand is set if the client requests only the stacks that the user looks at.
	requestsStacksOnDemand bool
	// openingTimeout replaces defaultOpeningTimeout, unless it is 0.
	openingTimeout time.Duration
}

// profiles is indexed by clientID.
var profiles = map[string]profile{
	"vscode": {isInteractive: true, requestsStacksOnDemand: true, pausesOnlyAllThreads: true, keepsThreadNames: true, hasNarrowLabels: true},
	"zed":    {isInteractive: true, requestsStacksOnDemand: true, pausesOnlyAllThreads: true, terminatesOnExit: true},
	"dape":   {isInteractive: true, pausesOnlyAllThreads: true, needsRepeatedStop: true, terminatesOnExit: true},
	"neovim": {isInteractive: true, requestsStacksOnDemand: true, pausesOnlyAllThreads: true, needsRepeatedStop: true, cachesThreads: true, openingTimeout: 3 * time.Second},
	"hx":     {isInteractive: true, terminatesOnExit: true},
}

// editor is what the initialize request reports about the client.
type editor struct {
	profile
	supportsInvalidated bool
	// firstLine and firstColumn are 0 or 1.
	firstLine, firstColumn int
}

func (e *editor) encodeLine(line uint32) int { return int(line) - 1 + e.firstLine }
func (e *editor) decodeLine(line int) int    { return line + 1 - e.firstLine }

type initializeArguments struct {
	ClientID                 string `json:"clientID"`
	LinesStartAt1            *bool  `json:"linesStartAt1"`
	ColumnsStartAt1          *bool  `json:"columnsStartAt1"`
	PathFormat               string `json:"pathFormat"`
	SupportsInvalidatedEvent bool   `json:"supportsInvalidatedEvent"`
}

const failureFilter = "failure"

// capabilities omits single-thread execution, with which Zed's Continue would name one thread.
var capabilities = godap.Capabilities{
	SupportsConfigurationDoneRequest:  true,
	SupportsFunctionBreakpoints:       true,
	SupportsConditionalBreakpoints:    true,
	SupportsHitConditionalBreakpoints: true,
	SupportsLogPoints:                 true,
	SupportsEvaluateForHovers:         true,
	SupportsClipboardContext:          true,
	SupportsCompletionsRequest:        true,
	CompletionTriggerCharacters:       []string{".", commandPrefix},
	SupportsExceptionInfoRequest:      true,
	SupportsStepBack:                  true,
	SupportsRestartFrame:              true,
	SupportsDelayedStackTraceLoading:  true,
	SupportsTerminateRequest:          true,
	SupportTerminateDebuggee:          true,
	SupportSuspendDebuggee:            true,
	ExceptionBreakpointFilters: []godap.ExceptionBreakpointsFilter{
		{Filter: failureFilter, Label: "Thread failures", Description: "Stop the build where any thread fails.", Default: true},
	},
}

func (a *adapter) handleInitialize(_ *request, arguments initializeArguments) (any, error) {
	if a.editor != nil {
		return nil, errors.New("initialize was already received")
	}
	if arguments.PathFormat != "" && arguments.PathFormat != "path" {
		return nil, fmt.Errorf("pathFormat is %.40q, expected \"path\"", arguments.PathFormat)
	}
	getFirstIndex := func(startsAt1 *bool) int {
		if startsAt1 != nil && !*startsAt1 {
			return 0
		}
		return 1
	}
	a.editor = &editor{
		profile: profiles[strings.ToLower(arguments.ClientID)], supportsInvalidated: arguments.SupportsInvalidatedEvent,
		firstLine: getFirstIndex(arguments.LinesStartAt1), firstColumn: getFirstIndex(arguments.ColumnsStartAt1),
	}
	a.scheduleConfigurationRequest()
	return capabilities, nil
}

// scheduleConfigurationRequest sends the initialized event after configurationDelay, unless a build is being opened then.
func (a *adapter) scheduleConfigurationRequest() {
	time.AfterFunc(configurationDelay, func() {
		a.updateState(func() {
			if !a.isBuildRequested {
				a.requestConfiguration()
			}
		})
	})
}

// requestConfiguration sends the initialized event, once.
func (a *adapter) requestConfiguration() {
	if !a.isConfigurationRequested && !a.isClosing {
		a.isConfigurationRequested = true
		a.writer.writeEvent("initialized", nil)
	}
}
