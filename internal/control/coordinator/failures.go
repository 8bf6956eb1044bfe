package coordinator

import (
	"fmt"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
)

const (
	// maxDetailedFailures is the number of failures that a summary gives in full. Of the next ones, up to
	// maxListedFailures, it gives the first failureLineWidth characters.
	maxDetailedFailures = 20
	maxListedFailures   = 5000
	failureLineWidth    = 300
)

func newFailureIndex(failures []*pb.ThreadResult) *interpreter.FailureIndex {
	index := &interpreter.FailureIndex{}
	for _, failure := range failures {
		index.AddFailure(failure.Error)
	}
	return index
}

// selectIndependentFailures returns one text for each cause among failures that shownText does not quote.
// A failure that quotes another has that one's cause, and stands for it only if that one is not in failures.
// derivedCount is the number of the remaining failures that no text quotes.
func selectIndependentFailures(shownText string, failures []*pb.ThreadResult, known *interpreter.FailureIndex) (texts []string, derivedCount int) {
	isShown := map[string]bool{}
	markShown := func(threads []string) {
		for _, thread := range threads {
			isShown[thread] = true
		}
	}
	markShown(known.ListFailedThreads(shownText))
	chains := make([][]string, len(failures))
	for index, failure := range failures {
		// The failure's own header does not match if the name of its thread has several lines.
		own := fmt.Sprint(failure.Thread)
		if chains[index] = known.ListFailedThreads(failure.Error); len(chains[index]) == 0 || chains[index][0] != own {
			chains[index] = append([]string{own}, chains[index]...)
		}
		if firstLine, _, _ := strings.Cut(failure.Error, "\n"); strings.Contains(shownText, firstLine) {
			markShown(chains[index])
		}
	}
	for _, isDerived := range []bool{false, true} {
		for index, chain := range chains {
			if len(chain) > 1 == isDerived && !isShown[chain[len(chain)-1]] {
				markShown(chain)
				texts = append(texts, failures[index].Error)
			}
		}
	}
	for _, chain := range chains {
		if !isShown[chain[0]] {
			derivedCount++
		}
	}
	return texts, derivedCount
}

// describeFailures returns the independent ones among failures, which no thread has collected. allFailures includes the collected ones.
func describeFailures(failures, allFailures []*pb.ThreadResult) string {
	texts, _ := selectIndependentFailures("", failures, newFailureIndex(allFailures))
	if len(texts) > maxDetailedFailures {
		// describeOtherFailures lists and counts the rest.
		texts = texts[:1]
	}
	return strings.Join(texts, "\n\n")
}

// describeOtherFailures returns a suffix for buildError with the independent failures that it does not
// quote, such as those collected with check=False. One of them is often the root cause.
func describeOtherFailures(buildError string, failures []*pb.ThreadResult) string {
	texts, derivedCount := selectIndependentFailures(buildError, failures, newFailureIndex(failures))
	var suffix strings.Builder
	if len(texts) > 0 {
		fmt.Fprintf(&suffix, "\n\n%s failed:", formatThreadCount(len(texts), "other"))
	}
	for index, text := range texts[:min(len(texts), maxListedFailures)] {
		if index > 0 && index <= maxDetailedFailures {
			suffix.WriteString("\n")
		}
		if index >= maxDetailedFailures {
			firstLine, _, _ := strings.Cut(text, "\n")
			text = fmt.Sprintf("%.*s", failureLineWidth, firstLine)
		}
		suffix.WriteString("\n" + text)
	}
	if len(texts) > maxListedFailures {
		fmt.Fprintf(&suffix, "\n... and %d more", len(texts)-maxListedFailures)
	}
	if derivedCount > 0 {
		fmt.Fprintf(&suffix, "\n\n%s only passed on a failure above.", formatThreadCount(derivedCount, "further"))
	}
	return suffix.String()
}

func formatThreadCount(count int, adjective string) string {
	if count == 1 {
		return "1 " + adjective + " thread"
	}
	return fmt.Sprintf("%d %s threads", count, adjective)
}
