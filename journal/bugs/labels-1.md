# labels-1: a thread waits for ever once the last node with its labels is removed

Tier 2. Status: open

**Found by** reading, during [the fix for new spawns](spawn-waits-forever-after-label-removal.md).

**Symptom.** A thread that already exists goes on waiting after its last suitable node has been removed. `ps` names the labels, and the thread continues if such a node joins.

**Cause.** The coordinator checks for a registered node only when it places a thread.

**Not attempted.** A node without the labels would have to recover the shard and fail its threads.

**Test.** `TestThreadDoesNotWaitForLabelsThatNoRegisteredNodeHas` (internal/control/coordinator) is expected to fail.
