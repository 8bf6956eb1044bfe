package epoch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitsExpireInOrder(t *testing.T) {
	facts := waitFacts{
		lacksShards: true, lacksReports: true, lacksThreadLists: true,
		placementDeadline: time.Unix(1, 0), budgetEnd: time.Unix(2, 0), listingDeadline: time.Unix(3, 0),
	}
	now := time.Unix(0, 0)
	for _, expected := range []stopState{awaitingPlacement, awaitingReports, awaitingThreadLists, merging} {
		var state stopState
		state, now = chooseWait(facts, now)
		require.Equal(t, expected, state)
	}
}

func TestOutcomeOfAMergedCut(t *testing.T) {
	now := time.Unix(0, 0)
	for name, test := range map[string]struct {
		changeFacts func(*cutFacts)
		expected    stopState
	}{
		"a pending wakeup":      {func(*cutFacts) {}, delivering},
		"no budget":             {func(f *cutFacts) { f.budgetEnd = now.Add(minRoundBudget) }, publishing},
		"a slow node":           {func(f *cutFacts) { f.getRoundTransit = func(bool) time.Duration { return 100 * time.Millisecond } }, publishing},
		"no new hit":            {func(f *cutFacts) { f.hitCountBeforeRound = 1 }, publishing},
		"no reservation":        {func(f *cutFacts) { f.mayDeliver, f.isEpochReserved = false, false }, awaitingReservation},
		"only stale hits":       {func(f *cutFacts) { f.hasCause = false }, abandoning},
		"a late requester":      {func(f *cutFacts) { f.hasCause, f.isRequesterAwaited = false, true }, awaitingCause},
		"the last thread ended": {func(f *cutFacts) { f.hasStepEndedBuild = true }, abandoning},
	} {
		facts := cutFacts{
			hasCause: true, mayDeliver: true, hitCount: 1, hasPendingWakeups: func(bool) bool { return true }, isEpochReserved: true,
			getRoundTransit: func(bool) time.Duration { return 0 }, budgetEnd: now.Add(StopTimeout), requesterDeadline: now.Add(RequesterTimeout),
		}
		test.changeFacts(&facts)
		state, _ := chooseOutcome(facts, now)
		require.Equal(t, test.expected, state, name)
	}
}
