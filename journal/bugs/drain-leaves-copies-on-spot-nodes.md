# drain-leaves-copies-on-spot-nodes: a drain left all copies on spot nodes

Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** `drain` returned although the other regular nodes had refused the artifact for lack of room. `nodes` still claimed the loss of the spot nodes.

**Cause.** `IsDrained` asked only for two nodes that had not refused.

**Fix.** It requires sufficient holders for each synced artifact and each output of a running build. See [the decision](../sufficient-holders.md).

**Test.** `TestDrainWaitsForRoomOutsideTheSpotNodes`, `TestCopiesOfGeneratedPoolsSurviveEveryToleratedFailure` (internal/store/artifact).

**Cost.** Such a drain waits until there is room.
