# K37: the documents promise less than the requirements, or contradict each other

Ids: K37. Tier 3. Status: partly fixed (the contradictions; the weaker promises that are marked open remain)

**Found by** an independent review of d0559017, which listed 24 weaker promises and 26 contradictions. The numbers below are the review's.

**Test.** Each open entry has the test of the bug that it names. `TestReleaseArchiveRunsAnExample` requires the changelog.

Entries 1 and 2 have expected failures: `TestStopWhoseOnlyHitIsOnASilentNodeIsAnnouncedInTime`, `TestSuccessorAnnouncesItsStopInTimeBesideAFailedNode` and `TestThreadOfANodeThatDiesDuringAStopIsNoLongerShownAsStopped`.

**Attempts.** Each ran in 8 seeds of the simulation, of which none fails without it.

| Change | Result |
|---|---|
| A node is unreachable after 0.75 s instead of 2 s | All 8 failed, most with a partial stop without a fault. |
| A successor waits 1 s for the lists of threads instead of 4.5 s | All 8 failed, with a stop that omits a live thread ([K1](K1.md)). |
| A stop waits 230 ms for its only hit instead of 3 s | No seed changed, so none has that case. Not kept: the stop would lack its cause whenever that node is merely late, and its resume would stop the build again. |

Not built: taking a closed connection for a death. It would be immediate for a killed process, but each reset of a connection would make a complete stop partial until a `refresh`.

## Weaker promises

"Inherent" means that no system could keep the stronger promise. "Kept" means that one could, and gives the reason against it. An independent model checked the arguments, and showed that five entries were wholly or partly choices.

| # | Promise | Result |
|---|---|---|
| 1 | A stop can take seconds, or never be announced | The wait without a bound is now 3 s. Kept for the only hit and for a new coordinator: an earlier announcement would be a stop without its hit or its threads. The delay during an election is open, as [K28](K28.md). |
| 2 | A dead node is `stopped` for 2 s | Some delay is inherent, since a node can die between its last heartbeat and the display. Its length is kept: a shorter one marks busy nodes as unreachable. Its threads do not run meanwhile. |
| 3 | Partial stops meet the 300 ms | Inherent for a late node, which cannot be told from a dead one in 300 ms. Needless partial stops are [K32](K32.md) and [K38](K38.md). |
| 4 | A storm can give several epochs | [K31](K31.md) |
| 5 | A restart equals a clean run only with deterministic commands | Inherent. Two clean runs of such a command differ too, and a node can die between a command's outside effect and its record. |
| 6 | The shared cache can be wrong | Only commands of known compilers with known flags are cached, and not if they read the date. `cache = True` and `--remote` are the user's assertion. |
| 7 | Unreachable threads can be missing | [K1](K1.md) |
| 8 | Two inspections can differ | Inherent in the requirements: a node that dies between two inspections must be listed as unreachable within 5 s. Each change is an announced revision. |
| 9 | Something can run during a stop | Inherent for a node that is cut off; its threads are not shown as stopped. Kept for the daemon of an ended local edge, which other builds may share. |
| 10 | A stop can change a command's result | Inherent for the command's peers. Kept for its own timers, which go on as under GDB: Linux cannot change the clock offset of a running process. |
| 11 | The picture can disagree with itself | Missing messages are [K14](K14.md) and [core-32](core-32.md); variables that lag are [core-40](core-40.md). What a silent node has received cannot be known. |
| 12 | A breakpoint can be passed | Kept: the request could wait for every node, but a silent one would then hang it. A notice names such nodes. Native and top-level breakpoints would be features. |
| 13 | A stop ends with its last session | Kept: the documented interface, and what GDB does at a detach. `allstop pause` and `suspendDebuggee` hold a stop. |
| 14 | Synced artifacts expire | Kept, since disks are finite. One wrong clock could expire them early: [clock-1](clock-1.md), fixed. |
| 15 | A lost output can be replaced | Kept: the thread goes back to before it saw the output, and no other thread has seen it. The requirements allow a flushed artifact to be lost. |
| 16 | Overload slows scheduling | Kept: 13 ms for a spawn and join misses a target, and is no starvation. |
| 17 | Losses under one failure | Kept for the client, which runs the local edges and uploads files only on demand. Kept for commands on a silent node: a lease would kill them in every outage of the controllers. The audit record is [K18](K18.md). |
| 18 | Tests and edges can get another result | One that names another variable runs on the client. The rest is [review-1](review-1.md). |
| 19 | Secrets leave the machine | Inherent for a secret that looks like a source. Kept for tracked files of a program's workspace, which are its documented input, and for encryption at rest, which the disk can provide. |
| 20 | Isolation is partial | Kept: commands need the network, and accounts or quotas for each user would be features. |
| 21 | A stream above 4 MiB is truncated | Kept: released programs that print a verbose command's output would fail. The text has a notice at the cut, and larger data belongs in an output file. A Ninja edge or test with such output runs on the client. |
| 22 | The evidence of a failure can vanish | Kept: core files must not fill a node's disk. Stacks are in the failure cut, which is synced. |
| 23 | No backup procedure | Fixed: [Operations](../../docs/operations.md#backup-and-restore) has one. |
| 24 | Linux only | Kept: the requirements let labels stand in for other systems. |

## Contradictions

| # | Result |
|---|---|
| 1, 2, 9, 14, 15, 21 | The page with the unconditional statement now has the condition, or links to it. |
| 3, 6 | Bugs: [K1](K1.md) and [K31](K31.md). The README's figure now includes the split storms. |
| 4, 23 | The manual is right, and extends the first description of the interface: a recovery changes the snapshot, so it needs a revision, and `fail` and `parse_dyndeps` are pure. |
| 5 | Weaker promise 2. Only the guarantees state it. |
| 7, 10 | Beyond one failure a build can also wait, and a client gives up after 30 s. Both pages now say so. |
| 8, 25 | The guarantees are for the machines of a pool with at least three controllers, and a flushed artifact can be lost, as the requirements allow. |
| 11 | A bug: [clock-1](clock-1.md). Only certificates still depend on each machine's clock, and a member that they refuse is one failure. |
| 12, 13, 24 | Corrected in the security page and in the help of `shell` and `artifact get`. |
| 16, 18, 19 | The changelog overstated these, and is corrected. |
| 17 | Exactly once holds for the trace. The output leaves out repetitions of one text. |
| 20 | The page on commands now links to what else is sent. |
| 22 | Both hold: a thread fails if no registered node has its labels, and waits if those nodes are down. |
| 26 | The archive now has the changelog. Only the Linux archives have systemd units. |
