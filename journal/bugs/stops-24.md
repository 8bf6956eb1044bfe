# stops-24: a sleep to a computed deadline ends late after a resume on a slow link

Ids: stops-24. Tier 1. Status: fixed

**Found by** an independent model that tested the fix of [stops-18](stops-18.md). Release d0559017 does not have the bug.

**Symptom.** A node has a one-way latency of 400 ms from within a stop until 1.5 s after the resume. `sleep_ms(deadline - get_time_ms())` there ends 400 to 404 ms after the deadline, in 6 of 6 rounds. `sleep_until_ms(deadline)` is exact.

**Cause.** The clock starts with a lag, which `startClock` records. The next timely reading extends every relative sleep by that lag, also one whose duration was computed from the lagging clock.

**Failed attempt.** Without `RecordLag`, the test below meets its deadline, but the sleep of 1 s in `TestSustainedDelayDefersNoResumeAndShortensNoSleep` ends after 10 ms. Exempting only the sleeps right after `get_time_ms` was rejected from the code: the node cannot distinguish them from `start = get_time_ms(); sleep_ms(700)`, which would end early. An early end is worse than a late one. A fix for both has to remove the lag, which is the open part of [stops-13](stops-13.md).

**Test.** `TestSleepFromALaggingReadingEndsAtItsDeadline` in `internal/node/gate` is expected to fail.

**Closed.** Fixed by two clocks, which replace the deferral of resumes and its tests. See [the decision](../frozen-log-and-two-clocks.md).
