# K1: a partial stop omitted a thread after a failover

Ids: K1. Tier 1. Status: partly fixed (while neither its node nor its backups have answered, a stop can omit a thread from the last second before the failover)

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

## The saved list

**Fix.** The argument above covers only the newest spawns, but the stop omitted every thread of such a node, however old. The coordinator now saves the changes of its thread table in Raft once a second.
A successor lists those threads for each node in `unlisted_nodes`, except the ones that it knows to have moved or ended, and hands them on to its own successor.

| Option | Result |
|---|---|
| Changes in the build's record, from a goroutine of their own | Built. No spawn and no stop waits for them. |
| The whole list in the debug state | Rejected on paper: a resume and a partial stop wait for that state, and would write the whole list each time. |
| The list from the debugger's last stop | Rejected on paper: it covers neither a first stop nor later spawns. |
| A Raft commit before each spawn | Rejected on paper, as above. It alone would close the last second. |

**Left.** The list lags by a second, and by longer while Raft commits nothing. The stop then lacks a newer thread, or shows one that has just ended as silent; its notice says both.
The list has at most 1 MiB, and is empty for a build with over 20,000 live threads.

**Test.** `TestSuccessorListsASavedThreadWhoseNodeAndBackupsAreSilent` (test/stops) and `TestInheritedThreadsAreListedUntilTheBackupsHaveAnswered`.
`TestSuccessorListsAThreadWhoseNodeAndBackupsAreSilent` (internal/stop/epoch), with an unsaved thread, is still an expected failure.
The list hid the simulation's mutant `stop-before-shard-state`, which now disables it too.

**Cost.** At most one Raft command a second for each build whose threads change. Reading 4,000 threads occupies the event loop for 0.1 ms a second (`BenchmarkListThreadsToSave`), and does not begin while a stop collects reports.
Older releases ignore the new fields of the record.
