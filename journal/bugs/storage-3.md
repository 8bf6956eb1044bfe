# storage-3: a shard's selector is not what its live threads need

Ids: storage-3, storage-17, storage-16, operator-10, partitions-6. Tier 2. Status: fixed

**Found by** three independent models, which tested artifacts, network faults and the operator's commands

**Symptom** After a crash or drain, a thread fails on a node that is too small (3), or waits for a large node that it no longer needs (17). A shard without threads blocks a drain (16, operator-10), or keeps its results out of reach (partitions-6), because no other node has its labels.

**Cause** A shard moved only to a node that matched the selector with which it was created.

**Fix** A shard that has lost its owner prefers that selector, then its labels alone, and if it has no known thread, any node. A node that has taken over a shard runs no thread or regeneration that it does not suit. It tells the coordinator what is missing, which moves the shard again or shows why the build waits. The coordinator's list of threads may be incomplete, so only the node's check is needed for correctness.

A drain at first still demanded the original selector. If no node matches that, each placement round now asks the draining owner what its live threads need: the size of their largest commands. Moving the shard without asking was rejected on paper, since that kills a running command that no other node can repeat.

**Test** `TestDrainWaitsForCommandsThatNeedTheLargeNode`, `TestRecoveredThreadWaitsForALargeNodeOnlyWhileItNeedsOne`, `TestThreadThatHasMovedToTheOnlyLargeNodeSurvivesIt`, `TestLabelOfAnEndedThreadBlocksNoRecovery` and `TestLabelOfAnEndedThreadBlocksNoDrain` in `test/recovery`.

**Cost** A shard may move twice, which restarts its running commands. Wire format: `LeaseRequest.waiting_shard` and `draining_shard`, `ControllerFrame.requirement_request`.

**What is left** A drain of the only large node waits for the end of each live thread that has once needed it. `TestDrainMovesAThreadThatNoLongerNeedsTheLargeNode` in `test/recovery` shows that, as an expected failure.

**Failed attempt** A thread's requirement ended at its next wait or smaller command. That stranded threads between two large commands ([threads-12](threads-12.md)), and was reverted. The runtime does not know which commands a thread will run.

**Closed.** With the [handover](../handover.md), a drain waits only for a large command that runs, and a thread that needs the node again returns to it. `TestDrainMovesAThreadThatNoLongerNeedsTheLargeNode` now asserts that.
