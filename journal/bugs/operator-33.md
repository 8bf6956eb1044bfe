# operator-33: the backup of a controller with a stalled disk lacks confirmed builds

Ids: operator-33. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** A controller whose disk had stalled for 10 s answered `/healthz` with 200 and exited with 0 after SIGTERM. A pool that was restored from its directory lacked a build that had succeeded during the stall.
`controllers remove` counted such a controller as ready, and so could leave a pool that commits nothing.

**Cause.** A member applies committed entries before its own write, and readiness ignores the disk on purpose. `RunMember` dropped the queued writes at its end.

**Fix.** `RunMember` completes the queued writes. Since the process can be killed first, `/healthz` also reads the commit index from the leader and waits until the own disk has that entry.
A change of the members, which follows its committed audit record, counts only members whose synced log has that record. That also applies to the promotion of a learner.
Making the member unready was rejected: it serves correctly, and a stall of all disks would then end all reads.

**Test.** `TestStopWritesTheAppliedCommands`, `TestRemovalDoesNotCountAStalledDisk` and `TestDurabilityCheckFailsWhileTheDiskLacksACommand` (internal/control/consensus).

**Cost.** A controller's exit waits for one more transaction. `/healthz` takes a round trip to a quorum, and up to 2 s during a stall or an election.
