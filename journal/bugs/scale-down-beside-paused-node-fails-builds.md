# scale-down-beside-paused-node-fails-builds: leaving nodes do not wait for a failed successor of their threads

Tier 2. Status: open

**Found by** a tester of cae61b11. 6d2c6a85 has it too.

**Symptom.** Five nodes are reduced to two with `SIGTERM`, while one of those two is paused for 9 s. The three agents exit with 0 after 0.4 s of their 25, without a handover, and running builds fail with lost event logs.

**Cause.** With fewer than two successors, an agent [waits only for its last copies of artifacts](scale-down-taken-for-shutdown.md), although it still owns or backs up logs.

**Not attempted.** `LeavePool` would also have to list the node's builds, and say whether the dead nodes that stay would make two successors. The agent would then wait for them until its timeout.

**Test.** `TestLeavingNodeWithThreadsWaitsForAFailedSuccessor` (test/recovery) is allowed to fail.
