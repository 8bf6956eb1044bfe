# stops-13: a sleep on a node that has resumed late ends early

Ids: stops-13. Tier 1. Status: fixed

**Found by** an independent model that tested the build clock.

**Symptom.** A node is suspended for 1.85 s across a resume. A request that its thread answers after `sleep_ms(1000)` has its reply after 124 to 434 ms, in 5 of 5 rounds (release d0559017: 2 of 5). `get_time_ms` at the receipt is up to 1,746 ms before the sender's reading.

**Cause.** `moveGate` opens the gate at the stale reading of the queued directive, and the thread runs before `correctClock` has made its round trip. `FollowPeer` ignores the sender's reading, which is 250 ms or more ahead. The correction then skips over the sleep, since `extendTimeouts` extends only timeouts.

**Fix.** Heartbeats carry the monotonic clocks of both ends, from which a session keeps their offset (`monotonic.DelayEstimator`). A directive to run carries the controller's monotonic clock too, so the node knows how late it is. If that is more than 50 ms, the node keeps its gate closed and asks for a new directive (`deferStaleRun`). So it does if such a directive has set back the clock of an open gate. [stops-18](stops-18.md) bounds that wait. If a stop for a hit comes first, the node's threads still get their time slice in it, unless that stop is late too ([stops-19](stops-19.md)). If the coordinator fails, its successor directs the node as any other.

A node that had missed both a stop and its resume had the same symptom: `DropLead` moved its new sleeps back to the stop's reading, and the next reading skipped over them. Skipped time now restores what `DropLead` has taken.

Rejected from the code, without a run:

- Extending sleeps by the skipped time leaves the readings wrong, and makes `sleep_ms(deadline - get_time_ms())` miss its deadline after every correction.
- Following any peer's reading adopts the lead of a node that has missed a stop, and so makes timeouts fire early, as in core-53.
- Adding the delay to the reading ends sleeps early if the next stop has already begun.
- A round trip at every resume, for the gate or only for the builtins that use the clock, delays healthy nodes and spreads their concurrent hits.

**Test.** `stale_reading_test.go` in `internal/node/gate`, and `TestNodeThatResumesLateReadsNoStaleClock` in `test/stops`, which fails in 2 of 5 runs without the fix. On real processes, 15 of 15 replies were early before the fix and none after it. That covers a suspension across the resume, one across both pause and resume, and a build whose coordinator was killed during a suspension.

**Open.** A node starts its clock at the stale reading if its link has a sustained delay, or if the answer to its request is late or missing. `get_time_ms` then lags by that delay. The next directive to run extends sleeps by the time that it skips, but from the code, a stop for a hit that comes first can still shorten them. Asking repeatedly was tried: it caused stops-18, and ended with a reading that was as stale. `TestClockHasNoLagAfterAResumeWithASustainedDelay` is expected to fail.

**Cost.** A node that gets a directive to run more than 50 ms late starts a round trip later, by at most 1 s. Heartbeats grow by 9 and 18 bytes, and directives to run by 9. A delay below the limit remains a skew between the nodes' clocks, by which a correction can shorten a sleep in real time.

**Closed.** Fixed by two clocks, which replace the deferral of resumes and its tests. See [the decision](../frozen-log-and-two-clocks.md).
