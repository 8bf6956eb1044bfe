package trace

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

const (
	// SucceededDetail ends the span of a thread that has returned.
	SucceededDetail = "succeeded"
	// MigrationDetail ends the span of a thread that moves to another shard.
	MigrationDetail = "left the node"
	// CacheHitDetail ends the wait of a command that the cache has answered.
	CacheHitDetail = "cache hit"
)

// Monitor follows the trace of a build on a client, and derives its progress and its statistics.
type Monitor struct {
	spans   map[spanKey]*pb.Span
	threads map[uint32]*threadHistory
	// openCommands holds the spans of commands and of their waits that have no end.
	openCommands map[spanKey]mergedSpan
	epochs       []*pb.Span

	executionCount, cacheHitCount int
	isTruncated                   bool
}

// threadHistory holds the spans of one thread on all nodes.
type threadHistory struct {
	// threadSpans has the spans of kind THREAD.
	threadSpans []mergedSpan
	// steps has the commands, their waits and the wakeups.
	steps []mergedSpan
	// failedAttempts has the number of each attempt that was retried.
	failedAttempts []uint32
}

// Command describes one command. Its durations leave out the time during which the build was stopped.
type Command struct {
	ThreadName string
	Node       ids.Node
	// CommandLine is empty if the command has not started.
	CommandLine string
	// WaitDuration is the time from the call to the start.
	WaitDuration, RunDuration time.Duration
	IsCached                  bool
}

// Activity describes the commands that have not ended.
type Activity struct {
	RunningCount, WaitingCount int
	// Longest has the oldest running commands, followed by the oldest waiting ones.
	Longest []Command
}

// FlakyThread is a thread that succeeded after attempts that failed.
type FlakyThread struct {
	ID                 uint32
	Name               string
	FailedAttemptCount int
}

// NewMonitor returns a monitor without records.
func NewMonitor() *Monitor {
	return &Monitor{spans: map[spanKey]*pb.Span{}, threads: map[uint32]*threadHistory{}, openCommands: map[spanKey]mergedSpan{}}
}

// AddBatches takes ownership of batches, and returns their diagnostics that are not repetitions.
func (m *Monitor) AddBatches(batches []*pb.SpanBatch) (diagnostics []Diagnostic) {
	for _, batch := range batches {
		for _, record := range batch.Spans {
			key := spanKey{batch.Node, record.Id}
			wasOpen := m.spans[key].GetEndUnixUs() == 0
			if m.spans[key] == nil && record.Kind != pb.SpanKind_SPAN_KIND_UNSPECIFIED {
				m.startSpan(key, mergedSpan{record, batch.Node})
				if isDiagnostic(record) {
					diagnostics = append(diagnostics, newDiagnostic(record, batch.Node))
				}
			}
			if span := m.spans[key]; span != nil && record.EndUnixUs != 0 {
				mergeEnd(span, record)
				if wasOpen && span.Kind == pb.SpanKind_SPAN_KIND_COMMAND_WAIT && span.Detail == CacheHitDetail {
					m.cacheHitCount++
				}
				delete(m.openCommands, key)
			}
		}
	}
	return diagnostics
}

func (m *Monitor) startSpan(key spanKey, span mergedSpan) {
	m.spans[key] = span.Span
	if m.threads[span.Thread] == nil {
		m.threads[span.Thread] = &threadHistory{}
	}
	switch thread := m.threads[span.Thread]; span.Kind {
	case pb.SpanKind_SPAN_KIND_THREAD:
		thread.threadSpans = append(thread.threadSpans, span)
	case pb.SpanKind_SPAN_KIND_COMMAND:
		m.executionCount++
		fallthrough
	case pb.SpanKind_SPAN_KIND_COMMAND_WAIT:
		m.openCommands[key] = span
		fallthrough
	case pb.SpanKind_SPAN_KIND_WAKEUP:
		thread.steps = append(thread.steps, span)
	case pb.SpanKind_SPAN_KIND_RETRY:
		// A recovered thread may repeat the failure of an attempt.
		if !slices.Contains(thread.failedAttempts, span.Attempt) {
			thread.failedAttempts = append(thread.failedAttempts, span.Attempt)
		}
	case pb.SpanKind_SPAN_KIND_EPOCH:
		// A failover can lose the end of an epoch.
		if len(m.epochs) > 0 {
			mergeEnd(m.epochs[len(m.epochs)-1], &pb.Span{EndUnixUs: span.StartUnixUs})
		}
		m.epochs = append(m.epochs, span.Span)
	case pb.SpanKind_SPAN_KIND_NODE_LOSS:
		maps.DeleteFunc(m.openCommands, func(key spanKey, _ mergedSpan) bool { return key.node == ids.Node(span.Name) })
	case pb.SpanKind_SPAN_KIND_TRUNCATION:
		m.isTruncated = true
		// The ends of these spans may never arrive.
		clear(m.openCommands)
	}
}

// IsTruncated reports whether records are known to be missing.
func (m *Monitor) IsTruncated() bool { return m.isTruncated }

// CountCommands returns the number of commands that have started, and of those that the cache has answered instead.
func (m *Monitor) CountCommands() (executionCount, cacheHitCount int) {
	return m.executionCount, m.cacheHitCount
}

// CountCachedThreads returns the number of threads whose last command was a cache hit.
func (m *Monitor) CountCachedThreads() (count int) {
	for _, thread := range m.threads {
		if len(thread.steps) > 0 && slices.MaxFunc(thread.steps, compareStarts).Detail == CacheHitDetail {
			count++
		}
	}
	return count
}

// GetActivity names at most countLimit commands.
func (m *Monitor) GetActivity(now time.Time, countLimit int) (activity Activity) {
	var oldest []mergedSpan
	for _, span := range m.openCommands {
		if m.threads[span.Thread].hasAbandoned(span) {
			continue
		}
		if span.Kind == pb.SpanKind_SPAN_KIND_COMMAND {
			activity.RunningCount++
		} else {
			activity.WaitingCount++
		}
		index, _ := slices.BinarySearchFunc(oldest, span, func(left, right mergedSpan) int {
			return cmp.Or(cmp.Compare(right.Kind, left.Kind), compareStarts(left, right))
		})
		oldest = slices.Insert(oldest, index, span)
		oldest = oldest[:min(len(oldest), countLimit)]
	}
	for _, span := range oldest {
		activity.Longest = append(activity.Longest, m.describeCommand(span, now.UnixMicro()))
	}
	return activity
}

// hasAbandoned reports whether the thread has recovered from the failure of the node that ran command, which therefore gets no end.
// A failover can lose the record of that node's loss.
func (t *threadHistory) hasAbandoned(command mergedSpan) bool {
	return slices.ContainsFunc(t.threadSpans, func(span mergedSpan) bool {
		return span.StartUnixUs > command.StartUnixUs && span.Detail != MigrationDetail
	})
}

// describeCommand takes the span of a command or of its wait. An open one ends at nowUnixUs.
func (m *Monitor) describeCommand(span mergedSpan, nowUnixUs int64) Command {
	command := Command{ThreadName: m.threads[span.Thread].getName(), Node: span.node, IsCached: span.Detail == CacheHitDetail}
	endUnixUs := cmp.Or(span.EndUnixUs, nowUnixUs)
	durationUs := endUnixUs - span.StartUnixUs
	for _, epoch := range m.epochs {
		// An open epoch does not overlap a span that has ended.
		if epoch.EndUnixUs != 0 || span.EndUnixUs == 0 {
			durationUs -= max(min(endUnixUs, cmp.Or(epoch.EndUnixUs, nowUnixUs))-max(span.StartUnixUs, epoch.StartUnixUs), 0)
		}
	}
	if duration := time.Duration(max(durationUs, 0)) * time.Microsecond; span.Kind == pb.SpanKind_SPAN_KIND_COMMAND {
		command.CommandLine, command.RunDuration = span.Name, duration
	} else {
		command.WaitDuration = duration
	}
	return command
}

func (t *threadHistory) getName() string {
	if len(t.threadSpans) == 0 {
		return ""
	}
	return t.threadSpans[0].Name
}

// ListFlakyThreads returns the threads by id.
func (m *Monitor) ListFlakyThreads() (flaky []FlakyThread) {
	for id, thread := range m.threads {
		if len(thread.failedAttempts) > 0 && slices.ContainsFunc(thread.threadSpans, func(span mergedSpan) bool { return span.Detail == SucceededDetail }) {
			flaky = append(flaky, FlakyThread{id, thread.getName(), len(thread.failedAttempts)})
		}
	}
	slices.SortFunc(flaky, func(left, right FlakyThread) int { return cmp.Compare(left.ID, right.ID) })
	return flaky
}
