# scale-down-loses-synced-artifacts: a scale-down lost synced artifacts

Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** Three of seven idle nodes got `SIGTERM`, sent nothing, and exited with 0. Ten synced artifacts were lost.

**Cause.** A leaving node hashed all its unsynced outputs before its first request, and then sent last copies and evictable ones in map order. An incomplete handover did not change the exit code.

**Fix.** `artifact.Departure` first gives a node that stays one copy of each synced or backed-up artifact, and the agent exits with 3 if it cannot. Evictable copies go last, are verified batch by batch, and are given up after 60% of the timeout. See [the decision](../sufficient-holders.md).

**Test.** `TestNodesThatLeaveTogetherGiveAwayTheirLastCopies`, `TestDepartureReportsALastCopy`, `TestEvictableCopiesAreHandedOverLast` (internal/store/artifact); `TestNodeThatCannotGiveAwayItsArtifactsExitsWithAnError` (test/recovery).

**Cost.** Repair on a leaving node waits for that first copy.
