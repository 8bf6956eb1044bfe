# stop-rounds: stops are partial or slow without a fault

Ids: stop-rounds, pipeline-breakpoint-gives-partial-stops, storm-waits-for-unrelated-sleeps, large-report-delays-stop-of-other-build, V4. Tier 1. Status: open (no attempt yet)

**Found by** testers of e8326789.

**Symptom.** A breakpoint in a pipeline of 400 threads makes 40 to 70% of the stops partial, on four idle nodes. A storm beside unrelated sleeping threads takes up to three times as long as at 814fc310. While a build with 300,000 threads on one node stops, 7 of 8 stops of a small build with the same coordinator are partial. [At full size](../where-the-time-goes.md), 5 to 12% are.

**Cause.** From reading: each delivery round adds a hit, so the coordinator starts another until the deadline. Coalescing waits up to 50 ms for any sleep. One reader serves all builds of a controller on a node, and builds whole reports.

**Test.** `TestStopsAtABreakpointInAPipelineAreComplete` in test/stops is expected to fail. The other forms are times, and have no test.
