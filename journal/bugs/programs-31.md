# programs-31: a drain waits for the requirement of an ended thread

Ids: programs-31. Tier 2. Status: open

**Found by** a model that read the coordinator's code

**Symptom** A relocated shard moves to the only large node for one of its threads. After that thread has ended, a drain of the node waits while the shard has other threads.

**Cause** `planner.requirements` only grows, and a requirement does not name its thread.

**Fix** None. Deleting a requirement once the threads that were listed at its report have ended was rejected on paper: it does not help while one of those lives, and the list may lack the waiting thread, whose shard would then leave the only node that suits it. The shard's owner has to report what its live threads need, which the remainder of [storage-3](storage-3.md) needs too.

**Test** `TestRequirementOfAnEndedThreadBlocksNoDrain` in `test/recovery`, as an expected failure.
