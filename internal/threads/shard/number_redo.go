package shard

import (
	"slices"

	"allstop/internal/base/pb"
)

// The last bits of a math function's result depend on the processor, so a restarted thread must get the earlier result until it
// has repeated its effects. These redo steps have their own offset, so that an added or omitted call skips no other step.

// maxSkippedStepCount bounds the search beyond an unused result, so that an attempt with other arguments takes linear time.
const maxSkippedStepCount = 256

// RepeatNumber gives call, of a math function, the result of an equal call that precedes the next effect in the redo steps of thread.
// reader reads those steps, which must exist.
func RepeatNumber(thread *pb.ThreadImage, call *pb.CallRecord, reader *RedoReader) error {
	call.NextNumberOffset = max(thread.Redo.NumberOffset, thread.Redo.Offset)
	if reader.skippedHashes != nil && reader.numberMissOffset == call.NextNumberOffset && !slices.Contains(reader.skippedHashes, call.Outcome.MathCallHash) {
		return nil
	}
	var skippedHashes []uint64
	for offset, skippedCount := call.NextNumberOffset, 0; offset < thread.Redo.EffectOffset && skippedCount <= maxSkippedStepCount; {
		step := &pb.HistoryStep{}
		var err error
		if offset, err = reader.ReadEntry(offset, step); err != nil {
			return err
		} else if step.Request != nil {
			break
		}
		switch isNumber := step.Operation == pb.Operation_OPERATION_MATH; {
		case isNumber && step.Outcome.GetMathCallHash() == call.Outcome.MathCallHash:
			call.Outcome.Number, call.NextNumberOffset = step.Outcome.GetNumber(), offset
			return nil
		case isNumber:
			skippedHashes = append(skippedHashes, step.Outcome.GetMathCallHash())
			skippedCount++
		case skippedCount > 0:
			skippedCount++
		default:
			call.NextNumberOffset = offset
		}
	}
	reader.skippedHashes, reader.numberMissOffset = skippedHashes, call.NextNumberOffset
	return nil
}
