package node

import (
	"fmt"
	"math"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
	"allstop/internal/threads/shard"
	"allstop/internal/threads/tieredlog"
)

// replay is the position of an interpreter in its thread's history.
type replay struct {
	// The steps from offset to end are still to be replayed.
	offset, end uint64
	// reader is nil once it is not needed.
	reader *tieredlog.Reader
	// passedSiteCount keeps breakpoints off up to that site, or until the next new call. The thread has passed them after its last step.
	passedSiteCount uint64
}

func (t *threadRun) beginReplay() {
	t.replay = replay{end: shard.GetHistorySize(t.image), passedSiteCount: shard.GetPassedSiteCount(t.image)}
	if hit := t.image.UnconsumedHit; hit != nil {
		t.interpreter.RepeatTrap(t.image.TrapSiteCount, interpreter.Trap{Reason: hit.Reason, BreakpointIDs: hit.BreakpointIds, Text: hit.Text})
	}
	if t.image.PassedBreakpoints {
		t.replay.passedSiteCount = math.MaxUint64
	}
	if t.replay.end > 0 {
		t.replay.reader = tieredlog.NewReader(t.image.History, threadStore{t.thread})
	}
	switch {
	case t.storedState == stateCatchingUp:
		t.interpreter.IgnoreStopRequests(math.MaxUint64)
	case t.image.PassedBreakpoints:
		t.setState(stateArriving)
	default:
		t.setState(stateReplaying)
	}
	t.advanceReplay()
}

// advanceReplay makes the transitions that depend on the progress of the interpreter.
func (t *threadRun) advanceReplay() {
	if t.storedState == stateArriving && t.interpreter.GetStepCount() > maxAwaitedReplayStepCount {
		t.setState(stateArrivingSlowly)
	}
	if t.replay.offset < t.replay.end {
		return
	}
	if t.storedState == stateReplaying {
		t.setState(stateLive)
	}
	if t.storedState != stateCatchingUp {
		return
	}
	if siteCount := shard.GetReachedSiteCount(t.image); t.interpreter.GetSiteCount() < siteCount {
		t.interpreter.IgnoreStopRequests(siteCount)
	} else if t.image.UnconsumedHit == nil {
		t.endReplay()
	}
}

// endReplay makes the thread stop at its next statement if the gate is closed.
func (t *threadRun) endReplay() {
	if t.setState(stateLive); t.replay.offset < t.replay.end {
		// The replay has failed, so the stack is from the past.
		t.setState(stateReplaying)
	}
	t.interpreter.IgnoreStopRequests(0)
}

func (t *threadRun) IsReplaying() bool {
	return t.replay.offset < t.replay.end || t.replay.passedSiteCount != 0 && t.interpreter.GetSiteCount() <= t.replay.passedSiteCount
}

// replayCall answers request from the next step of the history.
func (t *threadRun) replayCall(request *pb.Request) (*pb.Outcome, error) {
	r, step := &t.replay, &pb.HistoryStep{}
	nextOffset, err := r.reader.ReadEntry(r.offset, step)
	if err != nil {
		return nil, t.checkStoreError(err)
	}
	if operation := shard.GetOperation(request); operation != step.Operation {
		return nil, fmt.Errorf("replay diverged: the thread called %s where its history has %s", getBuiltinName(operation), getBuiltinName(step.Operation))
	}
	outcome := shard.GetOutcome(step)
	if ref := request.GetReadArtifact(); ref.GetSize() > maxInlineSize && outcome.Error == "" {
		outcome, err = t.readArtifact(ref)
	}
	if r.offset = nextOffset; r.offset == r.end {
		r.reader = nil
		t.advanceReplay()
	}
	return outcome, err
}

// redoCall answers request as in an earlier attempt, or fails it if it has diverged.
func (t *threadRun) redoCall(request *pb.Request, match shard.Match) (*pb.Outcome, error) {
	if err := t.passGate(pb.Activity_ACTIVITY_CODE); err != nil {
		return nil, err
	}
	if match.Verdict == shard.Repeat {
		return t.host.applyEffects(t.host.shard.RecordRedo(t.id, match.Redo)), nil
	}
	operation := shard.GetOperation(request)
	divergence := t.describeDivergence(match.Redo.Step, t.describeCall(operation, request))
	return t.host.applyEffects(t.host.shard.RecordCall(t.id, &pb.CallRecord{Operation: operation, Outcome: &pb.Outcome{Error: divergence}})), nil
}

// describeDivergence explains that a restarted thread did actual where an earlier attempt did expected.
func (t *threadRun) describeDivergence(expected *pb.HistoryStep, actual string) string {
	return fmt.Sprintf("the restarted thread diverged from its earlier attempt, whose effects other threads have seen\n  earlier: %s\n  now:     %s",
		t.describeCall(expected.Operation, expected.Request), actual)
}

// describeCall formats a call. request may be nil.
func (t *threadRun) describeCall(operation pb.Operation, request *pb.Request) string {
	functions := t.build.source.Functions
	format := func(value *pb.Value) string {
		if value == nil {
			return "()"
		}
		text, err := interpreter.FormatValue(value, functions)
		if err != nil {
			return err.Error()
		}
		return fmt.Sprintf("%.1000s", text)
	}
	arguments := ""
	switch kind := request.GetKind().(type) {
	case *pb.Request_Send:
		arguments = fmt.Sprintf("thread %d, %s", kind.Send.To.Id, format(kind.Send.Value))
	case *pb.Request_Spawn:
		spawn := kind.Spawn
		arguments = fmt.Sprintf("%s, *%s, name = %q, labels = %s, retries = %d",
			functions[spawn.Entry.Function].Name, format(spawn.Entry.Arguments), spawn.Name, shard.FormatLabels(spawn.Labels), spawn.Retries)
	case *pb.Request_Cancel:
		arguments = fmt.Sprintf("thread %d", kind.Cancel.Id)
	}
	return fmt.Sprintf("%s(%s)", getBuiltinName(operation), arguments)
}

func getBuiltinName(operation pb.Operation) string {
	return strings.ToLower(strings.TrimPrefix(operation.String(), "OPERATION_"))
}
