package cli

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/language/interpreter"
	"allstop/internal/threads/trace"
)

const (
	// failureDelay leaves a failure that ends the build at once to the build's error, which would otherwise repeat it on the next line.
	failureDelay = 300 * time.Millisecond
	// repetitionLimit is how often one text is reported. Thousands of threads may fail for one reason.
	repetitionLimit = 5
)

// diagnosticQueue formats the warnings, failures and retries of a running build.
type diagnosticQueue struct {
	failures []queuedFailure
	// knownFailures has all failures that have arrived. A node knows only those that the failing thread has joined.
	knownFailures interpreter.FailureIndex
	// counts holds how often each diagnostic has occurred.
	counts map[diagnosticKey]int
}

type diagnosticKey struct {
	kind pb.SpanKind
	text string
}

type queuedFailure struct {
	trace.Diagnostic
	arrivalTime time.Time
}

// addDiagnostic returns the text to print now.
func (q *diagnosticQueue) addDiagnostic(diagnostic trace.Diagnostic, now time.Time) string {
	if diagnostic.Kind != pb.SpanKind_SPAN_KIND_FAILURE {
		return q.formatDiagnostic(diagnostic)
	}
	q.knownFailures.AddFailure(formatThreadError(diagnostic))
	q.failures = append(q.failures, queuedFailure{diagnostic, now})
	return ""
}

// takeFailures returns the text of the failures that arrived until deadline, except those that pass on another.
func (q *diagnosticQueue) takeFailures(deadline time.Time) string {
	var text strings.Builder
	for ; len(q.failures) > 0 && !q.failures[0].arrivalTime.After(deadline); q.failures = q.failures[1:] {
		if failure := q.failures[0].Diagnostic; !q.knownFailures.QuotesOtherFailure(failure.Thread, formatThreadError(failure)) {
			text.WriteString(q.formatDiagnostic(failure))
		}
	}
	return text.String()
}

// takeRemainingFailures returns "" if status has an error that lists them.
func (q *diagnosticQueue) takeRemainingFailures(status *pb.BuildStatus) string {
	if len(q.failures) == 0 || status.GetState() == pb.BuildState_BUILD_STATE_FAILED {
		return ""
	}
	return q.takeFailures(q.failures[len(q.failures)-1].arrivalTime)
}

func describeDiagnosticThread(diagnostic trace.Diagnostic) string {
	return fmt.Sprintf("thread %d (%s) on %s", diagnostic.Thread, diagnostic.Name, diagnostic.Node)
}

func formatThreadError(failure trace.Diagnostic) string {
	return interpreter.FormatFailure(describeDiagnosticThread(failure), failure.Attempt, failure.Detail)
}

func (q *diagnosticQueue) formatDiagnostic(diagnostic trace.Diagnostic) string {
	thread := safetext.EscapeLine(describeDiagnosticThread(diagnostic))
	header := "FAILED: " + thread + ": "
	switch diagnostic.Kind {
	case pb.SpanKind_SPAN_KIND_WARNING:
		header = "From " + thread + ":\n"
	case pb.SpanKind_SPAN_KIND_RETRY:
		header = fmt.Sprintf("RETRYING: %s after attempt %d: ", thread, diagnostic.Attempt)
	}
	if q.counts == nil {
		q.counts = map[diagnosticKey]int{}
	}
	key := diagnosticKey{diagnostic.Kind, diagnostic.Detail}
	switch q.counts[key]++; {
	case q.counts[key] < repetitionLimit:
		return header + formatOutput(diagnostic.Detail)
	case q.counts[key] == repetitionLimit:
		return header + formatOutput(diagnostic.Detail) + "[further repetitions of this text are not shown]\n"
	}
	return ""
}

// colorPattern matches the escape sequences of -fdiagnostics-color=always, which Meson passes.
var colorPattern = regexp.MustCompile(`\x1b\[[0-9;]*[mK]`)

// formatOutput returns the lines of a command without a prefix, so that editors and CI systems find the locations in them.
func formatOutput(output string) string {
	return strings.TrimSuffix(safetext.EscapeLines(colorPattern.ReplaceAllString(output, "")), "\n") + "\n"
}
