# Threads leave a live node without a gap

## The problem

`SIGTERM` was a crash. With one every 2 s among 60 nodes, 8 of 12 builds failed and none of 61 stops was complete, and all departed nodes stayed registered.
A drain used the recovery path too: it killed running commands, showed the threads as `lost` meanwhile, and therefore waited for the end of a pause.

## The rule

At every moment one live node answers for each thread. The owner freezes the shard and keeps reporting it. The successor starts from exactly that state, and only after a directive that follows the change of owner.

1. The planner writes `Shard.handover`: the successor and its log. The successor joins the build and loads the program.
2. The owner starts no new command, lets the running ones finish, parks the threads, logs their positions, and returns the image. From then on it writes nothing to its log.
3. The successor copies the image to its backups, and reports that it is ready.
4. One write to Raft makes that log current and active. A published stop keeps the owner's report until the successor's arrives, and then gets a revision with other nodes.

Any other change of the entry ends the handover with a new log for the owner, or with an ordinary recovery. So a crash at any step is one failure like any other. `spec/handover.pml` checks that.
`SIGTERM` marks the incarnation as draining, and the agent exits once no build uses it and its artifacts have other holders. A lagging node uses `beginHandover` without the wait for commands.

## Backups that leave

A departure replaces the backups of about three times as many shards as it hands over. Each of those released nothing until Raft had activated its new log, so its messages waited, and so did a report that follows a log line.
The simulation showed that as a partial stop in 6 of 48 seeds, each with about 25 stops beside departures. The owner now writes to both logs meanwhile, and commits what both have (`node/joint_log.go`). After that and the fix for frozen shards that had dropped no record, none of 48 seeds and 1,251 stops had one.

## Options

| Option | Outcome |
|---|---|
| Seal the log as in a recovery, and let stops wait for the new owner | Rejected on paper: two writes to Raft and a recovery would lie inside a stop's 230 ms. Here a stop waits for at most two more round trips, and a pause for none. |
| Replay the threads on the successor while they still run on the owner | Not built. A restored thread is stopped at its logged position at once, so stops do not need it. It would only shorten the time until a thread with a long history runs again, and cannot catch up with one that computes all the time. |
| Keep the handover in the coordinator's memory | Rejected on paper: after a failover, an abandoned generation could get a second writer. |
| Make the successor a member of stops from the start | Rejected on paper: a successor that has missed a directive could still start behind a stale gate. It now waits for a directive after the assignment. |
| Admit new commands during a drain | Rejected on paper: a busy node would never be idle. Waiting threads are offered to load balancing instead. One that cannot move waits for the slowest running command. |
| Remove every departed node at once | Rejected: a spawn with its labels would fail during the reboot of the only such node, and a drained node would return undrained. |

## Measurements

`go test ./test/recovery -run '^$' -bench Departures -benchtime 1x`: 40 nodes on eight cores, for 60 s, with a new node for each that leaves. Four builds pass a counter round 30 threads, run commands, sync artifacts and are paused twice a second; a fifth lane runs Ninja builds.
The host was shared, with a load average of 150 to 340, so starting a process took up to 3 s. The first figure is from before the joint commits, and the second from after. Each is one run, and the load hides any difference between them.

| Fault | Departures | Failed builds, with Ninja's | Stops with a `lost` thread | Partial stops | A departure, p50 / maximum |
|---|---|---|---|---|---|
| None | | 0 of 28, 0 of 22 | 0, 0 | 0 of 184, 0 of 152 | |
| `SIGTERM` every 2 s | 29 | 0 of 14, 0 of 11 | 0, 0 | 3 of 132, 3 of 100 | 1.8 / 6.3 s, 2.2 / 6.9 s |
| 10% at once, every 5 s | 44 | 0 of 11, 0 of 10 | 0, 0 | 6 of 98, 11 of 86 | 3.8 / 15 s, 5.1 / 21 s |
| A drain every 2 s, during pauses of 8 s | 29 | 0 of 14, 0 of 22 | 0, 0 | 0 of 24, 0 of 28 | 2.8 / 7.3 s, 1.4 / 6.0 s |

No build fails, where 8 of 12 and 26 of 30 did. [A quiet host](group-remainders.md#measurements-on-a-quiet-host) later met the target of 99% complete stops. **It is missed on this host,** with 97 to 98% and 87 to 94%. In a further run, three of five partial stops lacked over ten unrelated nodes at once, which points to the host;
that is not proved. In virtual time all 1,251 stops beside departures were complete. The ring builds took two to three times as long under departures.
One node of the second run exited without a complete handover; its reason was not recorded. In the further run, such a node had got `SIGTERM` before it had joined.

## The only large node

The runtime cannot know whether a thread will run another large command ([storage-3](bugs/storage-3.md), [threads-12](bugs/threads-12.md)). It no longer has to: the shard leaves once no such command runs, and returns to the drained node if a thread asks for one.

## What went wrong

- The first version redirected a handover without a new log for the owner. A frozen owner has dropped records, so its log would have had a gap. Writing the model exposed that, and it is a seeded defect there.
- A revision compares threads by the index of their node, which can stay the same while the node changes. A handover therefore always publishes one.
- A node without its first view of the pool exited at once, although it could already have a shard.
- A replay that ended after the freeze completed its statement, so the owner's report was one line ahead of the image.
- The fault suite found hits missing from that revision: their breakpoint had been removed during the stop, so the successor's repetition was ignored. Such a hit now stays.

## Faults at each step

`go run ./test/simulation --handovers` begins a full disk, a pause or an isolation of 45 s at each of six steps. A seed has 42 cases and takes 25 to 40 s of processor time.
The first version filled the disk of one backup, and missed the mutant `handover-keeps-backups`: the write quorum does without one, and a real backup has 192 MiB of memory besides.
It now fills two, which acknowledge nothing. That mutant then also exposed [late-successor-fails-build](bugs/late-successor-fails-build.md). The mutant `handover-keeps-successor` hangs at the step `received`.
A controller's full disk is not simulated, since that controller exits.

## Rows

| Row | End | Test |
|---|---|---|
| storage-3 | Fixed | `TestDrainMovesAThreadThatNoLongerNeedsTheLargeNode`, `TestThreadReturnsToADrainedNodeForItsNextLargeCommand` |
| K38 | Fixed: no thread is `lost`. The share of partial stops on starved nodes was not measured again. | `TestThreadThatLeavesALateNodeIsNotLost` |

## Details beyond the manual

**A leaving node.**

- A thread that later needs a command too large for all other nodes: It returns for that command if the drained agent still runs, and otherwise waits for a large node.
- An unsynced artifact: It stays unsynced. Those of ended builds move only while the other disks have room.

**A frozen command on a leaving node.** After 2 s of a stop it is ended, and starts again after the resume. The debugger says so, and keeps its stacks and output, but has no shell, GDB or native variables for it. One that has [crashed](../docs/guarantees.md#what-a-debugger-has-shown-survives-one-failure) is awaited like a running one.

**The list of nodes.** A node that has left disappears from `allstop nodes` after 3 s, unless it was drained. That takes 5 minutes if no other node has its labels and size, so that threads wait for its reboot; also if it ran out of time, or is a dead `--spot` node.

**The steps.** A live node **hands a shard over** instead. The coordinator names a successor, which asks the owner to freeze the shard, and starts a new log from its state. One write to Raft then makes that log the active one.
The owner reports the frozen threads until then, so stops stay complete. An owner whose backup leaves writes to the old and the new log until Raft has activated the latter. `coordinator/handover.go` has the steps.
