package testsuite

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// passUntilDecision lets all further runs of s pass, and returns how many were on nodes and how many local.
func passUntilDecision(s *series) (counts [2]int) {
	for s.canBeginRun() {
		run := s.beginRun()
		counts[min(len(run.LocalReason), 1)]++
		run.CompleteRun(StatusPassed)
		run.endRun(nil, nil)
	}
	return counts
}

func passRuns(s *series, runCount int) {
	for range runCount {
		run := s.beginRun()
		run.CompleteRun(StatusPassed)
		run.endRun(&Run{Node: "node"}, nil)
	}
}

func TestRefusedRunRestartsTheSeriesOnTheClient(t *testing.T) {
	s := newSeries(10, false)
	passRuns(s, 8)
	refused, concurrent := s.beginRun(), s.beginRun()
	refused.endRun(nil, &IsolationError{Reason: "it needs a file"})
	require.False(t, concurrent.CompleteRun(StatusPassed))
	concurrent.endRun(&Run{Node: "node"}, nil)
	require.Equal(t, [2]int{0, 10}, passUntilDecision(s))
}

func TestFailureOnANodeStandsAfterAnotherRunWasRefused(t *testing.T) {
	s := newSeries(10, false)
	refused, concurrent := s.beginRun(), s.beginRun()
	refused.endRun(nil, &IsolationError{Reason: "it needs a file"})
	require.True(t, concurrent.CompleteRun(StatusFailed))
}

func TestDiscardedFailureRestartsTheCount(t *testing.T) {
	for discardCount, expectedCounts := range map[int][2]int{1: {10, 0}, 2: {0, 10}} {
		s := newSeries(10, false)
		for range discardCount {
			passRuns(s, 6)
			run := s.beginRun()
			run.VoidPasses()
			run.endRun(nil, nil)
		}
		require.Equal(t, expectedCounts, passUntilDecision(s))
	}
}
