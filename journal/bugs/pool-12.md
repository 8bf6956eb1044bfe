# pool-12: a removed or emptied node confirmed a rolled-back history
Ids: pool-12. Tier 1. Status: fixed

**Found by** an independent model that tested the fix for [pool-4](pool-4.md).

**Symptom.** After a rollback of the controllers' file systems, the only nodes that had seen a lost build were removed, or started with empty directories. The next build got the lost one's id.

**Cause.** The confirmation required a report only from the nodes that were still registered, and took an empty disk for a report.

**Fix.** A node's record says whether it started without an intact `pool.json`. While the history is unconfirmed, the replicated state notes any removal of a node,
and any such registration of one that had the file. The confirmation waits for that registration, and then skips ids.

**Test.** `TestFileSystemRollbackReusesNoIDAfterTheInformedNodesAreLost` (test/operations).

**Cost.** Ids also have ten digits if a node is removed or loses its `pool.json` between a restart of most controllers and the confirmation. One more field each in the node record and the pool snapshot.

**Limit.** The node reports the missing file only in its first run, and the backup of an earlier release records no node as having had one. An emptied node then looks like one that was rolled back too, which is what [pool-4](pool-4.md) leaves.
