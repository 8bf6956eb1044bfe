package dapclient

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/google/go-dap"

	"allstop/internal/base/ids"
)

// Stopped is a stopped event.
type Stopped struct {
	dap.StoppedEventBody
	Epoch    ids.Epoch `json:"epoch"`
	Revision int       `json:"revision"`
	Complete bool      `json:"complete"`
	HitCount int       `json:"hitCount"`
	Timing   Timing    `json:"timing"`
	// Time is when the client had read the event.
	Time time.Time `json:"-"`
}

// Timing is the adapter's account of a stop, in nanoseconds.
type Timing struct {
	FirstHitUnixNs, OpenUnixNs                           int64
	BroadcastNs, MedianReportNs, LastReportNs, PublishNs int64
	SlowestNode                                          string
	SlowestParkNs, SlowestFreezeNs, SlowestTotalNs       int64
	CoalescingLimit                                      string

	P90ReportNs, SlowestDirectiveQueueNs, SlowestNetworkNs int64
	SlowestEventQueueNs, SlowestLogWaitNs                  int64
	LastRoundNs, LongestDelayNs                            int64
	DeliveryRoundCount                                     int
}

// Snapshot is the body of allstop/snapshot and the output of inspect --json.
type Snapshot struct {
	Build    string           `json:"build"`
	Epoch    ids.Epoch        `json:"epoch"`
	Revision int              `json:"revision"`
	Complete bool             `json:"complete"`
	Threads  []Thread         `json:"threads"`
	Messages []PendingMessage `json:"messages"`
}

// Thread is an element of Snapshot.Threads.
type Thread struct {
	ID           int     `json:"id"`
	Name         string  `json:"name"`
	Node         string  `json:"node"`
	State        string  `json:"state"`
	Activity     string  `json:"activity"`
	WaitsForSlot bool    `json:"waits_for_slot"`
	Hit          bool    `json:"hit"`
	Attempt      int     `json:"attempt"`
	PendingCount int     `json:"pending_count"`
	Frames       []Frame `json:"frames"`
}

// Frame is an element of Thread.Frames.
type Frame struct {
	Function string `json:"function"`
	File     string `json:"file"`
	Line     int    `json:"line"`
}

// PendingMessage is an element of Snapshot.Messages.
type PendingMessage struct {
	From     int    `json:"from"`
	To       int    `json:"to"`
	Sequence int    `json:"sequence"`
	Location string `json:"location"`
	Value    string `json:"value"`
}

// Build is the body of allstop/build and the output of run --json.
type Build struct {
	Build  string          `json:"build"`
	State  string          `json:"state"`
	Result json.RawMessage `json:"result"`
	Error  string          `json:"error"`
}

// BeginSession initializes the adapter, sends the launch or attach request, calls configure unless it is
// nil, and ends the configuration.
func (c *Client) BeginSession(ctx context.Context, command string, arguments Object, configure func() error) error {
	initialization := Object{"clientID": "dapclient", "adapterID": "allstop", "linesStartAt1": true, "columnsStartAt1": true, "pathFormat": "path"}
	if err := c.CallAdapter(ctx, "initialize", initialization, nil); err != nil {
		return err
	}
	started, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	response := make(chan error, 1)
	pending := c.SendRequest(command, arguments)
	go func() {
		err := pending.WaitForResponse(ctx, nil)
		if err != nil {
			cancel(err)
		}
		response <- err
	}()
	if _, err := c.WaitForEvent(started, "initialized"); err != nil {
		return fmt.Errorf("%w (%w)", err, context.Cause(started))
	}
	if configure != nil {
		if err := configure(); err != nil {
			return err
		}
	}
	if err := c.CallAdapter(ctx, "configurationDone", nil, nil); err != nil {
		return err
	}
	return <-response
}

// SetBreakpoints replaces the breakpoints of the file at path, and fails if one is not verified.
func (c *Client) SetBreakpoints(ctx context.Context, path string, breakpoints ...dap.SourceBreakpoint) error {
	var body dap.SetBreakpointsResponseBody
	if err := c.CallAdapter(ctx, "setBreakpoints", Object{"source": Object{"path": path}, "breakpoints": append([]dap.SourceBreakpoint{}, breakpoints...)}, &body); err != nil {
		return err
	}
	for _, breakpoint := range body.Breakpoints {
		if !breakpoint.Verified {
			return fmt.Errorf("breakpoint at %s:%d is not verified: %s", path, breakpoint.Line, breakpoint.Message)
		}
	}
	return nil
}

// WaitForStop returns the next stop. It fails if the build ends first.
func (c *Client) WaitForStop(ctx context.Context) (Stopped, error) {
	event, err := c.WaitForEvent(ctx, "stopped", "exited")
	if err != nil {
		return Stopped{}, err
	}
	if event.Event != "stopped" {
		var bodies []string
		for _, build := range c.TakeEvents("allstop/build") {
			bodies = append(bodies, string(build.Body))
		}
		return Stopped{}, fmt.Errorf("the build ended instead of stopping: %s", strings.Join(bodies, " "))
	}
	stopped := Stopped{Time: event.Time}
	err = json.Unmarshal(event.Body, &stopped)
	return stopped, err
}

// WaitForEnd returns the ended build. It fails if the build stops first.
func (c *Client) WaitForEnd(ctx context.Context) (Build, error) {
	for {
		event, err := c.WaitForEvent(ctx, "allstop/build", "stopped")
		if err != nil {
			return Build{}, err
		}
		if event.Event == "stopped" {
			return Build{}, fmt.Errorf("the build stopped instead of ending: %s", event.Body)
		}
		var build Build
		if err := json.Unmarshal(event.Body, &build); err != nil || build.State != "queued" && build.State != "running" && build.State != "stopped" {
			return build, err
		}
	}
}

// ContinueBuild resumes the build.
func (c *Client) ContinueBuild(ctx context.Context, threadID int) error {
	return c.CallAdapter(ctx, "continue", Object{"threadId": threadID}, nil)
}

// GetSnapshot returns the snapshot of the present stop.
func (c *Client) GetSnapshot(ctx context.Context) (Snapshot, error) {
	var snapshot Snapshot
	err := c.CallAdapter(ctx, "allstop/snapshot", nil, &snapshot)
	return snapshot, err
}

// GetStack returns the whole stack of a thread.
func (c *Client) GetStack(ctx context.Context, threadID int) ([]dap.StackFrame, error) {
	var body dap.StackTraceResponseBody
	err := c.CallAdapter(ctx, "stackTrace", Object{"threadId": threadID}, &body)
	return body.StackFrames, err
}

// GetScope returns the variables of the scope called name in a frame.
func (c *Client) GetScope(ctx context.Context, frameID int, name string) ([]dap.Variable, error) {
	var scopes dap.ScopesResponseBody
	if err := c.CallAdapter(ctx, "scopes", Object{"frameId": frameID}, &scopes); err != nil {
		return nil, err
	}
	for _, scope := range scopes.Scopes {
		if scope.Name == name {
			var body dap.VariablesResponseBody
			err := c.CallAdapter(ctx, "variables", Object{"variablesReference": scope.VariablesReference}, &body)
			return body.Variables, err
		}
	}
	return nil, fmt.Errorf("frame %d has no scope %q", frameID, name)
}

// EvaluateExpression returns the value of expression in a frame.
func (c *Client) EvaluateExpression(ctx context.Context, frameID int, expression string) (string, error) {
	var body dap.EvaluateResponseBody
	err := c.CallAdapter(ctx, "evaluate", Object{"frameId": frameID, "expression": expression, "context": "watch"}, &body)
	return body.Result, err
}

// FindLine returns the number of the first line of source that contains marker, or 0.
func FindLine(source, marker string) int {
	before, _, found := strings.Cut(source, marker)
	if !found {
		return 0
	}
	return strings.Count(before, "\n") + 1
}
