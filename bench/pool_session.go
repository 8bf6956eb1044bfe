package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/google/go-dap"

	"allstop/internal/base/ids"
	"allstop/internal/base/wakeup"
	"allstop/test/dapclient"
)

const (
	// idleMarker is on a line that never runs. Every session keeps a breakpoint there.
	idleMarker = "# idle breakpoint"
	// cyclesPerAttach is the number of pauses and breakpoints after which a session detaches and attaches again.
	cyclesPerAttach = 10
	// lateConfirmationTimeout is how long a session stays at an incomplete stop, to learn why it was incomplete.
	lateConfirmationTimeout = time.Second
)

// poolSession is an engineer who attaches to one running build, and alternately pauses it and stops it at a breakpoint.
type poolSession struct {
	*poolRun
	build                 string
	client                *dapclient.Client
	lastEpoch             ids.Epoch
	cycleCount, stopCount int
	// holdsPause is set for the sessions of --held-builds.
	holdsPause, hasRecovered bool
}

// runSessions attaches again after each failure, until the duration of the run has passed or ctx ends.
func (s *poolSession) runSessions(ctx context.Context) {
	s.cycleCount = rand.IntN(cyclesPerAttach)
	for s.hasTimeLeft() && ctx.Err() == nil {
		err := s.runSession(ctx)
		if err != nil && ctx.Err() == nil {
			s.figures.recordSessionError(err)
		}
		// An adapter that has no answer from the pool is slow to exit, so the error is recorded first.
		if s.client != nil {
			s.client.Close()
		}
		if err != nil && !s.isRecovering() {
			wakeup.SleepFor(ctx, s.stopInterval)
		}
	}
}

func (s *poolSession) hasTimeLeft() bool { return time.Since(s.startTime) < s.duration }

// runOperation gives operation the timeout of an operation, and records its duration under label, also if it fails.
func (s *poolSession) runOperation(ctx context.Context, label string, operation func(context.Context) error) error {
	operationCtx, cancel := context.WithTimeout(ctx, s.operationTimeout)
	defer cancel()
	start := time.Now()
	err := operation(operationCtx)
	if ctx.Err() == nil {
		s.figures.recordSample(label, time.Since(start))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", strings.TrimSpace(label), err)
	}
	return nil
}

// runSession leaves it to the caller to close s.client.
func (s *poolSession) runSession(ctx context.Context) (err error) {
	s.lastEpoch = 0
	arguments := dapclient.Object{"build": s.build, "workspace": s.env.getProgramPath("")}
	if s.client, err = dapclient.StartClient(s.env.newCommand(ctx, "dap")); err != nil {
		return err
	}
	err = s.runOperation(ctx, attachLabel, func(ctx context.Context) error {
		return s.client.BeginSession(ctx, "attach", arguments, func() error { return s.env.setBreakpoints(ctx, s.client, poolProgram, idleMarker) })
	})
	for err == nil {
		if err = s.letBuildRun(ctx); err != nil || !s.hasTimeLeft() {
			break
		}
		switch s.cycleCount++; {
		case s.isRecovering():
			err = s.pauseUntilComplete(ctx)
		case s.shouldHoldPause():
			err = s.holdPause(ctx)
		case s.cycleCount%2 == 0:
			err = s.pauseBuild(ctx)
		default:
			err = s.stopAtBreakpoints(ctx)
		}
		if err = s.ignoreReplacedStop(ctx, err); s.cycleCount%cyclesPerAttach == 0 && !s.isRecovering() {
			break
		}
	}
	return err
}

// letBuildRun waits for about one stop interval, or until the fault. It resumes from stops that the session has not
// requested: those at a failure, at a late hit, or left by the previous session.
func (s *poolSession) letBuildRun(ctx context.Context) error {
	intervalCtx, cancel := context.WithTimeout(ctx, min(s.stopInterval/2+rand.N(s.stopInterval), s.duration-time.Since(s.startTime)))
	defer cancel()
	if !s.hasRecovered {
		go func() {
			select {
			case <-s.probe.detected:
				cancel()
			case <-intervalCtx.Done():
			}
		}()
	}
	for {
		stopped, err := s.waitForNewStop(intervalCtx)
		if err != nil && errors.Is(err, intervalCtx.Err()) {
			return ctx.Err()
		}
		if err != nil {
			return err
		}
		s.figures.recordUnrequestedStop()
		if err := s.resumeBuild(ctx, stopped); err != nil {
			return err
		}
	}
}

func (s *poolSession) waitForNewStop(ctx context.Context) (dapclient.Stopped, error) {
	for {
		stopped, err := s.client.WaitForStop(ctx)
		if err != nil || stopped.Epoch > s.lastEpoch {
			s.lastEpoch = max(s.lastEpoch, stopped.Epoch)
			return stopped, err
		}
	}
}

func (s *poolSession) requestPause(ctx context.Context) error {
	return s.client.CallAdapter(ctx, "pause", dapclient.Object{"threadId": mainThreadID}, nil)
}

// requestContinue first discards further announcements of the present stop. A failover makes one under a later epoch, which would pass for the next stop.
func (s *poolSession) requestContinue(ctx context.Context, stopped dapclient.Stopped) error {
	for _, event := range s.client.TakeEvents("stopped") {
		if err := json.Unmarshal(event.Body, &stopped); err != nil {
			return err
		}
		s.lastEpoch = max(s.lastEpoch, stopped.Epoch)
	}
	return s.client.ContinueBuild(ctx, stopped.ThreadId)
}

func (s *poolSession) pauseBuild(ctx context.Context) error {
	stopped, err := s.measureStop(ctx, pauseLabel, s.requestPause)
	if err != nil {
		return err
	}
	return s.resumeBuild(ctx, stopped)
}

// stopAtBreakpoints sets a breakpoint in the running build. At its stop it moves the breakpoint to the next line, which is hit at once.
func (s *poolSession) stopAtBreakpoints(ctx context.Context) error {
	stopped, err := s.measureStop(ctx, hitLabel, func(ctx context.Context) error { return s.editBreakpoints(ctx, stormMarker) })
	if err != nil {
		return err
	}
	if err := s.editBreakpoints(ctx, immediateMarker); err != nil {
		return err
	}
	stopped, err = s.measureStop(ctx, continueLabel, func(ctx context.Context) error { return s.requestContinue(ctx, stopped) })
	if err != nil {
		return err
	}
	if err := s.editBreakpoints(ctx); err != nil {
		return err
	}
	return s.resumeBuild(ctx, stopped)
}

func (s *poolSession) editBreakpoints(ctx context.Context, markers ...string) error {
	return s.runOperation(ctx, editLabel, func(ctx context.Context) error {
		return s.env.setBreakpoints(ctx, s.client, poolProgram, append(markers, idleMarker)...)
	})
}

func (s *poolSession) resumeBuild(ctx context.Context, stopped dapclient.Stopped) error {
	s.client.TakeEvents("output", "continued")
	return s.runOperation(ctx, resumeLabel, func(ctx context.Context) error { return s.requestContinue(ctx, stopped) })
}

// requestStop calls request, and returns the stop that it causes with the time from which its latency counts. A stop that does not come is a miss.
func (s *poolSession) requestStop(ctx context.Context, label string, request func(context.Context) error) (stopped dapclient.Stopped, start time.Time, err error) {
	stopCtx, cancel := context.WithTimeout(ctx, s.operationTimeout)
	defer cancel()
	start = time.Now()
	if err = request(stopCtx); err == nil {
		stopped, err = s.waitForNewStop(stopCtx)
	}
	if err != nil {
		if !s.hasBuildEnded(ctx) {
			s.figures.recordMissingStop()
		}
		return stopped, start, fmt.Errorf("%s: %w", strings.TrimSpace(label), err)
	}
	if label == hitLabel && stopped.Timing.FirstHitUnixNs != 0 {
		start = time.Unix(0, stopped.Timing.FirstHitUnixNs)
	}
	s.figures.recordStop(label, stopped, stopped.Time.Sub(start))
	return stopped, start, nil
}

// measureStop requests a stop and lists it.
func (s *poolSession) measureStop(ctx context.Context, label string, request func(context.Context) error) (dapclient.Stopped, error) {
	stopped, start, err := s.requestStop(ctx, label, request)
	if err != nil || !stopped.Complete && s.isRecovering() {
		return stopped, err
	}
	mergedLatency := missedSample
	err = s.runOperation(ctx, listingLabel, func(ctx context.Context) error {
		return s.listStop(ctx, stopped, func() { mergedLatency = rankLatency(time.Since(start), stopped) })
	})
	if s.figures.recordSample(mergedLabel, mergedLatency); label == hitLabel {
		s.figures.recordSample(hitToMergedLabel, mergedLatency)
	}
	s.figures.recordSample(listedLabel, rankLatency(time.Since(start), stopped))
	if err != nil && (strings.Contains(err.Error(), "revision was replaced") || !stopped.Complete && !errors.Is(err, context.DeadlineExceeded)) {
		// The thread of a node that is silent has no stack and no variables.
		err = nil
	}
	if !stopped.Complete && !s.isRecovering() {
		s.printLateConfirmation(ctx)
	}
	return stopped, err
}

// hasBuildEnded is also true once ctx has ended. A request that meets the end of its build fails, which is no fault.
func (s *poolSession) hasBuildEnded(ctx context.Context) bool {
	builds, err := s.env.listBuilds(ctx)
	return ctx.Err() != nil || err == nil && !slices.ContainsFunc(builds, func(build buildStatus) bool { return build.Build == s.build && build.isActive() })
}

// printLateConfirmation prints the notice that tells a slow node from a slow path to it.
func (s *poolSession) printLateConfirmation(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lateConfirmationTimeout)
	defer cancel()
	for {
		event, err := s.client.WaitForEvent(ctx, "output")
		if err != nil {
			return
		}
		var body dap.OutputEventBody
		if json.Unmarshal(event.Body, &body) == nil && strings.Contains(body.Output, "confirmed the stop late") {
			fmt.Printf("%3.0f s: %s: %s", time.Since(s.startTime).Seconds(), s.build, body.Output)
			return
		}
	}
}

// listStop requests what an editor shows: the threads, the stacks of some, the merged stacks of all and, after handleMergedStacks, the variables of one.
func (s *poolSession) listStop(ctx context.Context, stopped dapclient.Stopped, handleMergedStacks func()) error {
	if !stopped.Complete {
		table, err := s.client.EvaluateExpression(ctx, 0, ":threads state=unconfirmed,unreachable,lost")
		if err != nil {
			return err
		}
		s.figures.recordUnconfirmedNodes(parseThreadNodes(table))
	}
	var list dap.ThreadsResponseBody
	if err := s.client.CallAdapter(ctx, "threads", nil, &list); err != nil {
		return err
	}
	s.figures.recordUnconfirmedThreads(list.Threads)
	var requests []dapclient.Pending
	for _, thread := range list.Threads[:min(len(list.Threads), s.stackCount)] {
		requests = append(requests, s.client.SendRequest("stackTrace", dapclient.Object{"threadId": thread.Id}))
	}
	for _, request := range requests {
		if err := request.WaitForResponse(ctx, nil); err != nil {
			return err
		}
	}
	if _, err := s.client.EvaluateExpression(ctx, 0, ":stacks"); err != nil {
		return err
	}
	handleMergedStacks()
	frames, err := s.client.GetStack(ctx, stopped.ThreadId)
	if stopped.HitCount > 0 {
		// At a pause, the selected thread may not have started.
		err = checkStack(frames, err)
	}
	// A thread that is queued, or whose node has fallen silent since the stop, has only a label with its state.
	if err == nil && (len(frames) > 1 || len(frames) == 1 && frames[0].PresentationHint != "label") {
		_, err = s.client.GetScope(ctx, frames[0].Id, "Locals")
	}
	if s.stopCount++; err == nil && isMultiple(s.stopCount, s.snapshotInterval) {
		_, err = getCheckedSnapshot(ctx, s.client, stopped, len(list.Threads))
	}
	return err
}

// parseThreadNodes returns the distinct nodes in the output of :threads. The names of the threads have no spaces.
func parseThreadNodes(table string) (nodes []string) {
	column := -1
	for line := range strings.Lines(table) {
		if fields := strings.Fields(line); column < 0 {
			column = slices.Index(fields, "NODE")
		} else if column < len(fields) && !slices.Contains(nodes, fields[column]) {
			nodes = append(nodes, fields[column])
		}
	}
	return nodes
}
