# core-48: after a restart, `sleep_ms(deadline - get_time_ms())` slept its whole duration again

Ids: core-48. Tier 3. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** A thread slept until 5,000 ms in that way, sent a message and was restarted. The new attempt woke at 10,060 ms.

**Cause.** The fix of partitions-11 restored the time reading in `replayCall`, but not in `redoCall`. From reading, the end of a time slice between the two calls discarded it too.

**Fix.** `updateTimeReading` (internal/node/timed_waits.go) follows every call, whatever has answered it. The reading expires after a number of instructions instead of at a yield.

**Test.** `TestRetryDoesNotRepeatASleepUntilAPastDeadline` in `test/recovery`.

**Cost.** None.
