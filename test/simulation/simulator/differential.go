package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
	"allstop/test/simulation/kernel"
	"allstop/test/simulation/report"
)

// This file debugs one program twice with the same actions, without and with faults. Both sessions must see the same
// hits, stacks, variables, log lines and messages of logpoints.

const (
	differentialPath = "workspace/differential.star"
	// paddingThreadCount is the number of idle threads for each selector in a large build. Large and small builds alternate by seed and schedule.
	paddingThreadCount = 4
)

//go:embed differential.star
var differentialSource string

// comparedSession is one debug session of differential.star.
type comparedSession struct {
	pool    *pool
	session *debugger.Session
	// actions draws the breakpoints and requests, and nothing that depends on faults.
	actions   *rand.Rand
	hasFaults bool
	changed   wakeup.Signal
	// stopCount is the number of stops that the session has been told of.
	stopCount   int
	finalStatus *pb.BuildStatus
	// stops describes each stop before the storm. unordered has the hits of the storm, the log lines and the messages of logpoints.
	stops, unordered []string
}

// compareSessions runs one pair of sessions for each schedule.
func compareSessions(p *pool) {
	requireSuccess(os.MkdirAll(filepath.Dir(differentialPath), 0o755))
	requireSuccess(os.WriteFile(differentialPath, []byte(differentialSource), 0o644))
	kernel.RunProgram = func(_ string, _ []string, waitForThaw func() bool) int {
		for tickCount := 0; tickCount < 3 && waitForThaw(); tickCount++ {
			time.Sleep(commandTickInterval)
		}
		return 0
	}
	for ; counts[report.Schedules] < *scheduleCount; counts[report.Schedules]++ {
		actionSeed := rand.Uint64()
		expected, actual := runComparedSession(p, actionSeed, false), runComparedSession(p, actionSeed, true)
		for index := range max(len(expected), len(actual)) {
			if index >= min(len(expected), len(actual)) || expected[index] != actual[index] {
				reportViolation("P1 faults changed a stop", "record %d is %q, expected %q", index, actual[index:min(index+1, len(actual))], expected[index:min(index+1, len(expected))])
			}
			counts["check: same stop"]++
		}
		compareEdits(p)
	}
}

// runComparedSession returns all that the session has seen.
func runComparedSession(p *pool, actionSeed uint64, hasFaults bool) []string {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	s := &comparedSession{pool: p, actions: rand.New(rand.NewPCG(actionSeed, 0)), hasFaults: hasFaults, changed: wakeup.NewSignal()}
	submission := client.Submission{File: differentialPath, Params: map[string]string{"padding_count": strconv.Itoa((int(*seed%2) + counts[report.Schedules]) % 2 * paddingThreadCount)}}
	s.session = requireValue(debugger.LaunchBuild(ctx, p.client, submission, s.handleEvent, func(string) {}))
	logEvent("BUILD %d, hasFaults = %t", s.session.GetBuild(), hasFaults)
	requireSuccess(s.session.SetBreakpoints(ctx, debugger.Breakpoints{List: s.drawBreakpoints(), StopOnFailure: true}))
	requireSuccess(s.session.StartBuild(ctx))
	for endedCount := 0; s.waitForStop(endedCount); {
		endedCount = s.handleStop()
	}
	slices.Sort(s.unordered)
	return slices.Concat(s.stops, s.unordered, []string{fmt.Sprint(s.finalStatus.State, s.finalStatus.End.GetError())})
}

func (s *comparedSession) drawBreakpoints() (breakpoints []*pb.Breakpoint) {
	for index, line := range strings.Split(differentialSource, "\n") {
		breakpoint := &pb.Breakpoint{Id: uint32(index + 1), File: filepath.Base(differentialPath), Line: uint32(index + 1)}
		switch _, marker, _ := strings.Cut(line, "# @"); {
		case marker == "LOGPOINT":
			breakpoint.LogMessage, breakpoint.HitCondition = fmt.Sprintf("line %d, index {index}", index+1), []string{"", ">= 1"}[s.actions.IntN(2)]
		case marker == "COUNT":
			breakpoint.HitCondition = "% 3"
		case marker == "", marker == "BREAK" && s.actions.IntN(2) == 0:
			continue
		}
		breakpoints = append(breakpoints, requireValue(s.session.ResolveBreakpoint(breakpoint)))
	}
	return breakpoints
}

func (s *comparedSession) handleEvent(event debugger.Event) {
	defer s.changed.NotifyReceiver()
	switch event.Kind {
	case debugger.EventStopped:
		s.stopCount++
		logEvent("EVENT stopped: %s", describeRevision(event.Stop))
	case debugger.EventLogs:
		s.unordered = appendTexts(s.unordered, event.Lines)
	case debugger.EventLogpoint:
		s.unordered = append(s.unordered, event.Text)
	case debugger.EventEnded:
		s.finalStatus = event.Status
	case debugger.EventDisconnected:
		reportViolation("P0 session", "%v", event.Err)
	default:
		logEvent("EVENT %d: %s", event.Kind, event.Text)
	}
}

// waitForStop waits for a stop after the first endedCount. It returns false once the build has ended.
func (s *comparedSession) waitForStop(endedCount int) bool {
	for expired := time.After(hangTimeout); s.finalStatus == nil && s.stopCount <= endedCount; {
		select {
		case <-s.changed:
		case <-expired:
			reportViolation("P0 hang", "no stop within %v after %q", hangTimeout, s.stops[max(len(s.stops)-1, 0):])
		}
	}
	return s.finalStatus == nil
}

// handleStop records the present stop and ends it. It returns the number of stops up to this one.
func (s *comparedSession) handleStop() (endedCount int) {
	first := s.session.GetStop()
	if focus, err := first.GetThread(first.GetSnapshot().FocusThread); err == nil && s.hasFaults && rand.N(3) == 0 {
		// No request precedes this fault, since its answer would wait for the event log.
		s.injectFault(s.pool.findMember(string(focus.Node)), true)
	}
	stop, hits := s.describeCompleteStop()
	if expected, actual := describeHitThreads(first), describeHitThreads(stop); first.GetSnapshot().Complete && !slices.Equal(expected, actual) {
		reportViolation("P1 faults changed a stop", "the hits %q became %q", expected, actual)
	}
	if slices.ContainsFunc(stop.GetSnapshot().Threads, func(thread *pb.SnapshotThread) bool { return thread.Info.Shard >= 32 }) {
		counts["check: stop of over 32 shards"]++
	}
	focus, kind := requireValue(stop.GetThread(stop.GetSnapshot().FocusThread)), pb.StepKind_STEP_KIND_UNSPECIFIED
	// A node that dies between its stop request and its report can leave a stop without a hit.
	if focus.Name == "storm" || len(stop.GetSnapshot().Hits) == 0 {
		s.unordered = append(s.unordered, hits...)
	} else if s.stops = append(s.stops, strings.Join(hits, "; ")); focus.Hit && !slices.ContainsFunc(focus.Frames, isBesideStorm) {
		kind = s.drawAction(focus)
	}
	logEvent("STOP %d: %q, then %v", len(s.stops), hits, kind)
	endedCount = s.stopCount
	faultDelay := kernel.DrawDuration(20 * time.Millisecond)
	hasFault := s.hasFaults && rand.N(4) == 0
	if err := sendRequest("resume or step", func(ctx context.Context) error {
		if kind == pb.StepKind_STEP_KIND_UNSPECIFIED {
			return s.session.ResumeBuild(ctx, stop)
		}
		return s.session.StepThread(ctx, stop, focus.ID, kind)
	}); err != nil {
		reportViolation("P0 refused request", "the stop with %q cannot be ended: %v", hits, err)
	}
	if hasFault {
		time.Sleep(faultDelay)
		// A failure may cancel a step.
		s.injectFault(s.pool.findMember(string(focus.Node)), kind == pb.StepKind_STEP_KIND_UNSPECIFIED)
	}
	return endedCount
}

// isBesideStorm reports whether a step from frame could end while other threads hit, which depends on timing.
func isBesideStorm(frame debugger.Frame) bool { return frame.Function == "run_storm" }

// drawAction returns the kind of a step, or none for a resume, which a restart of thread may precede.
func (s *comparedSession) drawAction(thread *debugger.Thread) pb.StepKind {
	kinds := []pb.StepKind{pb.StepKind_STEP_KIND_IN, pb.StepKind_STEP_KIND_IN, pb.StepKind_STEP_KIND_OVER, pb.StepKind_STEP_KIND_OUT, 0, 0}
	if kind := kinds[s.actions.IntN(len(kinds))]; kind != 0 && len(thread.Frames) > 0 && thread.Frames[0].Function != "main" {
		return kind
	}
	if thread.Name != "main" && thread.Attempt == 1 && s.actions.IntN(6) == 0 {
		retryUntilSuccess("the restart", func(ctx context.Context) error { return s.session.RestartThread(ctx, thread.ID) })
	}
	return pb.StepKind_STEP_KIND_UNSPECIFIED
}

// injectFault hands the shards of node over, or if mayFail, kills it or the coordinator. It returns once the pool has recovered.
func (s *comparedSession) injectFault(node *member, mayFail bool) {
	kind := drawElement([]faultKind{drain, drain, completeDeparture})
	if mayFail && rand.N(3) > 0 {
		kind = findFailure("kill")
	}
	if mayFail && kind.name == "kill" && rand.N(3) == 0 {
		retryUntilSuccess("the request for the status", func(ctx context.Context) error {
			status, err := s.pool.client.GetBuild(ctx, s.session.GetBuild())
			node = s.pool.findMember(status.GetCoordinator())
			return err
		})
		counts["failovers"]++
	}
	if node != nil { // Otherwise the build has ended.
		s.injectFaultOfKind(kind, node)
	}
}

func (s *comparedSession) injectFaultOfKind(kind faultKind, node *member) {
	s.pool.injectFault(kind, node, kernel.DrawDuration(time.Second))
	s.pool.waitForMembers()
	if time.Sleep(logRepairDuration); node.isController {
		time.Sleep(failureDetectionTimeout)
	}
}

// describeCompleteStop refreshes the stop until it is complete, and describes each hit with the variables of its thread.
func (s *comparedSession) describeCompleteStop() (stop *debugger.Stop, hits []string) {
	retryUntilSuccess("the inspection of a complete stop", func(ctx context.Context) (err error) {
		if stop, err = s.session.RefreshStop(ctx); err != nil {
			return err
		}
		if present := s.session.GetStop(); !stop.GetSnapshot().Complete || present == nil || present.GetSnapshot().Epoch != stop.GetSnapshot().Epoch {
			return errors.New(describeRevision(stop))
		}
		hits = describeHitThreads(stop)
		for index, thread := range slices.DeleteFunc(slices.Clone(stop.ListThreads(debugger.Filter{})), func(thread *debugger.Thread) bool { return !thread.Hit }) {
			for frame := range thread.Frames {
				locals, err := stop.InspectValue(ctx, debugger.Selector{Scope: debugger.ScopeLocals, Thread: thread.ID, Frame: uint32(frame)}, 0, debugger.PageSize)
				if err != nil {
					return err
				}
				for _, variable := range locals.Children {
					if variable.Type == "int" {
						hits[index] += fmt.Sprintf(" %s=%s", variable.Name, variable.Value)
					}
				}
			}
		}
		return nil
	})
	return stop, hits
}

func describeHitThreads(stop *debugger.Stop) (descriptions []string) {
	for _, thread := range stop.ListThreads(debugger.Filter{}) {
		if hit := stop.GetHit(thread.ID); thread.Hit {
			descriptions = append(descriptions, fmt.Sprint(thread.Name, " ", thread.Attempt, hit.Reason, thread.Activity, thread.Frames))
		}
	}
	for _, hit := range stop.GetSnapshot().Hits {
		if hit.Reason == pb.HitReason_HIT_REASON_STEP_ENDED {
			descriptions = append(descriptions, hit.Reason.String())
		}
	}
	return descriptions
}
