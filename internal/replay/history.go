package replay

import (
	"cmp"
	"context"

	"allstop/internal/pb"
	"allstop/internal/shard"
	"allstop/internal/tieredlog"
)

const (
	// A batch ends after batchStepCount steps, or batchSize bytes of the history.
	batchStepCount = 512
	batchSize      = 64 << 10
	// queuedBatchCount bounds how far the decoding runs ahead of a rerun.
	queuedBatchCount = 8
)

// decodedStep is an entry of a history.
type decodedStep struct {
	pb.HistoryStep
	outcome    *pb.Outcome
	nextOffset uint64
}

// historyStream downloads and decodes a history on a goroutine of its own, beside the rerun that consumes it.
type historyStream struct {
	batches chan []decodedStep
	batch   []decodedStep // the rest of the last one received
	err     error         // valid once batches is closed
}

// startHistoryStream returns a stream whose goroutine has ended when closeStream returns.
func (t *Timeline) startHistoryStream(ctx context.Context) (s *historyStream, closeStream func()) {
	ctx, cancel := context.WithCancel(ctx)
	s = &historyStream{batches: make(chan []decodedStep, queuedBatchCount)}
	go func() {
		defer close(s.batches)
		reader, size := t.newReader(ctx, t.recording.History), tieredlog.GetSize(t.recording.History)
		for offset := uint64(0); offset < size && s.err == nil; {
			batch, count := make([]decodedStep, min(batchStepCount, size-offset)), 0
			for endOffset := min(offset+batchSize, size); offset < endOffset && count < len(batch); count++ {
				step := &batch[count]
				if offset, s.err = reader.ReadEntry(offset, &step.HistoryStep); s.err != nil {
					break
				}
				step.outcome, step.nextOffset = shard.GetOutcome(&step.HistoryStep), offset
			}
			s.batches <- batch[:count]
			s.err = cmp.Or(s.err, ctx.Err())
		}
	}()
	return s, func() {
		cancel()
		for range s.batches { //nolint:revive // This drains the channel.
		}
	}
}

// readStep returns nil at the end of the history.
func (s *historyStream) readStep() (*decodedStep, error) {
	for isOpen := true; len(s.batch) == 0; {
		if s.batch, isOpen = <-s.batches; !isOpen {
			return nil, s.err
		}
	}
	step := &s.batch[0]
	s.batch = s.batch[1:]
	return step, nil
}
