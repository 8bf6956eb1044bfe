# stops-1: the restart of a thread with a spilled history never ended

Ids: stops-1. Tier 1. Status: fixed

**Found by** an independent model that tested the fix of core-3.

**Symptom.** `restart` succeeded, the thread stayed in its first attempt, and the build hung.

**Cause.** Since core-3 the request stays set until the rewind is recorded. It interrupted the reads of the history that plan this rewind, which then began again.

**Fix.** The request interrupts nothing while the thread plans its restart.

**Test.** `TestRestartOfAThreadWithASpilledHistoryEnds`.

**Cost.** None.
