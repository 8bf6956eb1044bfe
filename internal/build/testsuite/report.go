package testsuite

import (
	"fmt"
	"strings"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/safetext"
)

// shownLineCount is the number of last lines of a failed test that FormatResult shows. The JUnit file has all.
const shownLineCount = 100

// FormatResult returns the lines that announce result, the number'th of testCount.
func FormatResult(result *Result, number, testCount int) string {
	run, status := result.GetDecidingRun(), string(result.Status)
	switch {
	case result.Status == StatusFailed:
		status = "FAILED"
	case result.IsFlaky:
		status = "flaky"
	}
	line := fmt.Sprintf("[%*d/%d] %-7s %7.2fs  %s", len(fmt.Sprint(testCount)), number, testCount, status, run.Duration.Seconds(), result.Test.Name)
	switch failures := result.ListOtherFailures(); {
	case result.IsFlaky && result.Status == StatusFailed && result.Runs[len(result.Runs)-1].Status == StatusSkipped:
		line += fmt.Sprintf(": %s on %s; it then passed on this machine, and a second run on a node gave no result: %s", result.Reason, run.Node, result.Runs[len(result.Runs)-1].Reason)
	case result.IsFlaky && result.Status == StatusFailed:
		line += fmt.Sprintf(": %s on %s; it is flaky, since it then passed on this machine and on a node", result.Reason, run.Node)
	case result.IsFlaky:
		line += fmt.Sprintf(": passed in run %d, after %s", result.RunIndex+1, failures[0].Reason)
	case result.PassesOnlyOnClient:
		run = result.Runs[0]
		line += fmt.Sprintf(": only on this machine, after it %s on %s: %s", run.Status, run.Node, run.Reason)
	case result.Reason != "":
		line += ": " + result.Reason
	}
	if result.PassedCount > 0 && result.Status == StatusPassed {
		line += fmt.Sprintf(" (%d runs)", result.PassedCount+1)
	} else if result.PassedCount > 0 {
		line += fmt.Sprintf(" (after %d of its runs had passed)", result.PassedCount)
	}
	text := safetext.EscapeLine(line) + "\n"
	if run.Status != StatusFailed || len(run.Output) == 0 {
		return text
	}
	lines := strings.Split(strings.TrimSuffix(string(run.Output), "\n"), "\n")
	if omittedCount := len(lines) - shownLineCount; omittedCount > 0 {
		lines = append([]string{fmt.Sprintf("[%d earlier lines]", omittedCount)}, lines[omittedCount:]...)
	}
	return text + "    " + strings.ReplaceAll(safetext.EscapeLines(strings.Join(lines, "\n")), "\n", "\n    ") + "\n"
}

// Summary is the result of `allstop test --json`.
type Summary struct {
	Passed  int `json:"passed"`
	Failed  int `json:"failed"`
	Skipped int `json:"skipped"`
	// RanOnNodes and RanOnClient count the tests by the run that has given their outcome.
	RanOnNodes  int `json:"ran_on_nodes"`
	RanOnClient int `json:"ran_on_client"`
	// Flaky and PassedOnlyOnClient name the tests with those flags of Verdict.
	Flaky              []string      `json:"flaky"`
	PassedOnlyOnClient []string      `json:"passed_only_on_client"`
	MaskedVariables    []string      `json:"masked_variables"`
	Tests              []TestSummary `json:"tests"`
}

// TestSummary is one test of a Summary. Node and Thread are those of Run.
type TestSummary struct {
	Name       string   `json:"name"`
	Status     Status   `json:"status"`
	Reason     string   `json:"reason,omitempty"`
	DurationMs int64    `json:"duration_ms"`
	RunCount   int      `json:"run_count"`
	Node       ids.Node `json:"node,omitempty"`
	Thread     uint32   `json:"thread,omitempty"`
}

// SummarizeResults counts results by their status.
func (s *Suite) SummarizeResults(results []*Result) *Summary {
	summary := &Summary{Flaky: []string{}, PassedOnlyOnClient: []string{}, MaskedVariables: append([]string{}, s.MaskedVariables...), Tests: []TestSummary{}}
	counts := map[Status]*int{StatusPassed: &summary.Passed, StatusFailed: &summary.Failed, StatusSkipped: &summary.Skipped}
	for _, result := range results {
		if *counts[result.Status]++; result.IsFlaky {
			summary.Flaky = append(summary.Flaky, result.Test.Name)
		} else if result.PassesOnlyOnClient {
			summary.PassedOnlyOnClient = append(summary.PassedOnlyOnClient, result.Test.Name)
		}
		run := result.GetDecidingRun()
		if run.Node != "" {
			summary.RanOnNodes++
		} else if len(result.Runs) > 0 {
			summary.RanOnClient++
		}
		summary.Tests = append(summary.Tests, TestSummary{result.Test.Name, result.Status, result.Reason, run.Duration.Milliseconds(), len(result.Runs) + result.PassedCount, run.Node, run.Thread})
	}
	return summary
}

// FormatText returns the last lines of a run that took elapsed.
func (s *Summary) FormatText(elapsed time.Duration) string {
	text := fmt.Sprintf("\n%d passed, %d failed and %d skipped in %.2fs\n", s.Passed, s.Failed, s.Skipped, elapsed.Seconds())
	text += fmt.Sprintf("%d ran on nodes and %d on this machine\n", s.RanOnNodes, s.RanOnClient)
	if len(s.MaskedVariables) > 0 {
		text += "masked on nodes, unless --env sends them: " + safetext.EscapeLine(strings.Join(s.MaskedVariables, ", ")) + "\n"
	}
	for _, name := range s.PassedOnlyOnClient {
		text += "passed only on this machine: " + safetext.EscapeLine(name) + "\n"
	}
	for _, name := range s.Flaky {
		text += "flaky: " + safetext.EscapeLine(name) + "\n"
	}
	for _, test := range s.Tests {
		if test.Status == StatusFailed {
			text += safetext.EscapeLine(fmt.Sprintf("FAILED: %s: %s", test.Name, test.Reason)) + "\n"
		}
	}
	return text
}
