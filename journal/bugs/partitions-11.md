# partitions-11: a sleep until a deadline started again after a move

Ids: partitions-11. Tier 3. Status: fixed

**Found by** an independent model that tested partitions and moves.

**Symptom.** `sleep_ms(deadline - get_time_ms())` of 8 s ended 4 s late after a drain.

**Cause.** A sleep counts from the time reading just before it, but a replay did not restore that reading.

**Fix.** The replay restores it.

**Test.** `TestSleepUntilDeadlineEndsOnTimeAfterDrain` in `test/recovery`.

**Cost.** None.
