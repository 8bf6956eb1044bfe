# false-lag: a healthy node is blamed for the stops of one build

Ids: false-lag, breakpoint-fails-test-of-other-build, large-stop-restarts-commands-of-other-build, printing-thread-evicts-healthy-node. Tier 2. Status: open (no attempt yet)

**Found by** testers of e8326789.

**Symptom.** A node counts as lagging after partial stops that [the protocol](stop-rounds.md), a build with 200,000 threads on it, or a thread that prints every 2 ms has caused. The commands of other builds on it are killed and start again, and a test that has used the network under `--label` fails.

**Cause.** From reading: a late report counts against its node, whatever has delayed it.

**Test.** `TestNodeIsNotBlamedForTheSizeOfABuild` in test/stops is expected to fail.
