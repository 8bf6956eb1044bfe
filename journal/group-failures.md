# Copies that survive two nodes, a zone or all spot nodes

**Rule.** A copy set is sufficient if it has enough nodes for the failures that the pool can survive at all, and no zone, nor the spot nodes, contain all of it while a node in service lies outside.
`membership.Holders` and `membership.Census` state that once, for event logs, replicas and the backups of outputs.

## Problem

[Event logs](log-quorums.md) survived these groups, and artifacts did not. A sync returned after two copies, so two nodes could take it, and nothing kept it off the spot nodes.
Repair could skip the only node of a second zone for being nearly full. Nothing told an operator what a pool tolerated.

## Decisions

| Question | Chosen | Rejected, on paper |
|---|---|---|
| How many copies does a sync wait for? | Three, or two while fewer than four nodes are in service. Repair already made three, so only the wait is new. | Always three: one hung disk would stall a pool of three nodes. |
| Which nodes count? | Those that are not dead, draining, or impaired in disk or network. `nodes` reports from the same census, so what it says is what a sync enforces. | Those that have not refused this sync: a pool would then claim a zone and confirm copies in one. |
| A slow third disk? | A fourth node is asked once the sync has waited twice as long again as two copies took, and at least 25 ms. | The fixed 25 ms of the old third copy: busy disks would keep four copies of everything. |
| Backups of outputs | Two copies, in two zones and not both on spot nodes. Two nodes can take both, and the command then runs again. | Three: [two already](output-backups.md) halve the outputs that fit. |
| Stored artifacts | Each node examines all its pins at its start, and asks for the copies that the placement lacks. Without spot nodes and with zones on all nodes or none, the placement is unchanged. | A migration |
| Controllers and routers | They cannot be moved, so the pool reports a zone that has a majority of the controllers, or all routers. | Refusing `controllers add`: a replacement passes through such states. |

There is no catalogue, so a download knows that an artifact is lost only while some node has its pin. Otherwise its error says that the artifact is lost if it was synced.

## Cost

Eight nodes on one host with a load average of 170 to 190 from other work, so the noise exceeds any difference. Three alternating runs; median / maximum of `sync_artifact`, in milliseconds.

| | 814fc310 | Three copies |
|---|---|---|
| 4 kB, 100 in turn | 7 / 25, 5 / 20, 6 / 20 | 5 / 16, 5 / 12, 5 / 25 |
| 300 kB, 40 in turn | 13 / 30, 7 / 13, 11 / 35 | 8 / 20, 8 / 19, 9 / 25 |
| 30 MB, 3 in turn | 112 / 207, 79 / 109, 127 / 169 | 68 / 89, 86 / 100, 98 / 138 |
| 1,000 threads with 4 kB each, in all | 1564, 1066, 1031 | 964, 1087, 936 |
| Copies of a small artifact on disk | 3.00, 3.00, 3.00 | 3.06, 3.02, 3.01 |
| Copies of the larger ones | 3.00 | 3.00 |

The larger artifacts are command outputs, whose second copy now exists before their sync, which favours the new version. All nodes shared one disk. On separate machines a sync waits for the slowest of three; that was not measured.

## Sixty nodes on one host

Eight builds of 40 threads pass numbers round a ring and sync artifacts, and one of them is paused. One run each, on eight cores with a load average of 170 to 260.

| Killed at once | Builds right | Synced artifacts lost | Stop complete again |
|---|---|---|---|
| 2 nodes | 8 of 8 | 0 of 822 | 4.4 s |
| 4 nodes | 8 of 8 | 0 of 914 | 4.3 s |
| 10 nodes | 0 of 8 | 0 of 834 | |
| 20 nodes | 0 of 8 | 14 of 801 | |
| A zone of 4 / 10 / 20 nodes, and a controller | 8 of 8 each | 0 of 753 / 695 / 768 | 5.0 / 5.4 / 5.2 s |
| 40 spot nodes | 8 of 8 | 0 of 777 | 5.0 s |

More than two nodes of no common group are beyond the guarantee, and those builds failed with an explicit error. By calculation, 4 of 60 include an owner and two of its backups in about 2% of cases, and 10 in about half.
All builds of a node share its backups, so they fail together.

## What the new faults found

The fault suite ran 24 group faults without a violation. With `--ninja`, 16 more gave no wrong result, but the debugger kept the builds stopped so long that they missed the suite's two minutes on that host, at the same pace as without a fault.
The simulation found two defects in its first 750 group faults.

| Defect | Fix | Test |
|---|---|---|
| A step could follow a failover by the successor's complete revision while the event stream still held its partial one. The session then showed a stop that had ended. | The stream recognizes the epoch that the step has ended. | `TestStopThatAStepHasEndedDuringAReconnectionIsNotAnnounced` |
| A successor published nothing until each failed node's shards were recovered. When a zone failed member by member, a dead node's threads stayed `stopped` for 7 s. | It takes their threads and committed lines from the backups, and waits only if those disagree. | `failZoneDuringAStop` in the simulation, which failed 3 of 6 seeds before |

The first version of the second fix applied only to a stop whose lines were saved. A further seed lost the coordinator 5 ms after a stop.
One report was the simulator's own error: a node that is cut off with its zone still reaches that zone's coordinator, so a group must be cut off at one instant.
Another was the suite's. Since commands have a tmpfs, their mount table no longer names their node, so an isolated node's discarded command counted as the recovered thread's, and the sync probe halted the producer too. Both now ask `get_node`.

From reading: with most nodes dead, as after the loss of the spot nodes, each search for a lost artifact waited 10 s for them. A zone or the spot nodes cannot have had all copies, so their silence no longer delays it.
