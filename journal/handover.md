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

## The only large node

The runtime cannot know whether a thread will run another large command ([storage-3](bugs/storage-3.md), [threads-12](bugs/threads-12.md)). It no longer has to: the shard leaves once no such command runs, and returns to the drained node if a thread asks for one.

## What went wrong

- The first version redirected a handover without a new log for the owner. A frozen owner has dropped records, so its log would have had a gap. Writing the model exposed that, and it is a seeded defect there.
- A revision compares threads by the index of their node, which can stay the same while the node changes. A handover therefore always publishes one.
- A node without its first view of the pool exited at once, although it could already have a shard.
- A replay that ended after the freeze completed its statement, so the owner's report was one line ahead of the image.
- The fault suite found hits missing from that revision: their breakpoint had been removed during the stop, so the successor's repetition was ignored. Such a hit now stays.

## Rows

| Row | End | Test |
|---|---|---|
| storage-3 | Fixed | `TestDrainMovesAThreadThatNoLongerNeedsTheLargeNode`, `TestThreadReturnsToADrainedNodeForItsNextLargeCommand` |
| K38 | Fixed: no thread is `lost`. The share of partial stops on starved nodes was not measured again. | `TestThreadThatLeavesALateNodeIsNotLost` |
