# false-lag: a healthy node is blamed for the stops of one build

Ids: false-lag, breakpoint-fails-test-of-other-build, large-stop-restarts-commands-of-other-build, printing-thread-evicts-healthy-node. Tier 2. Status: fixed

**Found by** testers of e8326789.

**Symptom.** A node counted as lagging after partial stops that [the protocol](stop-rounds.md), a build with 200,000 threads on it, or a thread that prints every 2 ms had caused. The commands of other builds on it were killed and started again, and a test that had used the network under `--label` failed.

**Cause.** A late report counted against its node, whatever had delayed it, and the handover off that node did not wait for commands.

**Fix.** Missed stops count only together with stalls of the machine, and the rank of a report no longer counts. A shard leaves a lagging node once it runs no command. [Lag verdicts](../lag-verdicts.md) has the figures.

**Test.** `TestNodeIsNotBlamedForTheSizeOfABuild` in test/stops, `TestLeavingALaggingNodeEndsAndDelaysNoCommand` in test/recovery, and `TestMissedStopsAreLagOnlyTogetherWithStalls` in internal/node/health.

**Cost.** A node that stalls is left one stall later. A shard whose commands always overlap stays on it. `Handover` has a new field.
