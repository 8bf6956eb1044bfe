package testsuite

import (
	"encoding/xml"
	"path/filepath"
	"slices"
	"time"
)

type junitSuite struct {
	XMLName  xml.Name    `xml:"testsuite"`
	Name     string      `xml:"name,attr"`
	Tests    int         `xml:"tests,attr"`
	Failures int         `xml:"failures,attr"`
	Skipped  int         `xml:"skipped,attr"`
	Time     float64     `xml:"time,attr"`
	Cases    []junitCase `xml:"testcase"`
}

// junitCase names repeated runs as Maven Surefire does, which CI servers understand.
type junitCase struct {
	Name          string         `xml:"name,attr"`
	ClassName     string         `xml:"classname,attr"`
	Time          float64        `xml:"time,attr"`
	Failure       *junitMessage  `xml:"failure"`
	Skipped       *junitMessage  `xml:"skipped"`
	FlakyFailures []junitMessage `xml:"flakyFailure"`
	RerunFailures []junitMessage `xml:"rerunFailure"`
	Output        string         `xml:"system-out"`
}

type junitMessage struct {
	Message string `xml:"message,attr"`
	Output  string `xml:"system-out,omitempty"`
}

// FormatJUnit returns the JUnit XML of results, which took elapsed. Characters that XML forbids become U+FFFD.
// A test without a result counts as failed, so that the report of an interrupted suite shows no success.
func (s *Suite) FormatJUnit(results []*Result, elapsed time.Duration) ([]byte, error) {
	getSeconds := func(duration time.Duration) float64 { return float64(duration.Milliseconds()) / 1000 }
	hasResult := map[*Test]bool{}
	for _, result := range results {
		hasResult[result.Test] = true
	}
	results = slices.Clip(results)
	for _, test := range s.Tests {
		if !hasResult[test] {
			results = append(results, &Result{Test: test, Verdict: Verdict{Outcome: newFailure("the suite was aborted before this test ended")}})
		}
	}
	document := junitSuite{Name: filepath.Base(s.Directory), Tests: len(results), Time: getSeconds(elapsed)}
	for _, result := range results {
		run := result.GetDecidingRun()
		entry := junitCase{Name: result.Test.Name, ClassName: document.Name, Time: getSeconds(run.Duration), Output: string(run.Output)}
		var repeated []junitMessage
		for _, failure := range result.ListOtherFailures() {
			repeated = append(repeated, junitMessage{failure.Reason, string(failure.Output)})
		}
		switch result.Status {
		case StatusFailed:
			entry.Failure, entry.RerunFailures = &junitMessage{Message: result.Reason}, repeated
			document.Failures++
		case StatusSkipped:
			entry.Skipped = &junitMessage{Message: result.Reason}
			document.Skipped++
		case StatusPassed:
			entry.FlakyFailures = repeated
		}
		document.Cases = append(document.Cases, entry)
	}
	encoded, err := xml.MarshalIndent(document, "", "  ")
	return append(append([]byte(xml.Header), encoded...), '\n'), err
}
