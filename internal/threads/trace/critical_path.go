package trace

import (
	"math"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// FindCriticalPath returns, in order, the commands that determined when the build ended. It walks back from the thread that ended last:
// through its commands, from a wakeup to the thread that caused it, and from a thread's start to its parent.
// It returns nil for a truncated trace.
func (m *Monitor) FindCriticalPath() []Command {
	if m.isTruncated {
		return nil
	}
	var path []mergedSpan
	// remainingSteps only shrinks, and parents form a tree, so the walk ends whatever the clocks of the nodes say.
	remainingSteps := map[uint32][]mergedSpan{}
	for id, timeUnixUs := m.findLastThread(), int64(math.MaxInt64); m.threads[id] != nil && len(m.threads[id].threadSpans) > 0; {
		steps, isVisited := remainingSteps[id]
		if !isVisited {
			steps = m.threads[id].listSortedSteps()
		}
		cause := slices.MinFunc(m.threads[id].threadSpans, compareStarts)
		for ; len(steps) > 0 && cause.Kind != pb.SpanKind_SPAN_KIND_WAKEUP; steps = steps[:len(steps)-1] {
			// The thread was between two steps at timeUnixUs, so a comparison with the midpoint tolerates the most clock skew.
			switch step := steps[len(steps)-1]; {
			case step.EndUnixUs == 0 || (step.StartUnixUs+step.EndUnixUs)/2 > timeUnixUs:
			case step.Kind == pb.SpanKind_SPAN_KIND_WAKEUP:
				cause = step
			default:
				path = append(path, step)
			}
		}
		remainingSteps[id] = steps
		id, timeUnixUs = cause.SourceThread, cause.StartUnixUs
	}
	slices.Reverse(path)
	return m.listCommands(path)
}

func (m *Monitor) findLastThread() uint32 {
	last := &pb.Span{Thread: uint32(ids.MainThread)}
	for _, thread := range m.threads {
		for _, span := range thread.threadSpans {
			if span.EndUnixUs > last.EndUnixUs && span.Detail == SucceededDetail {
				last = span.Span
			}
		}
	}
	return last.Thread
}

func (t *threadHistory) listSortedSteps() []mergedSpan {
	return slices.SortedFunc(slices.Values(t.steps), compareStarts)
}

// listCommands joins each command among steps with the wait that precedes it.
func (m *Monitor) listCommands(steps []mergedSpan) (commands []Command) {
	var waitDuration time.Duration
	for _, step := range steps {
		command := m.describeCommand(step, step.StartUnixUs)
		if waitDuration += command.WaitDuration; command.IsCached || step.Kind == pb.SpanKind_SPAN_KIND_COMMAND {
			command.WaitDuration, waitDuration = waitDuration, 0
			commands = append(commands, command)
		}
	}
	return commands
}
