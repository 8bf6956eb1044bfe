package main

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/go-dap"

	"allstop/test/dapclient"
	"allstop/test/faults/record"
	"allstop/test/faults/workload"
)

const (
	// holdTimeout is long enough to observe a stop after the promised 5 s.
	holdTimeout = 5500 * time.Millisecond
	// failureTimeout exceeds the time between two intended failures of a task.
	failureTimeout = 3 * time.Second
	// nativeFunction is called by every command of the workloads.
	nativeFunction = "native:write"
)

// session stops, inspects, steps and resumes one build. It records failed requests and carries on.
type session struct {
	*lane
	build  string
	params workload.Params
	// A breakpoint at breakpointLine of programPath causes a storm.
	programPath    string
	breakpointLine int
	// adapter is nil without a debugger.
	adapter *dapclient.Client
	// snapshot is the latest one.
	snapshot dapclient.Snapshot
}

// driveBuild returns when ctx ends, which it does with the build.
func (s *session) driveBuild(ctx context.Context) {
	for s.isDebugged && s.adapter == nil && ctx.Err() == nil {
		s.attachAdapter(ctx)
	}
	if s.adapter != nil {
		defer s.adapter.Close()
		defer s.recordConsole()
	}
	for sleepFor(ctx, 20*time.Millisecond) {
		if s.isDebugged || !s.isRecovered() {
			s.runCycle(ctx)
		}
		if s.suspendsInEachCycle || s.params.IsNinja() && s.random.IntN(6) == 0 {
			sleepFor(ctx, drawDuration(s.random, 300*time.Millisecond))
			s.stopWithSuspendedClient(ctx)
		}
	}
}

// recordConsole records the text of all output events of the adapter.
func (s *session) recordConsole() {
	var text strings.Builder
	for _, event := range s.adapter.TakeEvents("output") {
		var body dap.OutputEventBody
		if json.Unmarshal(event.Body, &body) == nil {
			text.WriteString(body.Output)
		}
	}
	s.recorder.AppendEntry(record.Entry{Build: s.build, Console: text.String()})
}

func (s *session) attachAdapter(ctx context.Context) {
	adapter, err := dapclient.StartClient(s.client.newCommand(context.WithoutCancel(ctx), "dap"))
	if err == nil {
		arguments := dapclient.Object{"build": s.build, "config": s.client.configPath, "workspace": filepath.Dir(s.programPath)}
		err = adapter.BeginSession(ctx, "attach", arguments, func() error { return setExceptionFilters(ctx, adapter) })
		if err == nil {
			s.adapter = adapter
			return
		}
		adapter.Close()
	}
	sleepFor(ctx, pollInterval)
}

func setExceptionFilters(ctx context.Context, adapter *dapclient.Client, filters ...string) error {
	return adapter.CallAdapter(ctx, "setExceptionBreakpoints", dapclient.Object{"filters": append([]string{}, filters...)}, nil)
}

func setFunctionBreakpoints(ctx context.Context, adapter *dapclient.Client, breakpoints ...dap.FunctionBreakpoint) error {
	return adapter.CallAdapter(ctx, "setFunctionBreakpoints", dapclient.Object{"breakpoints": append([]dap.FunctionBreakpoint{}, breakpoints...)}, nil)
}

// runCycle lets the build run, stops it, inspects it, perhaps steps and restarts threads, and resumes it.
func (s *session) runCycle(ctx context.Context) {
	fault := s.armed.Load()
	if fault != nil && (len(s.snapshot.Threads) == 0 || !fault.selectMember(ctx, s.build, s.snapshot)) {
		fault = nil
	}
	if s.isDebugged {
		sleepFor(ctx, drawDuration(s.random, 800*time.Millisecond))
		if s.random.IntN(8) == 0 {
			s.restartThread(ctx)
		}
	}
	if fault.fireAt(ctx, phaseRunning) {
		fault.waitUntilApplied(ctx)
		sleepFor(ctx, drawDuration(s.random, drawElement(s.random, []time.Duration{time.Millisecond, time.Second, 5 * time.Second})))
	}
	start := time.Now()
	if !s.stopBuild(ctx, fault) {
		return
	}
	s.inspectBuild(ctx)
	minimumHold := drawDuration(s.random, 300*time.Millisecond)
	if s.isDebugged && s.random.IntN(4) == 0 {
		minimumHold += 3 * s.options.maxClockSkew
	}
	if fault.fireAt(ctx, phaseStopped) {
		fault.waitUntilApplied(ctx)
		minimumHold = min(fault.plan.outage+time.Second, holdTimeout)
	}
	s.holdStop(ctx, minimumHold)
	if s.snapshot.Complete {
		s.confirmRecovery(start)
	}
	if s.adapter != nil && (fault.isArmedFor(phaseStep) || s.random.IntN(4) == 0) {
		s.stepThread(ctx, fault)
	}
	if s.isDebugged && s.random.IntN(4) == 0 {
		s.restartThread(ctx)
	}
	if s.options.stopsOnFailure {
		s.restartFailedThreads(ctx)
	}
	s.resumeBuild(ctx, fault)
}

// recordRequest runs call and records it. It reports whether call succeeded.
func (s *session) recordRequest(ctx context.Context, request record.Request, call func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	start := time.Now()
	request.Epoch = s.snapshot.Epoch
	err := call(ctx)
	if err != nil {
		request.Error = err.Error()
	}
	s.recorder.AppendEntry(record.Entry{Start: start, Build: s.build, Request: &request})
	return err == nil
}

// runAction records a call of the subcommand called action.
func (s *session) runAction(ctx context.Context, action string, thread int) bool {
	arguments := []string{action, s.build}
	if thread != 0 {
		arguments = append(arguments, strconv.Itoa(thread))
	}
	return s.recordRequest(ctx, record.Request{Action: action, Thread: thread}, func(ctx context.Context) error {
		_, err := s.client.runCommand(ctx, requestTimeout, arguments...)
		return err
	})
}

func (s *session) callAdapter(ctx context.Context, action, command string, thread int) bool {
	return s.recordRequest(ctx, record.Request{Action: action, IsDAP: true, Thread: thread}, func(ctx context.Context) error {
		return s.adapter.CallAdapter(ctx, command, dapclient.Object{"threadId": thread}, nil)
	})
}

// waitForStopEvent records stopped events, and reports whether one of a new epoch arrived within timeout.
func (s *session) waitForStopEvent(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		event, err := s.adapter.WaitForEvent(ctx, "stopped")
		var stopped dapclient.Stopped
		if err != nil || json.Unmarshal(event.Body, &stopped) != nil {
			return false
		}
		s.recorder.AppendEntry(record.Entry{End: event.Time, Build: s.build, Stopped: &stopped})
		if stopped.Epoch > s.snapshot.Epoch {
			return true
		}
	}
}

// stopBuild stops the build at a failure, by a breakpoint storm, by a DAP pause, or else from the command line.
func (s *session) stopBuild(ctx context.Context, fault *trigger) bool {
	method := s.random.IntN(3)
	fault.fireAt(ctx, phaseStopping)
	isStopped := false
	switch {
	case s.adapter != nil && s.options.stopsOnFailure && (s.random.IntN(2) == 0 || s.awaitsFailureInEachCycle):
		isStopped = s.recordRequest(ctx, record.Request{Action: record.ActionBreakpoint, IsDAP: true}, func(ctx context.Context) error {
			return setExceptionFilters(ctx, s.adapter, "failure")
		}) && s.waitForStopEvent(ctx, failureTimeout)
		waitUntil(ctx, hangTimeout, func() bool { return setExceptionFilters(ctx, s.adapter) == nil })
	case s.adapter != nil && s.options.hitsNativeCode && s.random.IntN(2) == 0:
		isStopped = s.recordRequest(ctx, record.Request{Action: record.ActionBreakpoint, IsDAP: true}, func(ctx context.Context) error {
			return setFunctionBreakpoints(ctx, s.adapter, dap.FunctionBreakpoint{Name: nativeFunction})
		}) && s.waitForStopEvent(ctx, failureTimeout)
		waitUntil(ctx, hangTimeout, func() bool { return setFunctionBreakpoints(ctx, s.adapter) == nil })
	case s.adapter != nil && method == 0:
		breakpoint := dap.SourceBreakpoint{Line: s.breakpointLine}
		isStopped = s.recordRequest(ctx, record.Request{Action: record.ActionBreakpoint, IsDAP: true}, func(ctx context.Context) error {
			return s.adapter.SetBreakpoints(ctx, s.programPath, breakpoint)
		}) && s.waitForStopEvent(ctx, time.Second)
		waitUntil(ctx, hangTimeout, func() bool { return s.adapter.SetBreakpoints(ctx, s.programPath) == nil })
	case s.adapter != nil && method == 1:
		isStopped = s.callAdapter(ctx, record.ActionPause, "pause", 1) && s.waitForStopEvent(ctx, 2*holdTimeout)
	}
	return isStopped || s.runAction(ctx, record.ActionPause, 0)
}

// holdStop inspects the stop for at least minimum, and for up to holdTimeout while a thread is unconfirmed.
func (s *session) holdStop(ctx context.Context, minimum time.Duration) {
	start := time.Now()
	for sleepFor(ctx, min(minimum+50*time.Millisecond, 500*time.Millisecond)) {
		if s.hasUnconfirmedThread() {
			s.runAction(ctx, record.ActionRefresh, 0)
		}
		elapsed := time.Since(start)
		if !s.inspectBuild(ctx) || elapsed >= holdTimeout || elapsed >= minimum && !s.hasUnconfirmedThread() {
			return
		}
		minimum = max(minimum, 300*time.Millisecond)
	}
}

func (s *session) hasUnconfirmedThread() bool {
	return slices.ContainsFunc(s.snapshot.Threads, func(thread dapclient.Thread) bool { return thread.State == "unconfirmed" })
}

func (s *session) listThreads(matches func(dapclient.Thread) bool) []dapclient.Thread {
	return slices.DeleteFunc(slices.Clone(s.snapshot.Threads), func(thread dapclient.Thread) bool { return !matches(thread) })
}

// stepThread steps a peer or an edge a few times. It prefers one on the faulted member.
func (s *session) stepThread(ctx context.Context, fault *trigger) {
	peers := s.listThreads(func(thread dapclient.Thread) bool {
		isSteppable := workload.IsPeer(thread.Name)
		if s.params.IsNinja() {
			isSteppable = thread.Name != "main"
		}
		return thread.State == "stopped" && isSteppable && len(thread.Frames) > 0
	})
	if hit := s.listThreads(func(thread dapclient.Thread) bool { return thread.Hit && thread.Activity == "command" }); s.options.hitsNativeCode && len(hit) > 0 {
		peers = hit
	}
	if len(peers) == 0 {
		return
	}
	peer := drawElement(s.random, peers)
	for _, candidate := range peers {
		if fault != nil && candidate.Node == fault.memberName && s.random.IntN(4) > 0 {
			peer = candidate
		}
	}
	for remaining := 1 + s.random.IntN(3); remaining > 0; remaining-- {
		if remaining == 1 {
			fault.fireAt(ctx, phaseStep)
		}
		command := drawElement(s.random, []string{"next", "stepIn", "stepOut"})
		if len(peer.Frames) < 3 && command == "stepOut" {
			command = "next"
		}
		if !s.callAdapter(ctx, record.ActionStep, command, peer.ID) || !s.waitForStopEvent(ctx, 3*time.Second) {
			s.runAction(ctx, record.ActionPause, 0)
		}
		s.inspectBuild(ctx)
		peer.Frames = nil // Only the first step may leave a function, so that steps stay short.
	}
	s.holdStop(ctx, 0)
}

func (s *session) restartThread(ctx context.Context) {
	if threads := s.listThreads(func(thread dapclient.Thread) bool { return workload.IsRestartable(thread.Name) }); len(threads) > 0 {
		s.runAction(ctx, record.ActionRestart, drawElement(s.random, threads).ID)
	}
}

// restartFailedThreads restarts the threads that are stopped at their failure.
func (s *session) restartFailedThreads(ctx context.Context) {
	for _, thread := range s.listThreads(func(thread dapclient.Thread) bool { return thread.Activity == "failed" }) {
		s.hasRestartedFailure = s.runAction(ctx, record.ActionRestart, thread.ID) || s.hasRestartedFailure
	}
}

// resumeBuild returns once the build is known to run.
func (s *session) resumeBuild(ctx context.Context, fault *trigger) {
	fault.fireAt(ctx, phaseResume)
	if s.adapter != nil && s.random.IntN(3) > 0 {
		s.callAdapter(ctx, record.ActionResume, "continue", 1)
	} else {
		s.runAction(ctx, record.ActionResume, 0)
	}
	if !waitUntil(ctx, hangTimeout, func() bool {
		err := s.readSnapshot(ctx)
		if err == nil {
			s.runAction(ctx, record.ActionResume, 0)
		}
		return err != nil && (strings.Contains(err.Error(), "not stopped") || strings.Contains(err.Error(), "has ended"))
	}) {
		_ = s.recordTimeout(ctx, s.build, fmt.Sprintf("epoch %d is resumed", s.snapshot.Epoch))
	}
}
