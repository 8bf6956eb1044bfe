package epoch

import "time"

// This file decides, from facts alone, what an unpublished stop does next. publication.go gathers the facts and acts.
//
// A stop has one budget, StopTimeout, for all its reports and delivery rounds, and no event extends it. It waits
// beyond that only while it would have nothing true to show: no shard, no list of a shard's threads, or no cause.

// stopState is the state of a stop in PhaseStopping.
type stopState uint8

const (
	// awaitingPlacement lasts until main has a node.
	awaitingPlacement stopState = iota
	// awaitingReports lasts until every member that is in contact has reported all its threads as stopped.
	awaitingReports
	// awaitingThreadLists lasts until every shard of an earlier term has sent its threads and log lines.
	awaitingThreadLists
	// awaitingCause lasts until the requester has reported its hit, which would otherwise only cause this stop again.
	awaitingCause
	// awaitingReservation lasts until the controllers have reserved the number of the epoch. It has no deadline.
	awaitingReservation

	// A stop leaves the following states at once.
	merging
	delivering
	abandoning
	publishing
)

const (
	// maxSpeculativeRoundCount bounds the rounds that follow no new hit. It covers a binary tree of 2,047 threads.
	maxSpeculativeRoundCount = 10
	// minSpareBudget is the remaining budget above which a stop also runs delivery rounds that may add no hit.
	minSpareBudget = ReportTimeout
	// minRoundBudget is the remaining budget above which a stop runs any round. A round discards reports, so it must end in time.
	// With half of the budget, it may take as long as all reports and rounds before it together.
	minRoundBudget = StopTimeout - CoalescingTimeout
	// roundTransitPercent is the budget that a round needs, relative to the transit time of its slowest node.
	// It has two round trips: that of the directive and the report, and that of the commit of a hit.
	roundTransitPercent = 250
	// MinLimitedStopDuration is the shortest time from the opening of an epoch after which a slow link can end coalescing or prevent a round.
	MinLimitedStopDuration = CoalescingTimeout / 2
)

// waitFacts holds what a stop lacks before its reports are worth merging, each with the time at which it stops waiting for that.
type waitFacts struct {
	lacksShards, lacksReports, lacksThreadLists   bool
	placementDeadline, budgetEnd, listingDeadline time.Time
}

// chooseWait returns the first state whose wait is not over, with its deadline, or merging.
func chooseWait(f waitFacts, now time.Time) (state stopState, deadline time.Time) {
	switch {
	case f.lacksShards && now.Before(f.placementDeadline):
		return awaitingPlacement, f.placementDeadline
	case f.lacksReports && now.Before(f.budgetEnd):
		return awaitingReports, f.budgetEnd
	case f.lacksThreadLists && now.Before(f.listingDeadline):
		return awaitingThreadLists, f.listingDeadline
	}
	return merging, time.Time{}
}

// cutFacts describes the merged reports.
type cutFacts struct {
	// hasStepEndedBuild is set if the stop is only for a step that has ended the last thread.
	hasStepEndedBuild bool
	// hasCause is set if a hit is current, or the stop needs none.
	hasCause, isRequesterAwaited bool
	// mayDeliver is set if a hit opened the epoch while the whole build ran, and no member is awaited.
	mayDeliver bool
	// hitCountBeforeRound is the number of hits before the last of roundCount delivery rounds.
	hitCount, hitCountBeforeRound, roundCount int
	// hasPendingWakeups is a function because it scans all messages in flight. Its argument is that of ListPendingWakeups.
	hasPendingWakeups func(isSpeculative bool) bool
	// getRoundTransit returns the longest transit time, in this stop, of the nodes of those wakeups.
	getRoundTransit              func(isSpeculative bool) time.Duration
	isEpochReserved              bool
	budgetEnd, requesterDeadline time.Time
}

// chooseOutcome returns the state that follows merging, with its deadline if it has one.
func chooseOutcome(f cutFacts, now time.Time) (state stopState, deadline time.Time) {
	switch {
	case f.hasStepEndedBuild, !f.hasCause && !f.isRequesterAwaited:
		return abandoning, time.Time{}
	case !f.hasCause && now.Before(f.requesterDeadline):
		return awaitingCause, f.requesterDeadline
	case f.needsRound(now) && f.hasRoundBudget(now):
		return delivering, time.Time{}
	case !f.isEpochReserved:
		return awaitingReservation, time.Time{}
	}
	return publishing, time.Time{}
}

// hasSpareBudget is false for one hit alone, which is no sign of a storm.
func (f cutFacts) hasSpareBudget(now time.Time) bool {
	return f.hitCount > 1 && f.budgetEnd.Sub(now) > minSpareBudget
}

// hasLateRelays reports whether wakeups through other code are pending when the time for them is over.
func (f cutFacts) hasLateRelays(now time.Time) bool {
	return f.mayDeliver && f.hitCount > 1 && !f.hasSpareBudget(now) && f.hasPendingWakeups(true)
}

func (f cutFacts) hasRoundBudget(now time.Time) bool {
	return f.budgetEnd.Sub(now) > max(minRoundBudget, f.getRoundTransit(f.hasSpareBudget(now))*roundTransitPercent/100)
}

// needsRound is true while wakeups are pending and rounds add hits. Other rounds need spare budget.
func (f cutFacts) needsRound(now time.Time) bool {
	hasNewHit := f.hitCount > f.hitCountBeforeRound
	return f.mayDeliver && (hasNewHit || f.hasSpareBudget(now) && f.roundCount < maxSpeculativeRoundCount) && f.hasPendingWakeups(f.hasSpareBudget(now))
}
