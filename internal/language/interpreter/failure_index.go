package interpreter

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"go.starlark.net/syntax"
)

// failureHeaderPattern matches the start of a thread's failure, which join_thread passes on unchanged, and captures the id, the name, and the node with the attempt.
var failureHeaderPattern = regexp.MustCompile(`thread (\d+) \((.*?)\) on (\S+ failed(?: in attempt \d+)?): `)

// FormatFailure returns the error of a thread. threadDescription has the form "thread ID (NAME) on NODE".
func FormatFailure(threadDescription string, attempt uint32, reason string) string {
	// FailureIndex reads only the first line, which must contain the whole header.
	threadDescription = strings.ReplaceAll(threadDescription, "\n", `\n`)
	if attempt > 1 {
		return fmt.Sprintf("%s failed in attempt %d: %s", threadDescription, attempt, reason)
	}
	return threadDescription + " failed: " + reason
}

// indexedReasonWidth is the number of characters after its header that identify a failure.
const indexedReasonWidth = 100

// indexedNameWidth is the number of characters of a thread's name that fit into the 200 bytes to which a span truncates it.
const indexedNameWidth = 50

// newHeaderKey returns the key of header, which must match failureHeaderPattern.
func newHeaderKey(header string) string {
	match := failureHeaderPattern.FindStringSubmatch(header)
	return fmt.Sprintf("%s (%.*s) %s", match[1], indexedNameWidth, match[2], match[3])
}

// FailureIndex tells the failures of a build from other texts with their header, such as the output of a nested build. The zero value is empty.
type FailureIndex struct {
	reasonsByHeader map[string]string
}

// AddFailure adds the error of a thread. It ignores any other text.
func (x *FailureIndex) AddFailure(text string) {
	text, _, _ = strings.Cut(text, "\n")
	header := failureHeaderPattern.FindString(text)
	if reason, found := strings.CutPrefix(text, header); found && header != "" {
		if x.reasonsByHeader == nil {
			x.reasonsByHeader = map[string]string{}
		}
		x.reasonsByHeader[newHeaderKey(header)] = fmt.Sprintf("%.*s", indexedReasonWidth, reason)
	}
}

// ListFailedThreads returns the ids of the threads whose failures the first line of text quotes, the outermost first. The other
// lines may be the output of a command. A header counts if it begins text, if join_thread has passed it on, or if x has its failure.
func (x *FailureIndex) ListFailedThreads(text string) []string {
	var threads []string
	text, _, _ = strings.Cut(text, "\n")
	previousEnd := 0
	for _, match := range failureHeaderPattern.FindAllStringSubmatchIndex(text, -1) {
		start, end := match[0], match[1]
		isJoined := strings.TrimSuffix(text[previousEnd:start], "... ") == "join_thread: "
		if start == 0 || isJoined || x.hasFailure(text[start:end], text[end:]) {
			threads, previousEnd = append(threads, text[match[2]:match[3]]), end
		}
	}
	return threads
}

// QuotesOtherFailure reports whether text, the error of thread, quotes the failure of another thread.
func (x *FailureIndex) QuotesOtherFailure(thread uint32, text string) bool {
	return slices.ContainsFunc(x.ListFailedThreads(text), func(id string) bool { return id != fmt.Sprint(thread) })
}

// hasFailure reports whether rest begins with the reason of the failure with header, also as repr escapes it.
func (x *FailureIndex) hasFailure(header, rest string) bool {
	reason, found := x.reasonsByHeader[newHeaderKey(header)]
	quoted := syntax.Quote(reason, false)
	return found && (strings.HasPrefix(rest, reason) || strings.HasPrefix(rest, quoted[1:len(quoted)-1]))
}
