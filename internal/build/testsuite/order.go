package testsuite

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"allstop/internal/base/durablefile"
)

const (
	// historyFile is relative to the build directory. It only orders tests, so a damaged one or one of another version counts as empty.
	historyFile    = ".allstop/test-durations.json"
	historyVersion = 1
)

// history is the content of historyFile.
type history struct {
	Version     int              `json:"version"`
	DurationsMs map[string]int64 `json:"durations_ms"`
}

func (s *Suite) readHistory() history {
	var stored history
	content, _ := os.ReadFile(filepath.Join(s.Directory, historyFile))
	if json.Unmarshal(content, &stored) != nil || stored.Version != historyVersion || stored.DurationsMs == nil {
		return history{historyVersion, map[string]int64{}}
	}
	return stored
}

// saveDurations keeps the longest of tests with one name.
func (s *Suite) saveDurations(results []*Result) error {
	stored, isMeasured := s.readHistory(), map[string]bool{}
	for _, result := range results {
		if name := result.Test.Name; len(result.Runs) > 0 {
			if durationMs := result.GetDecidingRun().Duration.Milliseconds(); !isMeasured[name] || durationMs > stored.DurationsMs[name] {
				stored.DurationsMs[name], isMeasured[name] = durationMs, true
			}
		}
	}
	path := filepath.Join(s.Directory, historyFile)
	content, err := json.Marshal(stored)
	if err := cmp.Or(err, os.MkdirAll(filepath.Dir(path), 0o777)); err != nil {
		return err
	}
	return durablefile.ReplaceFile(path, content, 0o644)
}

// chainTests makes each test wait for the previous one, in the order of ctest -j1: by priority, and each after its predecessors.
func (s *Suite) chainTests() {
	var previous *Test
	isVisited := map[*Test]bool{}
	var appendTest func(*Test)
	appendTest = func(test *Test) {
		if isVisited[test] {
			return
		}
		isVisited[test] = true
		for _, predecessor := range test.predecessors {
			appendTest(predecessor)
		}
		if previous != nil {
			test.predecessors, previous.HasDependents = append(slices.Clip(test.predecessors), previous), true
		}
		previous = test
	}
	for _, test := range slices.SortedStableFunc(slices.Values(s.Tests), func(left, right *Test) int { return cmp.Compare(right.priority, left.priority) }) {
		appendTest(test)
	}
}

// sortTests orders by priority, and then by the time until the end of the last test that waits. Tests that
// have never run come first, by their timeouts.
func (s *Suite) sortTests() {
	const unknownDuration = 24 * time.Hour
	if s.jobCount == 1 {
		s.chainTests()
	}
	durationsMs, successors := s.readHistory().DurationsMs, map[*Test][]*Test{}
	for _, test := range s.Tests {
		if durationMs, isKnown := durationsMs[test.Name]; isKnown {
			test.Duration = max(time.Duration(durationMs), 1) * time.Millisecond
		}
		for _, predecessor := range test.predecessors {
			successors[predecessor] = append(successors[predecessor], test)
		}
	}
	remaining := map[*Test]float64{}
	var computeRemaining func(*Test) float64
	computeRemaining = func(test *Test) float64 {
		if _, isVisited := remaining[test]; !isVisited {
			remaining[test] = 0 // This ends a cycle.
			var longest float64
			for _, successor := range successors[test] {
				longest = max(longest, computeRemaining(successor))
			}
			remaining[test] = longest + cmp.Or(test.Duration, unknownDuration+test.Timeout).Seconds()
		}
		return remaining[test]
	}
	slices.SortStableFunc(s.Tests, func(left, right *Test) int {
		return cmp.Or(cmp.Compare(right.priority, left.priority), cmp.Compare(computeRemaining(right), computeRemaining(left)))
	})
	for index, test := range s.Tests {
		test.Index = index
	}
}
