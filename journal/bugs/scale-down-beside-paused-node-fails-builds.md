# scale-down-beside-paused-node-fails-builds: leaving nodes do not wait for a failed successor of their threads

Tier 2. Status: fixed

**Found by** a tester of cae61b11. 6d2c6a85 has it too.

**Symptom.** Five nodes are reduced to two with `SIGTERM`, while one of those two is paused for 9 s. The three agents exit with 0 after 0.4 s of their 25, without a handover, and running builds fail with lost event logs.

**Cause.** With fewer than two successors, an agent [waited only for its last copies of artifacts](scale-down-taken-for-shutdown.md), although it still owned or backed up logs.

**Fix.** `LeavePool` always lists the node's builds, and says whether two nodes stay, dead or alive. While both hold, the agent waits for them, and then hands over as usual.

**Test.** `TestLeavingNodeWithThreadsWaitsForAFailedSuccessor` and `TestLeavingNodeWaitsForAFailedSuccessorOnlyUntilItsTimeout` (test/recovery).

**Cost.** Such an agent exits only when the dead node has returned, or after `--leave-timeout`. The response has one more field.

**Limit.** A node that returns after the timeout is too late, and so is a quorum of the controllers that returns after more than 4 s. The agents' exits then count as crashes.
