# core-13: a storm at a breakpoint with a hit count split into two epochs

Ids: core-13. Tier 1. Status: fixed

**Found by** an independent model that tested stops, messages and logs.

**Symptom.** 200 threads that woke together gave 19 stops for 10 storms.

**Cause.** A thread waited for the coordinator's count, and the gate closed meanwhile.

**Fix.** A pass within a thread's first time slice keeps the gate in Closing until it is answered, within the deadline of coalescing.

**Test.** `TestPassesOfAStormHitInOneEpoch`.

**Cost.** Such a stop takes one more round trip.
