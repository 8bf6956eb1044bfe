# pool-4: a restore reused build ids if the first node had not seen the lost builds
Ids: pool-4. Tier 1. Status: fixed

**Found by** an independent model that tested the fix for [operator-4](operator-4.md).

**Symptom.** Two nodes that had been off since before the backup started first, and a new build got the id of a lost one.

**Cause.** One session with any node confirmed the pool's last build id.

**Fix.** A controller that starts allocates no id until each registered node has connected or is unreachable, and a majority has connected with some knowledge of builds. After 15 s one node suffices, so that a pool that has lost most of its nodes still works.
The steps for a restore now start the nodes first.

`raft.db` also records its own inode number and creation time, which a copy does not keep. If some controller has a copy, and too few have their originals to overlap every quorum,
the first command raises the last build id to the Unix time in seconds. That needs no node. It assumes a clock that has not gone back, and at most one build a second on average since any earlier restore; the nodes still cover the other cases.

The snapshot of a file system keeps the inode, and earlier releases did not record it. So the marker of a controller that finds no ready peer makes the history unconfirmed, in the replicated state.
It is confirmed once every registered node has reported its last build. If a build needs an id or is queued before that, the confirmation skips ids in the same way.

**Test.** `TestFileSystemRollbackReusesNoIDWhileTheInformedNodesAreDown`, `TestRestoredPoolWaitsForNodesThatKnowTheLostBuilds` and `TestRestoreWithoutAnyInformedNodeReusesNoID` (test/operations).

**Cost.** A restarted controller leaves submissions to the others for 2 s if a node is down, and for 15 s if most are.
Build ids have ten digits after a restore, and also after most controllers' directories were copied to other disks at once, or most controllers restarted while a registered node stayed down.

**Left.** If the nodes are rolled back too, no member has any trace of the lost build, and every disk and message equals that of a pool that was switched off. `TestFileSystemRollbackWithoutAnyInformedNodeReusesNoID` shows it.
The new build gives its own result; only a user who kept the old id can confuse the two. No fix can keep ids consecutive across an ordinary restart, which `TestRestoreWithoutAnyInformedNodeReusesNoID` requires.
Skipping ids at every restart of a whole pool would close the gap. It was rejected because each local cluster would have ten-digit ids from its second start.

**Wrong guess.** That no restored state can be told from a current one.

**End.** Fixed: every restart of all controllers skips ids. See [the declared history](../declared-pool-history.md).
