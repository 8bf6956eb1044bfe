# K1: a partial stop omitted a thread after a failover

Ids: K1. Tier 1. Status: open (a partial stop just after a failover can omit a thread while neither its node nor its backups have answered)

**Found by** the project's own journal.

**Symptom.** A partial stop lacked a live thread for at least 7 s.

**Cause.** Not traced in the original run. A successor learned the threads only from their nodes, and published after 4.5 s without them. When the list of an `unconfirmed` node then arrived, no revision followed.

**Fix.** That list now causes a revision. During an epoch, a successor also asks the backups of each unlisted shard for its threads. Until the owner or all backups have answered, the snapshot has `unlisted_nodes`. The threads from each backup are listed as soon as it has answered, even if another is silent.
The original run, with seed 110, was repeated on five loaded cores before that last change: 30 faults, no violation.

**What is left, and why.** A spawn is known to its shard's owner, to a backup of its event log, to the shard that receives the thread, and later to the coordinator's memory.
If all of those that have it are failed or silent, no process that the successor can reach has the thread's id. Two runs, with and without that spawn, then look the same to it, so no rule can list the thread in one and not in the other.
That takes at least three failures: the coordinator, the owner and a backup. A further copy of each spawn, as in Raft, would only raise that number.

**Test.** `TestStopNamesUnlistedNodesUntilTheirThreadsAreKnown`, `TestThreadsFromOneBackupAreListedWhileAnotherIsSilent`, and `TestSuccessorListsTheThreadsOfASilentShard` in `test/stops`.
What is left: `TestSuccessorListsAThreadWhoseNodeAndBackupsAreSilent`, an expected failure.

**Cost.** Each such backup decodes the event log once. Wire format: `LastLinesRequest`.

**Closed.** Impossible. The two runs are those with and without a spawn that only silent nodes know. The safe side is a partial stop that names the node, which `docs/guarantees.md` states.

**Checked by an independent model.** The argument holds as long as a spawn does not wait for Raft, which would be a real fix and not only one more copy: see [the limits of pools and stops](../undecidable-cases.md).

**Test today.** `TestSuccessorListsAThreadWhoseNodeAndBackupsAreSilent` (internal/stop/epoch) is an expected failure again, since the bug is still a known issue. No further fix was built.
