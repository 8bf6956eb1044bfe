# two-node-loss-fails-build: the loss of two nodes failed a build

Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** Killing two of eight nodes failed a build whose outputs were not reproducible, although `nodes` tolerated two.

**Cause.** Outputs had two copies.

**Fix.** They have as many as a sync. The simulation no longer exempts that failure, and requires three copies of each output. See [the decision](../sufficient-holders.md).

**Test.** `TestCopiesOfGeneratedPoolsSurviveEveryToleratedFailure`, `TestThirdCopyMakesRoomForASecond` (internal/store/artifact); the simulation with `--groups`.

**Cost.** In the decision.
