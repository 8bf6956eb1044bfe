package main

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

// This file checks hits, hit counts, logpoints and steps against the passes that the threads have really made.

const (
	// hitInterval is the number of passes of count_pass for each hit.
	hitInterval         = 5
	countedBreakpointID = 2
)

// passBreakpoints are set on both functions that record_pass of the workload calls.
var passBreakpoints = []*pb.Breakpoint{
	{Id: countedBreakpointID, Function: "count_pass", HitCondition: "%" + strconv.Itoa(hitInterval)},
	{Id: countedBreakpointID + 1, Function: "log_pass", LogMessage: "{key}"},
}

// hitObservations is what the session of a build has seen of its breakpoints and steps.
type hitObservations struct {
	// permanentBreakpoints is empty, or has the resolved passBreakpoints from before the start of main.
	permanentBreakpoints []*pb.Breakpoint
	// passKeys holds the argument of each call of record_pass, and logpointKeys each message of the logpoint.
	passKeys     map[string]bool
	logpointKeys []string
	// keysByHit maps each shown hit to the key of its pass, or for breakpoint(), to the name of its thread.
	keysByHit map[shownHit]string
	// countedKeys holds the keys of the hits of countedBreakpointID, and consumedKeys those of all hits in stops that the session has ended.
	countedKeys, consumedKeys map[string]bool
	// runCounts holds, for each key, the number of runs that its thread had at the hit. inspectHits removes the keys that must survive a failure.
	runCounts map[string]int
	// steppedKeys holds the keys that steps have consumed since the last resume. A failover may undo a step.
	steppedKeys []string
	// stepThread and stepKind describe the session's last step, and stepOutcomeEpoch is the last epoch that completed or cancelled a step.
	stepThread       uint32
	stepKind         pb.StepKind
	stepOutcomeEpoch ids.Epoch
	// openKeys holds the keys of the hits that the session has received since it last ended a stop. A failover may have replaced their stop.
	openKeys []string
	// isStepLost is set once a notice has said that a failover cancelled the last step.
	isStepLost bool
}

type shownHit struct {
	thread uint32
	id     uint64
}

func newHitObservations() hitObservations {
	return hitObservations{passKeys: map[string]bool{}, keysByHit: map[shownHit]string{}, countedKeys: map[string]bool{}, consumedKeys: map[string]bool{}, runCounts: map[string]int{}}
}

// recordHits requires that stop repeats no hit of a stop that the session has ended.
func (b *build) recordHits(stop *debugger.Stop) {
	h, snapshot := &b.hits, stop.GetSnapshot()
	// A step into spawn_thread ends in the child.
	completesStep := func(hit *pb.Hit) bool {
		return hit.StepId != 0 && (hit.Thread == h.stepThread || h.stepKind == pb.StepKind_STEP_KIND_IN)
	}
	if snapshot.StepCancelled || slices.ContainsFunc(snapshot.Hits, completesStep) {
		h.stepOutcomeEpoch = snapshot.Epoch
	}
	for _, thread := range stop.ListThreads(debugger.Filter{}) {
		hit, truth := stop.GetHit(thread.ID), b.getThread(thread.Name)
		identity := shownHit{thread.ID, hit.GetId()}
		isKnown := h.keysByHit[identity] != ""
		switch {
		case isKnown:
		case hit.GetReason() == pb.HitReason_HIT_REASON_BUILTIN:
			truth.isHitShown, h.keysByHit[identity] = true, thread.Name
		case hit != nil && b.isObserved && slices.ContainsFunc(b.session.ListHitBreakpoints(stop, hit), func(cause *pb.Breakpoint) bool { return cause.Id == countedBreakpointID }):
			// A repeated hit can precede the replay on its node.
			key := cmp.Or(h.keysByHit[shownHit{thread.ID, hit.FirstId}], truth.leadingRun.lastPassKey)
			if hit.FirstId == 0 {
				key = truth.findLastRun(func(run *threadRun) bool { return run.process.Host.Name == string(thread.Node) }).lastPassKey
			}
			h.keysByHit[identity], h.countedKeys[key] = key, true
		}
		key := h.keysByHit[identity]
		runCount, mayBeLost := h.runCounts[key]
		if key != "" && !isKnown && (!h.consumedKeys[key] || mayBeLost && len(truth.runs) > runCount) {
			h.runCounts[key], h.consumedKeys[key] = len(truth.runs), false
		}
		if key != "" && h.consumedKeys[key] {
			reportViolation("P1 repeated hit", "epoch %d shows the hit at %s, which an earlier stop has shown", snapshot.Epoch, key)
		}
	}
}

// inspectHits evaluates an expression in each thread that has hit. A stop does not wait for the backup of a hit, but that answer does.
func (b *build) inspectHits(ctx context.Context) error {
	stop := b.stop.revision
	for _, hit := range stop.GetSnapshot().Hits {
		if key := b.hits.keysByHit[shownHit{hit.Thread, hit.Id}]; key != "" {
			if _, err := stop.InspectValue(ctx, debugger.Selector{Scope: debugger.ScopeExpression, Thread: hit.Thread, Expression: "1"}, 0, 0); err != nil {
				return err
			}
			delete(b.hits.runCounts, key)
		}
	}
	return nil
}

func (h *hitObservations) recordNotice(text string) {
	if strings.HasPrefix(text, "Reconnected") {
		for _, key := range h.steppedKeys {
			delete(h.consumedKeys, key)
		}
	}
	h.isStepLost = h.isStepLost || strings.Contains(text, "has cancelled the step")
}

func (h *hitObservations) listKeys(stop *debugger.Stop) (keys []string) {
	for _, hit := range stop.GetSnapshot().Hits {
		keys = append(keys, h.keysByHit[shownHit{hit.Thread, hit.Id}])
	}
	return keys
}

// endStop sends a resume or a step, and notes that its success has consumed the hits of stop, and of those that it has replaced.
func (b *build) endStop(stop *debugger.Stop, isStep bool, send func() error) error {
	b.releaseStop()
	h, openKeys := &b.hits, b.hits.openKeys
	h.openKeys = nil
	err := send()
	if err != nil {
		h.openKeys = append(openKeys, h.openKeys...)
	} else {
		for _, key := range append(openKeys, h.listKeys(stop)...) {
			h.consumedKeys[key], h.steppedKeys = true, append(h.steppedKeys, key)
		}
		if !isStep {
			h.steppedKeys = nil
		}
	}
	return err
}

// checkStepOutcome is called in the first stop after a confirmed step from epoch.
func (b *build) checkStepOutcome(name string, epoch ids.Epoch) {
	if counts["check: outcome of a step"]++; b.hits.stepOutcomeEpoch <= epoch && !b.hits.isStepLost {
		reportViolation("P1 step without an outcome", "the stop after epoch %d has neither completed nor cancelled the step of %s", epoch, name)
	}
}

// checkPasses requires of an ended build that each pass has been counted and logged once, and that each breakpoint() has been shown.
func (b *build) checkPasses() {
	if !b.isObserved {
		return
	}
	for name, thread := range b.threads {
		if thread.hasTrapped && !thread.isHitShown {
			reportViolation("P1 missed breakpoint", "%s passed breakpoint(), and no stop showed its hit", name)
		}
	}
	h := &b.hits
	if len(h.permanentBreakpoints) == 0 {
		return
	}
	expected := slices.Sorted(maps.Keys(h.passKeys))
	if slices.Sort(h.logpointKeys); !slices.Equal(h.logpointKeys, expected) {
		reportViolation("P1 wrong logpoint messages", "the session has received %q, expected %q", h.logpointKeys, expected)
	}
	if len(h.countedKeys) != len(expected)/hitInterval {
		reportViolation("P1 wrong hit count", "%d passes gave hits at %q, expected one in %d", len(expected), slices.Sorted(maps.Keys(h.countedKeys)), hitInterval)
	}
	counts["check: counted and logged pass"] += len(expected)
}
