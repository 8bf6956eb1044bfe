# ownerless-log-fails-with-two-nodes: a log without an owner does not survive two further nodes

Tier 2. Status: open

**Found by** a tester of 53ceeb80. e8326789 has it too.

**Symptom.** While the only node with a thread's labels is down, the loss of two backups of its log fails the build, although `nodes` tolerates two.

**Cause.** The log keeps its three backups until one is lost, and needs two of them.

**Not attempted.** `repairOwnerlessLog` would have to copy it to four at once. With only four live nodes, the copying node must also be a backup.

**Test.** `TestLogWithoutAnOwnerSurvivesTwoNodes` (internal/control/coordinator) is expected to fail.
