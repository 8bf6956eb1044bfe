# stop-rounds: stops are partial or slow without a fault

Ids: stop-rounds, pipeline-breakpoint-gives-partial-stops, storm-waits-for-unrelated-sleeps, V4. Tier 1. Status: partly fixed (a saturated machine can still miss a stop)

**Found by** testers of e8326789.

**Symptom.** A breakpoint in a pipeline of 400 threads makes 40 to 70% of the stops partial, on four idle nodes. A storm beside unrelated sleeping threads takes up to three times as long as at 814fc310. While a build with 300,000 threads on one node stops, 7 of 8 stops of a small build with the same coordinator are partial. [At full size](../where-the-time-goes.md), 5 to 12% are, and 4 to 5% after the fix.

**Cause.** Each delivery round added a hit, so the coordinator started another until the deadline. A node counted its time for coalescing from the arrival of its directive, and waited for the sleeps and turns of all threads. One reader served all builds of a controller on a node, and built whole reports.

**Fix.** Coalescing and its rounds end in the middle of the stop's budget, and wait only for threads that can reach a breakpoint. [coalescing](../coalescing.md#half-of-the-budget-and-only-threads-that-can-hit) has the rule and the figures. Each build's frames now have a goroutine of their own.

**Test.** `TestStopsAtABreakpointInAPipelineAreComplete` in test/stops, `TestEveryDeliveryRoundEndsWithinTheBudget`, `TestDelayOfTheDirectiveCountsAgainstCoalescing` and `TestSleepOfAThreadThatCannotHitIsNeitherAwaitedNorEnded`.
The simulation has both storms. Of 12 seeds, 12 find the mutant `round-until-deadline`, 7 `round-with-slow-node` and 11 `stop-awaits-every-sleep`.
