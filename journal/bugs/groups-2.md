# groups-2: the log of a shard that waits for its labels is not repaired

Ids: groups-2. Tier 2. Status: fixed

**Found by** the simulation, with [a departure beside a lasting group fault](../group-checks.md#a-departure-beside-a-lasting-group-fault).

**Symptom.** A shard's owner dies, and no node in service has its labels. Once two of its backups have died or left, however far apart, the build fails with the explicit error for a lost log.

**Cause.** Only an owner can replace a backup, and a shard with threads gets no owner without its labels.

**Fixed part.** In the simulation, the last node with the labels was alive, but leaving, and was one of those backups. That broke the guarantees. A draining backup with the labels now recovers the shard (`findDrainingBackup`), which gives the log new backups in service.
A drained node without a copy gets no shard, since its operator may turn it off.

The failed seed, replayed on the code that it ran on, fails without this change and passes with it. It is the only reproduction in the simulation: 30 seeds with that combination in every schedule passed with and without the change, which altered four of them.
In 3 of 8 seeds that also kept the departed node away for 40 s, and in 2 without the change, the build outlasted the group fault. No node had the labels meanwhile; those runs were not examined further.

**Remaining part.** All nodes with the labels are down. The guarantees list that state as beyond one failure, where a build may end with an explicit error, hence tier 2.

**Attempt.** A node without the labels can take the shard and repair its log, while the threads wait there. That passed a test of the planner.
A stop would then show those threads as `stopped` but refuse their variables, which the simulation counts as a wrong stack, so it was dropped. A fix has to copy the log without an owner, or keep such threads `lost`.

**Tests** (internal/control/coordinator). `TestLastNodeWithALabelRepairsALogBeforeItLeaves` and `TestDrainedNodeWithoutACopyRecoversNoShard` pass.

**Fix.** Any node recovers the log and copies it to new backups. The coordinator activates that generation under the last owner's name and the incarnation 0, so the copying node starts no thread, and they stay `lost`.
`TestLogIsRepairedWhileAllNodesWithItsLabelsAreDown` passes, and so does `TestLogOutlastsItsBackupsWhileNoNodeHasItsLabels` (test/recovery).
