# wait-sets-fail-other-build: the sets of `wait_any_thread` failed another build

Ids: wait-sets-fail-other-build. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** 2,000 threads that waited for the same 4,000 made the node fail a smaller build.

**Cause.** No build was charged for the members of those sets.

**Fix.** Each member counts 160 bytes in its shard's size.

**Test.** `TestEstimateCoversWaitSetsAndLinks`.

**Cost.** None.
