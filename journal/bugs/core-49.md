# core-49: on a failed disk, save_checkpoint returned without syncing an artifact, which was then lost

Ids: core-49. Tier 1. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** A node's disk began to return EIO while a thread wrote artifacts and saved checkpoints. The build succeeded, but `artifact get` did not find one of the digests.

**Cause.** The regeneration on the failed disk counted as a loss ([core-41](core-41.md)), and a checkpoint skips what is lost for good.

**Fix.** That of core-41.

**Test.** `TestCheckpointSyncsAnArtifactOfABrokenDisk` (test/operations) failed before the fix.

**Cost.** As for core-41.
