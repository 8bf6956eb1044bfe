# stops-19: a sleep ends early if a stop for a hit follows a late resume

Ids: stops-19. Tier 1. Status: fixed

**Found by** an independent model that tested the fix of [stops-13](stops-13.md).

**Symptom.** A breakpoint hits twice, and a node's links have a delay of 900 ms from one resume to the next. A request that its thread answers after `sleep_ms(700)` has its reply after 400 ms, and `get_time_ms` is 500 ms before the sender's reading.

**Cause.** `coalesceDeferredRun` started the clock at the second hit's reading and opened the shards, although that stop had ended. Messages from after its resume woke threads at that reading, and the next reading skipped over their sleeps.

**Fix.** A directive to stop for a hit carries its send time too. If it is late by `epoch.StopTimeout` (230 ms), after which a stop is published without the node, a deferred gate stays closed.

**Test.** `TestStopThatMayHaveEndedAdmitsNoEnvelopesAfterALateResume`. On real processes, 8 of 8 rounds had an early reply before the fix, and none of 16 after it.

**Cost.** The threads of such a node get no time slice in that stop, so their hits can fall into the next one.
