package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
	"allstop/internal/store/artifact"
	"allstop/internal/threads/shard"
	"allstop/internal/threads/tieredlog"
)

// A thread that has moved, restarted or been recovered is at the position in its event log. A replay only rebuilds
// its interpreter there, and has no effects. So a stop shows the logged stack, and does not wait for the replay.

// replay is the progress of one run of the interpreter through its thread's history.
type replay struct {
	// The steps from offset to end are still to be replayed.
	offset, end uint64
	// reader is nil once it is not needed.
	reader *tieredlog.Reader
	// passedSiteCount keeps breakpoints off up to that site, or until the next new call. A step has begun there on another node.
	passedSiteCount uint64
}

// beginAttemptState sets the state of a thread that has no interpreter for its present attempt.
func (t *thread) beginAttemptState() {
	if t.image.Position == nil || t.getStartError() != "" {
		t.setState(stateQueued)
		return
	}
	t.setState(stateCatchingUp)
	t.build.replays.setAwaited(t, mayCompleteStatement(t.image))
}

// beginReplay prepares the thread's new interpreter.
func (t *threadRun) beginReplay() {
	t.replay = replay{end: shard.GetHistorySize(t.image)}
	if t.storedState != stateCatchingUp {
		t.setState(stateLive)
		return
	}
	if t.replay.end > 0 {
		t.replay.reader = tieredlog.NewReader(t.image.History, threadStore{t.thread})
	}
	t.interpreter.ReplayTo(t.image.Position, t.handleReplayEnd)
	t.interpreter.RestorePasses(slices.Clone(t.image.Passes))
	t.build.replays.addInterpreter(t.thread)
}

// handleReplayEnd holds the thread at its logged position until the gate admits it. If no report has shown a
// position of KIND_RESULT, the thread completes that statement instead, and then stops as any other does.
func (t *threadRun) handleReplayEnd() {
	t.build.Lock()
	defer t.build.Unlock()
	if t.storedState != stateCatchingUp {
		return
	}
	t.frames = t.frames[:0]
	if !t.catchUp.isAwaited {
		t.setState(stateCaughtUp)
	} else if t.setState(stateLive); t.interpreter.ContinueToSite() {
		return
	}
	_ = t.passGate(pb.Activity_ACTIVITY_CODE)
}

// leavePosition follows the passing of the gate by a thread that bypasses it no longer.
func (t *thread) leavePosition() {
	switch t.storedState {
	case stateCaughtUp:
		t.setState(stateLive)
		t.completeStepOrigin()
	case stateCatchingUp:
		t.setState(stateQueued)
	default:
	}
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
		// The thread has had this content, so it must not see a loss, which check = False would let it handle.
		if outcome, err = t.readArtifact(ref); errors.Is(err, artifact.ErrLost) {
			err = errors.New("cannot replay a call of read_artifact that had succeeded: " + err.Error())
		}
	}
	if r.offset = nextOffset; r.offset == r.end {
		r.reader = nil
		if t.storedState == stateCatchingUp && t.image.Position.Kind == pb.ExecutionPoint_KIND_RESULT {
			t.interpreter.PinFrames()
		}
	}
	return outcome, err
}

// redoCall answers request as in an earlier attempt, or fails it if it has diverged.
func (t *threadRun) redoCall(request *pb.Request, match shard.Match) (*pb.Outcome, error) {
	if err := t.passGate(pb.Activity_ACTIVITY_CODE); err != nil {
		return nil, err
	}
	if match.Verdict == shard.Repeat {
		if err := t.prepareMessage(match.Redo.Step.Message.GetValue()); err != nil {
			return nil, err
		}
		match.Redo.Position = t.interpreter.GetResultPoint()
		return t.host.applyEffects(t.host.shard.RecordRedo(t.id, match.Redo)), nil
	}
	operation := shard.GetOperation(request)
	divergence := t.describeDivergence(match.Redo.Step, t.describeCall(operation, request))
	return t.recordCall(&pb.CallRecord{Operation: operation, Outcome: &pb.Outcome{Error: divergence}}), nil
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
