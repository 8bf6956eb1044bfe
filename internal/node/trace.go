package node

import (
	"time"

	"allstop/internal/pb"
	"allstop/internal/trace"
)

// spanSendDelay batches the records of the trace. It is also how much of them a crash of the node loses.
const spanSendDelay = 250 * time.Millisecond

func (b *build) newTraceRecorder(firstSequence uint64) *trace.Recorder {
	timer := b.newTimer(b.sendNewSpans)
	return trace.NewRecorder(firstSequence, func() { timer.Reset(spanSendDelay) })
}

func (b *build) sendNewSpans() {
	// Any other session gets all unsaved records from resendState.
	if b.session == b.eventSession {
		b.trace.SendNewSpans(b.sendSpanBatch)
	}
}

func (b *build) sendSpanBatch(batch *pb.SpanBatch) {
	b.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_Spans{Spans: batch}})
}

func describeResult(result *pb.ThreadResult) string {
	switch {
	case result.Cancelled:
		return "cancelled"
	case result.Error != "":
		return "failed"
	}
	return "succeeded"
}
