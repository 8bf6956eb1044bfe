# operator-11: disks had no pool identity
Ids: operator-11, operator-2, operator-7. Tier 1. Status: partly fixed (`cluster up` adopts another pool's node directory from before 814fc310)

**Found by** an independent model that tested the operator's tools.

**Symptom.** One controller with the disk of an earlier pool was healthy, served that pool's results, and made nodes delete synced artifacts. A node that moved with its directory served its old pool's artifacts.

**Cause.** Raft takes two logs for equal up to an entry with the same index and term, and two pools use the same numbers. A node's pins named only a build's number.

**Fix.** Each controller process commits a marker with a random id before its first command (`base/poolhistory`). The first marker is the pool's id.
Controllers compare histories in each status, and ignore a peer that does not match, so a foreign disk never completes recovery and publishes no view.
A node stores the history in `pool.json`, and neither serves nor deletes anything until a controller with a quorum has shown a compatible one.

Migration: the first start commits the first marker, and nodes adopt it. A controller that later comes with a disk without markers cannot show which pool it is from.
Once a majority of the others agree on an id, it keeps the file as `raft.db.unidentified` and catches up from an empty disk.

A node that has builds but no intact `pool.json` describes up to 64 of its trace segments, which have times in microseconds and which the builds' records list. One listed segment proves that the directory is this pool's.
Otherwise, one from outside the time in which its build ran shows that it is not. Without either, the directory is adopted only if the pool has a record of that node that lacks the file, or any record of it if the file is damaged or deleted. [operator-38](operator-38.md) adds one case.
The file has a checksum: an altered marker id had looked like a restore, and made the node delete synced artifacts. An unreadable file counts as damaged; it had kept the node from starting.

**Test.** `TestReleasedNodeDirectoryOfAnotherPoolIsRefused` and `TestReleasedNodeDirectoryThatIsReplacedDuringTheUpgradeIsRefused` (test/upgrade), `TestNodesWithADamagedPoolIdentityKeepTheirArtifacts`, `TestDirectoryOfAnotherPoolWithADamagedIdentityIsRefused` and `TestMembersRefuseDisksOfAnotherPool` (test/operations), `TestReleasedDiskJoinsMigratedPool` and `TestReleasedPoolOpensWhole` for all three releases (test/upgrade), `TestCheckCompatible`.

**Cost.** One Raft entry for each start of a controller, and one more connection to each controller for each start of a node. A node that starts serves nothing until the controllers have a quorum.
At most one synced write of `pool.json` a second. Wire protocol 5, pool snapshot 2. The nodes of a pool that is created anew need empty directories, and so does a node without a listed trace segment that was removed before the upgrade, or returns to a directory from before it.
A start without an intact `pool.json` reads the first bytes of synced artifacts until it has found 64 trace segments.

**Left.** A foreign directory that is in place at the upgrade, under the name of a member, is adopted if it has no trace segment of a build id that this pool retains, or only ones from the same time as this pool's builds of those ids
(`TestReleasedNodeDirectoryWithoutTracesThatIsReplacedDuringTheUpgradeIsRefused`). The same holds for one with a damaged `pool.json`.
The controllers have no list of the artifacts that programs synced, and refusing all such directories would lose those artifacts.

**Why no complete fix exists.** Take two histories under an earlier release. In one, build 1 of this pool syncs an artifact to `n1` and `n2`, and `n2` loses its disk during the upgrade.
In the other, build 1 of another pool syncs it, and that pool's directory is put in the place of `n1`'s, while `n2` loses its disk as before.
A pin record has only a digest, a size, a kind and a group that depends on node names, and the controllers record no digest that a program syncs without returning it. So every disk and message is the same in both.
The first requires serving the artifact, since it was synced and only one node failed. The second forbids it.
Asking the other nodes for the same pins would decide more cases, but would refuse exactly the directory that holds a last copy.

**Independent check.** Another model read this argument. It holds only if the two pools' builds ran at the same time. Otherwise the times of the directory's files differ between the two histories, and could decide further cases. That has not been tried.

**Wrong guess.** That the directories of earlier releases have nothing to compare with the controllers' state.

**Rejected.** A random id in the bootstrap snapshot: controllers bootstrap concurrently and must store the same snapshot. A pool id alone: it does not tell a restored history from the lost one (operator-4).

**End.** Fixed: a directory without a record or proof of its pool is refused until an operator adopts it. See [the declared history](../declared-pool-history.md).

**Reopened and ended.** `cluster up` had adopted any directory without a record. It now does so only in the one migration of a cluster from before pool ids: see [the limits of pools and stops](../undecidable-cases.md).

**Checked by an independent model,** for the migration: see [the review](../review-of-watched-commands.md).

**No expected failure.** The remaining case was examined again. A test that requires its refusal can never pass beside `TestLocalClusterWithoutPoolRecordsOpensWhole`, whose directories have the same content and must be adopted.
