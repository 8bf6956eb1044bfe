# partitions-11: a sleep until a deadline starts again after a move
Ids: partitions-11. Tier 3. Status: open

**Found by** an independent model that tested partitions and moves.

**Symptom** `sleep_ms(deadline - get_time_ms())` sleeps its whole duration again if its thread moves to another node, as in a drain, and so ends late.

**Cause** Not traced.

**Fix** None.

**Test** `TestSleepUntilDeadlineEndsOnTimeAfterDrain` (test/recovery; it depends on timing). A sleep of 8 s with a drain after 4 s ended 4,096 ms and 4,258 ms late.
