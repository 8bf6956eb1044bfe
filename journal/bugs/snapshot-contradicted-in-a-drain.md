# snapshot-contradicted-in-a-drain: the pending messages contradict a snapshot

Ids: snapshot-contradicted-in-a-drain. Tier 1. Status: open (seen once, not reproduced)

**Found by** a tester of 62b20c7a, whose builds were paused while nodes were drained.

**Symptom.** `allstop/snapshot` failed with "the nodes list 1 messages to thread 42, but reported 2 at the stop". The error came 7 ms after a placement round within the stop. The next revision was readable.

**Cause.** Unknown. 877 further stops beside about 410 drains and departures did not repeat it.

**Test.** None, since it has not been reproduced.
