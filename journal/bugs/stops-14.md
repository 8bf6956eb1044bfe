# stops-14: a sleep on a node that joins the build late ends early

Ids: stops-14. Tier 1. Status: open

**Found by** an independent model that tested the build clock.

**Symptom.** Without any stop, a node is suspended for 1.7 s while the build places its first thread there. A thread that calls `sleep_ms(1000)` is joined 335 to 407 ms after its spawn, in 12 of 20 builds (release d0559017: 2 of 5). Its first `get_time_ms` is 1,000 ms below its parent's reading before the spawn.

**Cause.** That of [stops-13](stops-13.md), through the first directive to run: the node starts its clock at that stale reading, and runs the queued spawns before the correction arrives.

**Fix.** None. The rejected changes and the remaining idea are those of stops-13. A fix for resumes alone would miss this case.

**Test.** `TestSleepAfterALateFirstDirectiveHasItsFullDuration` in `internal/node/gate`, expected to fail.
