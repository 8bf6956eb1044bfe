package node

import (
	"bytes"
	"fmt"
	"time"

	"allstop/internal/interpreter"
	"allstop/internal/limits"
	"allstop/internal/node/executor"
	"allstop/internal/pb"
	"allstop/internal/trace"
)

// tracedWakeup is the end of a wait for a result or a message of the thread source.
type tracedWakeup struct {
	source     uint32
	timeUnixUs int64
}

func (t *thread) noteWakeup(source uint32) {
	t.lastWakeup = tracedWakeup{source, time.Now().UnixMicro()}
}

// recordWakeup precedes a spawn, a command and the thread's end. Of the waits before these, only the last one
// can be on the critical path, so the trace does not grow with the number of joins and messages.
func (t *thread) recordWakeup() {
	if t.lastWakeup.source != 0 {
		t.build.link.trace.AddWakeup(t.image.Info.Id, t.lastWakeup.source, t.lastWakeup.timeUnixUs)
		t.lastWakeup = tracedWakeup{}
	}
}

// recordCommandEnd ends span. result is nil if the command was interrupted or could not run.
func (t *thread) recordCommandEnd(span *pb.Span, request *pb.CommandRequest, result *pb.CommandResult) {
	detail := ""
	if result.GetCached() {
		detail = trace.CacheHitDetail
	}
	t.build.link.trace.EndSpan(span, detail)
	// The output of any other command is in the failure of its thread.
	hasSucceeded := result.GetExitCode() == 0 && len(result.GetOutputs()) >= len(request.Outputs)
	if request.ReportsStderr && hasSucceeded && len(bytes.TrimSpace(result.GetStderr())) > 0 {
		t.recordDiagnostic(pb.SpanKind_SPAN_KIND_WARNING, string(result.Stderr))
	}
}

func (t *thread) recordDiagnostic(kind pb.SpanKind, text string) {
	t.build.link.trace.AddDiagnostic(kind, t.image.Info, t.image.Attempt, interpreter.ShortenText(text, limits.DiagnosticSize))
	// This precedes the record after which a recovery would not repeat the diagnostic.
	t.build.link.sendNewSpans()
}

// TraceRegeneration implements executor.Host.
func (b *build) TraceRegeneration(job *executor.Job) {
	var span *pb.Span
	job.HandleStart = func() {
		b.runLocked(func() {
			span = b.link.trace.StartSpan(pb.SpanKind_SPAN_KIND_REGENERATION, job.Producer.GetId(), trace.DescribeCommand(job.Request.Argv))
		})
	}
	job.HandleExit = func(result *pb.CommandResult) {
		b.recordCommandExit(span, result)
		// No thread of this node may be left to send the span before the build ends.
		b.runLocked(b.link.sendNewSpans)
	}
}

func (b *build) recordCommandExit(span *pb.Span, result *pb.CommandResult) {
	b.runLocked(func() { b.link.trace.EndSpan(span, fmt.Sprint("exit code ", result.ExitCode)) })
}
