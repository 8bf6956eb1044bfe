package shard

import (
	"bytes"
	"maps"
	"slices"

	"allstop/internal/pb"
)

// rewindThread truncates the history of thread, so that it runs that part again. Other threads
// have seen its effects, so the inputs up to the last effect, and the effects, become redo steps.
// Later messages return to the mailbox. Commands and artifact operations simply run again.
func rewindThread(thread *pb.ThreadImage, rewind *pb.RewindRecord) {
	var steps []*pb.HistoryStep
	for step := range iterateSteps(thread.History[rewind.Offset:]) {
		switch {
		case step.Outcome.GetError() != "":
		case step.Operation == pb.Operation_OPERATION_PRINT:
			thread.Printed = append(thread.Printed, step.TextHash)
		case isRequiredInRedo(step.Operation) || isOptionalInRedo(step.Operation):
			steps = append(steps, step)
		}
	}
	steps = append(steps, thread.Redo...)
	redoCount := len(steps)
	for redoCount > 0 && steps[redoCount-1].Request == nil {
		redoCount--
	}
	var returned []*pb.ThreadMessage
	for _, step := range steps[redoCount:] {
		if step.Message != nil {
			step.Message.Credited = true
			returned = append(returned, step.Message)
		}
	}
	thread.Redo = slices.Clip(steps[:redoCount])
	thread.Mailbox = append(returned, thread.Mailbox...)
	thread.History = thread.History[:rewind.Offset]
	thread.EffectOffset = min(thread.EffectOffset, rewind.Offset)
	thread.Trapped = false
	if rewind.NewAttempt {
		thread.Attempt++
	}
	if rewind.UsesRetry {
		thread.RetriesLeft--
	}
}

// isRequiredInRedo reports whether a restarted thread must repeat such calls in their original order.
func isRequiredInRedo(operation pb.Operation) bool {
	switch operation {
	case pb.Operation_OPERATION_SPAWN_THREAD, pb.Operation_OPERATION_CANCEL_THREAD, pb.Operation_OPERATION_SEND_MESSAGE,
		pb.Operation_OPERATION_RECEIVE_MESSAGE, pb.Operation_OPERATION_WAIT_ANY_THREAD:
		return true
	}
	return false
}

// isOptionalInRedo reports whether such calls replay if a restarted thread makes them in their original order.
func isOptionalInRedo(operation pb.Operation) bool {
	return operation == pb.Operation_OPERATION_GET_TIME_MS || operation == pb.Operation_OPERATION_GET_NODE
}

// findRedoStep returns the index of the first redo step that has operation or is required.
// The last redo step is always a required one.
func findRedoStep(thread *pb.ThreadImage, operation pb.Operation) int {
	return slices.IndexFunc(thread.Redo, func(step *pb.HistoryStep) bool {
		return step.Operation == operation || isRequiredInRedo(step.Operation)
	})
}

// GetNextRedoStep returns the next step that thread must repeat before it may end, or nil.
func GetNextRedoStep(thread *pb.ThreadImage) *pb.HistoryStep {
	if len(thread.Redo) == 0 {
		return nil
	}
	return thread.Redo[findRedoStep(thread, pb.Operation_OPERATION_UNSPECIFIED)]
}

// MatchRedo compares request with what earlier attempts of thread did. It returns nil if the call
// is to run normally. Otherwise it returns the expected step, and whether request repeats it.
func MatchRedo(thread *pb.ThreadImage, request *pb.Request) (expected *pb.HistoryStep, matches bool) {
	if len(thread.Redo) == 0 {
		return nil, false
	}
	operation := GetOperation(request)
	expected = thread.Redo[findRedoStep(thread, operation)]
	isCheckpoint := operation == pb.Operation_OPERATION_SAVE_CHECKPOINT || operation == pb.Operation_OPERATION_CONTINUE_AS
	switch {
	case expected.Operation == operation:
		return expected, isRepetition(request, expected)
	case isRequiredInRedo(operation) || isCheckpoint:
		return expected, false
	}
	return nil, false
}

func isRepetition(request *pb.Request, step *pb.HistoryStep) bool {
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
	case *pb.Request_WaitAny:
		return slices.ContainsFunc(kind.WaitAny.Threads, func(thread *pb.ThreadRef) bool { return thread.Id == step.Outcome.Thread.Id })
	}
	return true
}

// areValuesEqual ignores where the values' artifacts were produced.
func areValuesEqual(left, right *pb.Value) bool {
	return bytes.Equal(left.GetData(), right.GetData()) &&
		slices.EqualFunc(left.GetArtifacts(), right.GetArtifacts(), func(left, right *pb.ArtifactRef) bool {
			return bytes.Equal(left.Digest, right.Digest) && left.Executable == right.Executable
		})
}

// applyRedo moves a redo step back into the history, without its effect.
func (s *state) applyRedo(thread *pb.ThreadImage, operation pb.Operation) {
	index := findRedoStep(thread, operation)
	step := thread.Redo[index]
	thread.Redo = dropPrefix(thread.Redo, index+1)
	s.changes.outcome = GetOutcome(step)
	appendStep(thread, step)
}
