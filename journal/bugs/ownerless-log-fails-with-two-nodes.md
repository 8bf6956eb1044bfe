# ownerless-log-fails-with-two-nodes: a log without an owner does not survive two further nodes

Tier 2. Status: fixed

**Found by** a tester of 53ceeb80. e8326789 has it too.

**Symptom.** While the only node with a thread's labels is down, the loss of two backups of its log fails the build, although `nodes` tolerates two. So does the loss of a zone or of the spot nodes with two of them.

**Cause.** The backups were chosen for a log with a live owner, which replaces any number of them. Without one the log kept its three backups until one was lost, and needed two of them.

**Fix.** Such a log is copied at once. The copy is ready only when all its backups have it, and nothing is appended to it, so any one backup restores it.
They are not all spot nodes or in one zone. A node with the labels takes the shard without waiting for a copy in progress. See [the decision](../sufficient-holders.md#a-log-without-an-owner).

**Test.** `TestLogWithoutAnOwnerSurvivesTwoNodes` (test/recovery and internal/control/coordinator), and `TestLogsWithoutAnOwnerSurviveEveryToleratedFailure` for 1,500 generated pools.

**Cost.** The copy seals the log. The only node with a label therefore starts its commands again after a silence of over 4 s, as every other node does. It used to go on with them.
