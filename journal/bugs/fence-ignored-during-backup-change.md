# fence-ignored-during-backup-change: a node ignored its fence during a change of backups

Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A node without controllers still ran its old command 15 s after the recovery.

**Cause.** Only a seal of the newest log counted, but a recovery seals the active one.

**Fix.** That counts too, unless the node has missed a generation. The seal may then stem from an owner that has since given the shard back, and the node waits for the coordinator as before.

**Test.** `TestSealOfTheActiveLogFencesAHostThatChangesItsBackups` (internal/node).

**Cost.** None measured.
