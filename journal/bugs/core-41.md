# core-41: one failed disk made reproducible artifacts count as lost

Ids: core-41. Tier 1. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** A node's data disk began to return EIO. Until its shard had moved, readers on healthy nodes were told that its artifacts were lost. With `check = False` they got `None`, and the build succeeded.

**Cause.** `node.Regenerate` answered every error with `codes.DataLoss`. Unlike a thread's own operation, a regeneration did not wait for its shard to leave a full or broken disk.

**Fix.** A failed regeneration waits for that eviction, and the reader follows the shard.
Only a different digest, a missing lineage record or a lost input counts as a loss. Any other error fails the reader with its cause.

**Test.** `TestRegenerationLeavesABrokenDisk` and `TestRegenerationThatOnlyABrokenDiskCouldServeReportsNoLoss` (test/operations). Both builds returned `None` before the fix.

**Cost.** One probe of the disk after each failed regeneration, and a wait of up to 5 s if that disk is full or broken.
