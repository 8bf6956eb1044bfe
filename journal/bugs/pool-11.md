# pool-11: a queued build ran again after a file system rollback
Ids: pool-11. Tier 3. Status: fixed

**Found by** an independent model that tested the fix for [operator-44](operator-44.md).

**Symptom.** A build was queued at the snapshot of the controllers' file systems, and then ran or was killed. After the rollback it ran, although every node had seen its end.

**Cause.** A node wrote `pool.json` only for a new marker, build id or controller count. The saved command index was from before the snapshot, so the histories looked compatible.

**Fix.** A higher command index also causes a write.

**Test.** `TestFileSystemRollbackRunsNoQueuedBuildTwice` (test/operations).

**Cost.** More synced writes of `pool.json`, still at most one a second.

**Limit.** A node that crashes forgets the commands of up to its last second, and then counts as one that has not seen them.
