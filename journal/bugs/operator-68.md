# operator-68: a failure cut lacked the threads that a drain was moving

Ids: operator-68. Tier 2. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** A build that failed or was killed during a drain had `1 thread lost (recovering on n5)` in its cut, with all nodes alive.

**Cause.** Placement ends with the decision to end the build, so the moved shard was never activated. The coordinator also took a node's first part, which is sent after 170 ms even if a thread is still replaying.

**Fix.** While it waits for the parts, the coordinator activates the generations that are ready. A node that is restoring a shard or replaying sends `partial_cut`, which is used only if the full part misses the 6 s. The first version still failed once, because an ending build dropped the event that reports readiness.

**Test.** `TestFailureCutHasThreadThatADrainIsMoving` (test/operations), `TestCutActivatesMovedShardAndWaitsForItsPart` (internal/control/coordinator).

**Cost.** A build that fails or is killed during a move or a recovery ends after the replay, at most 6 s later. Its gates are closed meanwhile.
