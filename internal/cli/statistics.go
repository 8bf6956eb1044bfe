package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"allstop/internal/base/safetext"
	"allstop/internal/debug/debugger"
	"allstop/internal/threads/trace"
)

const (
	// minCriticalPathDuration is the duration below which a critical path is not shown.
	minCriticalPathDuration = time.Second
	shownPathCommandCount   = 10
	shownFlakyThreadCount   = 100
	commandLineWidth        = 60
)

// formatCommandRow returns one row of a list of commands. That of a Ninja edge has no command line, which starts alike for most edges.
func formatCommandRow(command trace.Command, isNinjaBuild bool) string {
	duration, description := command.RunDuration, fmt.Sprintf(": %.*s", commandLineWidth, command.CommandLine)
	switch {
	case command.IsCached:
		description = ": cache hit"
	case command.CommandLine == "":
		duration, description = command.WaitDuration, ": waiting for a slot"
	case isNinjaBuild:
		description = ""
	case utf8.RuneCountInString(command.CommandLine) > commandLineWidth:
		description += "..."
	}
	return safetext.EscapeLine(fmt.Sprintf("%8s  %s on %s%s", formatDuration(duration), command.ThreadName, command.Node, description))
}

// describeCriticalPath lists the longest commands of path in their order.
func describeCriticalPath(buildID string, path []trace.Command, isNinjaBuild bool) string {
	var runDuration, waitDuration time.Duration
	indexes := make([]int, len(path))
	for index, command := range path {
		indexes[index], runDuration, waitDuration = index, runDuration+command.RunDuration, waitDuration+command.WaitDuration
	}
	if runDuration+waitDuration < minCriticalPathDuration {
		return ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%s: critical path: %s in %s, and %s waiting for slots and inputs\n", buildID,
		formatDuration(runDuration), debugger.FormatCount(len(path), "command"), formatDuration(waitDuration))
	slices.SortStableFunc(indexes, func(left, right int) int { return cmp.Compare(path[right].RunDuration, path[left].RunDuration) })
	indexes = indexes[:min(len(indexes), shownPathCommandCount)]
	slices.Sort(indexes)
	for _, index := range indexes {
		text.WriteString(formatCommandRow(path[index], isNinjaBuild) + "\n")
	}
	if omittedCount := len(path) - len(indexes); omittedCount > 0 {
		fmt.Fprintf(&text, "    ... and %s\n", debugger.FormatCount(omittedCount, "shorter command"))
	}
	return text.String()
}

func describeFlakyThreads(buildID string, threads []trace.FlakyThread) string {
	var text strings.Builder
	for _, thread := range threads[:min(len(threads), shownFlakyThreadCount)] {
		fmt.Fprintf(&text, "%s: FLAKY: thread %d (%s) succeeded after %s\n", buildID, thread.ID, safetext.EscapeLine(thread.Name),
			debugger.FormatCount(thread.FailedAttemptCount, "failed attempt"))
	}
	if omittedCount := len(threads) - shownFlakyThreadCount; omittedCount > 0 {
		fmt.Fprintf(&text, "%s: FLAKY: %s\n", buildID, debugger.FormatCount(omittedCount, "more thread"))
	}
	return text.String()
}

// describeCommandCounts returns a suffix for the last line of a build.
func describeCommandCounts(monitor *trace.Monitor, isNinjaBuild bool) string {
	executionCount, cacheHitCount := monitor.CountCommands()
	if isNinjaBuild {
		// An edge may discard a hit and run its command.
		cacheHitCount = monitor.CountCachedThreads()
	}
	if executionCount+cacheHitCount == 0 || monitor.IsTruncated() {
		return ""
	}
	text := ", " + debugger.FormatCount(executionCount+cacheHitCount, "command")
	if cacheHitCount > 0 {
		text += ", " + debugger.FormatCount(cacheHitCount, "cache hit")
	}
	return text
}
