package trace

import (
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// omittedDetail replaces the text of a diagnostic beyond limits.TraceDiagnosticSize.
const omittedDetail = "[omitted, because the build has too many warnings and failures]"

// Diagnostic is a span of kind WARNING, FAILURE or RETRY. Its name is that of its thread, and its detail is its text.
type Diagnostic struct {
	*pb.Span
	Node ids.Node
}

// newDiagnostic takes the node that has recorded span.
func newDiagnostic(span *pb.Span, node ids.Node) Diagnostic {
	if span.IsLastCommandOnClient {
		node = ids.ClientNode
	}
	return Diagnostic{span, node}
}

func isDiagnostic(span *pb.Span) bool {
	return span.Kind == pb.SpanKind_SPAN_KIND_WARNING || span.Kind == pb.SpanKind_SPAN_KIND_FAILURE || span.Kind == pb.SpanKind_SPAN_KIND_RETRY
}

// limitDiagnostic returns the size of the text of span, or omits one above sizeLimit and returns 0. It ignores other kinds of span.
func limitDiagnostic(span *pb.Span, sizeLimit int) int {
	if !isDiagnostic(span) {
		return 0
	}
	if len(span.Detail) > sizeLimit {
		span.Detail = omittedDetail
		return 0
	}
	return len(span.Detail)
}
