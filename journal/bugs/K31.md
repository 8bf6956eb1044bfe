# K31: a storm splits if a node stalls, or if a tree wakes it

Ids: K31. Tier 1. Status: open

**Found by** the project's own journal.

**Symptom.** A node that stalls for 150 ms gives 175 + 25 hits. Without any stall, a tree of 63 threads on 6 nodes gave 22 and 8 hits in its first stop.

**Cause.** A stalled node misses the stop's deadline. A stop waits for the envelopes of one waker, so deeper levels of a tree fall into later epochs.

**Fix.** None was attempted. A tree needs a detection of the end of the broadcast within the stop's 230 ms. No hit is lost: `TestStalledNodeJoinsTheStorm` shows that `refresh` adds those of a stalled node. The script does not refresh, so no change can make it pass while a stop is published within 300 ms.

**Test.** `TestStormThatATreeWakesIsOneEpoch`, an expected failure.

**Cost.** None.
