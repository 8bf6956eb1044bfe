# pool-4: a restore reused build ids if the first node had not seen the lost builds
Ids: pool-4. Tier 1. Status: partly fixed (after the rollback of a file system, or with an earlier release's backup, an id is reused if no node that saw it starts in time)

**Found by** an independent model that tested the fix for [operator-4](operator-4.md).

**Symptom.** Two nodes that had been off since before the backup started first, and a new build got the id of a lost one.

**Cause.** One session with any node confirmed the pool's last build id.

**Fix.** A controller that starts allocates no id until each registered node has connected or is unreachable, and a majority has connected with some knowledge of builds. After 15 s one node suffices, so that a pool that has lost most of its nodes still works.
The steps for a restore now start the nodes first.

`raft.db` also records its own inode number and creation time, which a copy does not keep. If some controller has a copy, and too few have their originals to overlap every quorum,
the first command raises the last build id to the Unix time in seconds. That needs no node. It assumes a clock that has not gone back, and at most one build a second on average since any earlier restore; the nodes still cover the other cases.

**Test.** `TestRestoredPoolWaitsForNodesThatKnowTheLostBuilds` and `TestRestoreWithoutAnyInformedNodeReusesNoID` (test/operations).

**Cost.** A restarted controller leaves submissions to the others for 2 s if a node is down, and for 15 s if most are.
Build ids have ten digits after a restore, and also after most controllers' directories were copied to other disks at once.

**Left.** The snapshot of a file system or virtual machine keeps the inode, and earlier releases did not record it. Only a node can then tell of a lost id. `TestFileSystemRollbackWithoutAnyInformedNodeReusesNoID` shows it. The new build gives its own result.
Such a start looks like any restart of all controllers, so a fix would have to skip ids at each of those. Waiting for every node would let one dead node block all builds.

**Wrong guess.** That no restored state can be told from a current one.
