# programs-31: a drain waits for the requirement of an ended thread

Ids: programs-31. Tier 2. Status: fixed

**Found by** a model that read the coordinator's code

**Symptom** A relocated shard moves to the only large node for one of its threads. After that thread has ended, a drain of the node waits while the shard has other threads.

**Cause** `planner.requirements` only grew, and a requirement does not name its thread.

**Fix** The draining owner reports what its live threads need ([storage-3](storage-3.md)). The coordinator deletes the requirement when it moves the shard for that answer, and a node stops resending it once the shard has left.

Deleting a requirement once the threads that were listed at its report have ended was rejected on paper: it does not help while one of those lives, and the list may lack the waiting thread, whose shard would then leave the only node that suits it.

**Test** `TestRequirementOfAnEndedThreadBlocksNoDrain` in `test/recovery`.
