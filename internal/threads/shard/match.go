package shard

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/threads/tieredlog"
)

// A new attempt must have the effects that other threads have seen, so it gets the inputs that led to them.
//
// An ordered step is a send, spawn, cancel, wait_any_thread or received message. Those form one sequence from the
// checkpoint, which the attempt repeats in order. An input step is a time, a node, a receive that timed out, the metadata
// of a command, or a math result, whose last bits depend on the processor. It belongs to the call with the same site and
// the same occurrence of that site since the last ordered step, so an added or omitted call shifts none at another site.
// The site of a math call is its function and arguments.

// Verdict is the relation of a call to the earlier attempts of its thread.
type Verdict uint8

const (
	// Fresh means that no earlier attempt has made the call, which runs normally.
	Fresh Verdict = iota
	// Repeat means that the call gets the earlier outcome, and has no effect. A command runs, and gets the earlier metadata.
	Repeat
	// Diverged means that the call contradicts what other threads have seen.
	Diverged
)

// Call is a call of a builtin. Its zero value is the end of the thread.
type Call struct {
	Request *pb.Request
	// Site is a hash of the call stack, if NeedsSite is true for Request.
	Site uint64
	// TextHash is HashLine for a print.
	TextHash uint64
	// WaitSet has the arguments of a wait_any_thread.
	WaitSet *WaitSet
}

// Match is the result of MatchCall.
type Match struct {
	Verdict Verdict
	// Redo has the step that the call repeats or should have repeated. It is nil for Fresh.
	Redo *pb.RedoRecord
	// MustTimeOut is set for a fresh receive with a timeout, if a step is yet to be repeated and the thread has no message.
	MustTimeOut bool
}

// NeedsSite reports whether the site is part of the identity of request.
func NeedsSite(request *pb.Request) bool {
	switch kind := request.GetKind().(type) {
	case *pb.Request_GetTime, *pb.Request_GetNode, *pb.Request_Command, *pb.Request_Print:
		return true
	case *pb.Request_Receive:
		return kind.Receive.TimeoutNs >= 0
	}
	return false
}

func isOrderedStep(step *pb.HistoryStep) bool {
	return step.Request != nil || step.Message != nil || step.Operation == pb.Operation_OPERATION_WAIT_ANY_THREAD && step.Outcome.GetError() == ""
}

// getStepSite returns 0 unless step is an input step or a print.
func getStepSite(step *pb.HistoryStep) uint64 {
	return cmp.Or(step.Site, step.Outcome.GetMathCallHash())
}

func isInputStep(step *pb.HistoryStep) bool {
	return getStepSite(step) != 0 && step.Operation != pb.Operation_OPERATION_PRINT
}

// isOrderedCall reports whether request may not overtake an ordered step. request is nil for the end of the thread.
func isOrderedCall(request *pb.Request) bool {
	switch request.GetKind().(type) {
	case nil, *pb.Request_Send, *pb.Request_Spawn, *pb.Request_Cancel, *pb.Request_WaitAny, *pb.Request_Receive, *pb.Request_SaveCheckpoint, *pb.Request_ContinueAs:
		return true
	}
	return false
}

// inputEntry locates an input step among the redo steps. It takes about as much memory as that step takes in a history.
type inputEntry struct {
	key, offset uint64
	// usedCount, in the first entry of a key, is the number of calls with that key that the history has.
	usedCount int
}

// inputIndex is sorted by key and offset.
type inputIndex []inputEntry

// findEntries returns the entries of key, in order of occurrence.
func (index inputIndex) findEntries(key uint64) []inputEntry {
	index = index[sort.Search(len(index), func(position int) bool { return index[position].key >= key }):]
	return index[:sort.Search(len(index), func(position int) bool { return index[position].key > key })]
}

// Matcher matches the calls of one attempt. Its fields only cache what the thread's image determines, so
// a recovered or moved thread gets the same answers from a new one.
type Matcher struct {
	thread *pb.ThreadImage
	store  tieredlog.Store
	reader *tieredlog.Reader
	// next is the first ordered step from Redo.offset on, and inputs has the input steps before it.
	next   *pb.RedoRecord
	inputs inputIndex
	// historyOffset is the end of the steps of the history that inputs has counted.
	historyOffset uint64
	// hasRepeatedAllMessages is set once the remaining redo steps are known to have no message.
	hasRepeatedAllMessages bool
}

// NewMatcher returns a Matcher that is valid until thread begins another attempt or calls continue_as.
func NewMatcher(thread *pb.ThreadImage, store tieredlog.Store) Matcher {
	return Matcher{thread: thread, store: store, historyOffset: thread.CheckpointOffset}
}

// MatchCall decides whether call, which follows the last step of the history, repeats a call of an earlier attempt. For a print
// it has no Match.Redo, and RecordCall omits the repeated line. Its errors are those of the store.
func (m *Matcher) MatchCall(call Call) (Match, error) {
	request := call.Request
	switch operation := GetOperation(request); {
	case operation == pb.Operation_OPERATION_PRINT:
		if IsLineRepeated(m.thread, call.Site, call.TextHash) {
			return Match{Verdict: Repeat}, nil
		}
		return Match{}, nil
	case m.thread.Redo == nil, !hasPendingEffects(m.thread) && operation != pb.Operation_OPERATION_RECEIVE_MESSAGE:
		return Match{}, nil
	}
	if err := m.findNextOrderedStep(); err != nil {
		return Match{}, err
	}
	if NeedsSite(request) || request.GetMathCallHash() != 0 {
		if match, err := m.matchInput(call); err != nil || match.Verdict == Repeat {
			return match, err
		}
	}
	switch {
	case !isOrderedCall(request):
		return Match{}, nil
	case IsRepetition(request, m.next.Step) && (request.GetWaitAny() == nil || call.WaitSet.HasMember(ids.Thread(m.next.Step.Outcome.Thread.Id))):
		return Match{Verdict: Repeat, Redo: m.next}, nil
	case request.GetReceive() != nil && request.GetReceive().TimeoutNs >= 0:
		// No message may overtake m.next. A timeout would hide that message, and a loop that waits for it would never end.
		if hasMessage, err := m.hasPendingMessage(); err != nil || !hasMessage {
			return Match{MustTimeOut: true}, err
		}
	}
	return Match{Verdict: Diverged, Redo: m.next}, nil
}

// hasPendingMessage reports whether the mailbox or the remaining redo steps have a message.
func (m *Matcher) hasPendingMessage() (bool, error) {
	hasMessage := len(m.thread.Mailbox) > 0
	if hasMessage || m.hasRepeatedAllMessages {
		return hasMessage, nil
	}
	err := VisitSteps(m.thread.Redo.Steps, m.thread.Redo.Offset, m.store, func(step *pb.HistoryStep, _ uint64) error {
		hasMessage = hasMessage || step.Message != nil
		return nil
	})
	m.hasRepeatedAllMessages = err == nil && !hasMessage
	return hasMessage, err
}

// findNextOrderedStep updates next and inputs. The redo steps have such a step, or they would be complete.
func (m *Matcher) findNextOrderedStep() error {
	redo := m.thread.Redo
	if m.next.GetNextOffset() > redo.Offset {
		return nil
	}
	if m.reader == nil {
		m.reader = tieredlog.NewReader(redo.Steps, m.store)
	}
	m.inputs = nil
	for offset := redo.Offset; ; {
		step := &pb.HistoryStep{}
		nextOffset, err := m.reader.ReadEntry(offset, step)
		switch {
		case err != nil:
			return err
		// After the last effect, the steps only hold spilled messages, and no call repeats a wait_any_thread among them.
		case isOrderedStep(step) && (offset < redo.EffectOffset || step.Message != nil):
			m.next = &pb.RedoRecord{Step: step, NextOffset: nextOffset}
			slices.SortFunc(m.inputs, func(a, b inputEntry) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.offset, b.offset)) })
			return m.skipToLastOrderedStep()
		case isInputStep(step) && offset < redo.EffectOffset:
			m.inputs = append(m.inputs, inputEntry{key: getInputKey(step.Operation, getStepSite(step)), offset: offset})
		}
		offset = nextOffset
	}
}

// getInputKey includes operation, because one site can call several builtins through a variable.
func getInputKey(operation pb.Operation, site uint64) uint64 { return site + uint64(operation) }

// skipToLastOrderedStep advances historyOffset to the step from which occurrences count.
func (m *Matcher) skipToLastOrderedStep() error {
	return VisitSteps(m.thread.History, m.historyOffset, m.store, func(step *pb.HistoryStep, offset uint64) error {
		if isOrderedStep(step) {
			m.historyOffset = offset
		}
		return nil
	})
}

func (m *Matcher) matchInput(call Call) (Match, error) {
	err := VisitSteps(m.thread.History, m.historyOffset, m.store, func(step *pb.HistoryStep, _ uint64) error {
		if entries := m.inputs.findEntries(getInputKey(step.Operation, getStepSite(step))); len(entries) > 0 {
			entries[0].usedCount++
		}
		return nil
	})
	m.historyOffset = GetHistorySize(m.thread)
	entries := m.inputs.findEntries(getInputKey(GetOperation(call.Request), cmp.Or(call.Site, call.Request.MathCallHash)))
	if err != nil || len(entries) == 0 || entries[0].usedCount >= len(entries) {
		return Match{}, err
	}
	step := &pb.HistoryStep{}
	_, err = m.reader.ReadEntry(entries[entries[0].usedCount].offset, step)
	return Match{Verdict: Repeat, Redo: &pb.RedoRecord{Step: step, NextOffset: m.thread.Redo.Offset}}, err
}

// IsRepetition reports whether request has the operation of step, and the same effect on other threads.
func IsRepetition(request *pb.Request, step *pb.HistoryStep) bool {
	if GetOperation(request) != step.Operation {
		return false
	}
	switch kind := request.Kind.(type) {
	case *pb.Request_Send:
		earlier := step.Request.GetSend()
		return kind.Send.To.Id == earlier.To.Id && areValuesEqual(kind.Send.Value, earlier.Value)
	case *pb.Request_Spawn:
		spawn, earlier := kind.Spawn, step.Request.GetSpawn()
		return spawn.Entry.Function == earlier.Entry.Function && areValuesEqual(spawn.Entry.Arguments, earlier.Entry.Arguments) &&
			spawn.Name == earlier.Name && spawn.Retries == earlier.Retries && maps.Equal(spawn.Labels, earlier.Labels)
	case *pb.Request_Cancel:
		return kind.Cancel.Id == step.Request.GetCancel().Id
	}
	return true
}

// areValuesEqual ignores where the values' artifacts were produced.
func areValuesEqual(left, right *pb.Value) bool {
	return bytes.Equal(left.GetData(), right.GetData()) &&
		slices.EqualFunc(listDistinctArtifacts(left), listDistinctArtifacts(right), func(left, right *pb.ArtifactRef) bool {
			return bytes.Equal(left.Digest, right.Digest) && left.Executable == right.Executable
		})
}

// listDistinctArtifacts returns the artifacts of encoded that its data refers to.
func listDistinctArtifacts(encoded *pb.Value) []*pb.ArtifactRef {
	for _, index := range encoded.GetVariantIndexes() {
		if index > 0 {
			return encoded.Artifacts[:index]
		}
	}
	return encoded.GetArtifacts()
}
