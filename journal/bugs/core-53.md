# core-53: a hit on a node that had missed a stop advanced the clocks of all nodes

Ids: core-53. Tier 1. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** A node was suspended for 3 s of a stop, and then hit a breakpoint. At the resume, a `receive_message` on a healthy node timed out 2.7 s early.

**Cause.** All nodes advance to the clock of the first hit, so that concurrent hits share an epoch. That reading included the time for which its node had run during the stop.

**Fix.** If the hit is more than 50 ms ahead of the coordinator's estimate, the directive has the estimate. A plain minimum was rejected: after a failover the estimate is behind by a message's delay, which would shorten the 2 ms in which hits count as concurrent.

**Test.** `TestHitAfterAMissedStopDoesNotAdvanceOtherClocks` in `internal/stop/epoch`.

**Cost.** None.
