# stops-14: a sleep on a node that joins the build late ends early

Ids: stops-14. Tier 1. Status: fixed

**Found by** an independent model that tested the build clock.

**Symptom.** Without any stop, a node is suspended for 1.7 s while the build places its first thread there. A thread that calls `sleep_ms(1000)` is joined 335 to 407 ms after its spawn, in 12 of 20 builds (release d0559017: 2 of 5). Its first `get_time_ms` is 1,000 ms below its parent's reading before the spawn.

**Cause.** That of [stops-13](stops-13.md), through the first directive to run: the node starts its clock at that stale reading, and runs the queued spawns before the correction arrives.

**Fix.** That of stops-13, which covers every directive that starts the clock.

**Test.** `TestSleepAfterALateFirstDirectiveHasItsFullDuration` in `internal/node/gate`. On real processes, the sleep ended early in 5 of 10 builds before the fix, and in none of 10 after it.

**Cost.** See stops-13.
