package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/threads/trace"
)

func TestFailureThatQuotesAReportedOneIsNotShown(t *testing.T) {
	const header = "thread 2 (a) on n failed in attempt 2: "
	var queue diagnosticQueue
	for index, reason := range []string{"fail: " + header + "fail: cause", "fail: cause", "fail: " + header + "fail: nested build"} {
		span := &pb.Span{Kind: pb.SpanKind_SPAN_KIND_FAILURE, Thread: uint32(index + 1), Name: "a", Attempt: 2, Detail: reason}
		queue.addDiagnostic(trace.Diagnostic{Span: span, Node: "n"}, time.Time{})
	}
	expected := "FAILED: thread 2 (a) on n: fail: cause\nFAILED: thread 3 (a) on n: fail: " + header + "fail: nested build\n"
	require.Equal(t, expected, queue.takeFailures(time.Now()))
}

func TestQuotedFailureOfAThreadWithATruncatedNameIsNotShown(t *testing.T) {
	name := strings.Repeat("a", 300)
	var queue diagnosticQueue
	for index, reason := range []string{"fail: cause", "fail: thread 1 (" + name + ") on n failed: fail: cause"} {
		span := &pb.Span{Kind: pb.SpanKind_SPAN_KIND_FAILURE, Thread: uint32(index + 1), Name: name[:200] + "…", Detail: reason}
		queue.addDiagnostic(trace.Diagnostic{Span: span, Node: "n"}, time.Time{})
	}
	require.Equal(t, 1, strings.Count(queue.takeFailures(time.Now()), "FAILED:"))
}
