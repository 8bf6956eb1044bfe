# core-62: a stop that began during a recovery stayed partial

Ids: core-62. Tier 2. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** If the new owner of a shard needed over 230 ms to restore it, every `refresh` showed its threads as lost.

**Cause.** The first revision already had the new ownership, and a complete report of the owner's other shards. Neither rule of `RefreshStop` took the later report for an improvement.

**Fix.** A report is one if it has a shard that the revision shows as lost on that node.

**Test.** `TestRefreshCompletesStopThatBeganDuringARecovery` (internal/stop/epoch).

**Cost.** None.
