package interpreter

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/guard"
)

const (
	// failureSize bounds the message of a failure, which each joining thread repeats in its own.
	failureSize = 128 << 10
	// failureFrameCount is the number of innermost, and of outermost, frames in the text of a failure.
	failureFrameCount = 20
)

// resultError reports a result that cannot leave its thread.
type resultError struct {
	function *starlark.Function
	cause    error
}

func (e *resultError) Error() string {
	return fmt.Sprintf("cannot return the result of %s: %v\n  at %s (%s)", e.function.Name(), e.cause, e.function.Name(), e.function.Position())
}

func (t *Thread) reportFailure(err error) Exit {
	text := t.formatThreadFailure(err)
	if invalidResult := (*resultError)(nil); errors.As(err, &invalidResult) {
		t.unwoundFrames = []guard.Frame{t.meter.GetOutermostFrame(invalidResult.function.Position())}
	} else {
		t.unwoundFrames = t.meter.ListFailedFrames(err, func(position syntax.Position) bool {
			_, isEntry := t.program.index.FindFunction(position)
			return isEntry
		})
	}
	defer func() { t.unwoundFrames = nil }()
	t.point.kind, t.point.failedFrames = pb.ExecutionPoint_KIND_FAILURE, t.AppendFrames(nil)
	if t.meter.HasExceededMemory() {
		// That depends on the node's heap, so a rerun would not fail.
		t.recordInstructionPoint()
	}
	if t.EndReplay() != nil {
		return Exit{Aborted: true}
	}
	if t.rerun == nil && !t.program.breakpointSet.Load().GetStopOnFailure() || t.hasReplayedFailure() {
		return Exit{Error: text}
	}
	if t.trapToHost(Trap{Reason: pb.HitReason_HIT_REASON_FAILURE, Text: text}) != nil {
		return Exit{Aborted: true}
	}
	return Exit{Error: text}
}

// formatFailure returns the message of err, followed by its Starlark stack, innermost frame first.
func formatFailure(err error) string {
	var text strings.Builder
	text.WriteString(ShortenText(err.Error(), failureSize))
	if failure := (*starlark.EvalError)(nil); errors.As(err, &failure) {
		stack := slices.DeleteFunc(slices.Clone(failure.CallStack), func(frame starlark.CallFrame) bool {
			return frame.Pos.Filename() == "<builtin>"
		})
		for depth := range stack {
			if frame := stack.At(depth); depth < failureFrameCount || depth >= len(stack)-failureFrameCount {
				fmt.Fprintf(&text, "\n  at %s (%s)", frame.Name, frame.Pos)
			} else if depth == failureFrameCount {
				fmt.Fprintf(&text, "\n  ... %d more frames", len(stack)-2*failureFrameCount)
			}
		}
	}
	return text.String()
}

// ShortenText returns valid UTF-8 of about sizeLimit bytes at most, by omitting the middle of text.
func ShortenText(text string, sizeLimit int) string {
	if half := sizeLimit / 2; len(text) > sizeLimit {
		text = fmt.Sprintf("%s\n[%d bytes omitted]\n%s", text[:half], len(text)-2*half, text[len(text)-half:])
	}
	return strings.ToValidUTF8(text, "\uFFFD")
}
