package node

import (
	"bytes"
	"fmt"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
	"allstop/internal/node/executor"
	"allstop/internal/threads/shard"
	"allstop/internal/threads/trace"
)

// spanFlushDelay batches the spans that no record or event takes along, such as the start of a long command.
const spanFlushDelay = 250 * time.Millisecond

func (s *shardSet) flushSpans() {
	for host := range s.iterateRunningHosts {
		if !host.handover.isFrozen() {
			host.applyEffects(host.shard.FlushSpans(host.trace.TakeAllSpans()))
		}
	}
}

// attachSpans directly precedes each record after which a recovery would not repeat the spans of t:
// the result of a command, a retry, a move and the thread's end.
func (t *thread) attachSpans() {
	t.host.shard.AttachSpans(t.host.trace.TakeThreadSpans(t.image.Info.Id))
}

// tracedWakeup is the end of a wait for a result or a message of the thread source.
type tracedWakeup struct {
	source     uint32
	timeUnixUs int64
}

func (t *thread) setLastWakeup(source uint32) {
	t.lastWakeup = tracedWakeup{source, time.Now().UnixMicro()}
}

// recordWakeup precedes a spawn, a command and the thread's end. Of the waits before these, only the last one
// can be on the critical path, so the trace does not grow with the number of joins and messages.
func (t *thread) recordWakeup() {
	if t.lastWakeup.source != 0 {
		t.host.trace.AddWakeup(t.image.Info.Id, t.lastWakeup.source, t.lastWakeup.timeUnixUs)
		t.lastWakeup = tracedWakeup{}
	}
}

// recordCommandEnd ends span. result is nil if the command was interrupted or could not run.
func (t *thread) recordCommandEnd(span *pb.Span, result *pb.CommandResult) {
	detail := ""
	if result.GetCached() {
		detail = trace.CacheHitDetail
	}
	t.host.trace.EndSpan(span, detail)
}

// recordWarning returns the CallRecord.text_hash of a command.
func (t *thread) recordWarning(request *pb.CommandRequest, result *pb.CommandResult, site uint64) uint64 {
	// The output of any other command is in the failure of its thread.
	hasSucceeded := result.GetExitCode() == 0 && len(result.GetOutputs()) >= len(request.Outputs)
	if !request.ReportsStderr || !hasSucceeded || len(bytes.TrimSpace(result.GetStderr())) == 0 {
		return 0
	}
	hash := shard.HashLine(t.interpreter.HashCallExpression(), result.Stderr)
	if !shard.IsLineRepeated(t.image, site, hash) {
		t.recordDiagnostic(pb.SpanKind_SPAN_KIND_WARNING, string(result.Stderr))
	}
	return hash
}

func (t *thread) recordDiagnostic(kind pb.SpanKind, text string) {
	t.host.trace.AddDiagnostic(kind, t.image, interpreter.ShortenText(text, limits.DiagnosticSize))
}

// TraceRegeneration implements executor.Host.
func (b *build) TraceRegeneration(job *executor.Job) {
	var host *shardHost
	var span *pb.Span
	job.HandleStart = func() {
		b.runLocked(func() {
			if host = b.shards.findRunningHost(ids.Shard(job.Producer.GetShard())); host != nil {
				span = host.trace.StartSpan(pb.SpanKind_SPAN_KIND_REGENERATION, job.Producer.GetId(), trace.DescribeCommand(job.Request.Argv))
			}
		})
	}
	job.HandleExit = func(result *pb.CommandResult) {
		if host != nil {
			host.recordCommandExit(span, result)
			// The shard may be passive, so that the build could end before the span arrives.
			host.runLocked(func() {
				b.shards.flushSpans()
				host.applyEffects(host.shard.WithdrawPassive())
			})
		}
	}
}

func (h *shardHost) recordCommandExit(span *pb.Span, result *pb.CommandResult) {
	h.runLocked(func() { h.trace.EndSpan(span, fmt.Sprint("exit code ", result.ExitCode)) })
}
