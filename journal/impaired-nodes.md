# Impaired nodes, and pins that do not grow

All figures come from one 32-core virtual machine that other work shared and loaded (load average 10 to 160).

## Problem

With one full disk among four nodes, 10 of 10 builds failed, and the node looked healthy. After 500 builds of an unchanged
workspace of 10,000 files, a node had 704 MB, also after a restart.

## One report for every cause

A heartbeat carries an `Impairment`: a kind and a reason. It reaches the coordinators and the pool view like a health verdict, without Raft.
These choices were made by reasoning, and the alternatives were not built.

| Question | Choice | Why not the other way |
|---|---|---|
| Is an impaired node excluded, like a draining one? | No, it is the last resort. | All nodes of a local cluster share one disk, and in a pool of three without links all are isolated. Exclusion would turn both into a build that waits for ever. |
| What happens to the write that met the full disk? | Its failure is held for 5 s of build time, during which the shard moves and the thread repeats it. | A check in the background always loses the race against the next write. Looking for `ENOSPC` misses a compiler, which only exits with 1. |
| A thread that fills every disk itself | A shard leaves a full disk at most three times. | Its command is killed by each move, which frees the disk, so it would circle the pool for ever. |
| Do threads leave a node that is short of memory? | No. It only gets no new ones. | A move encodes the shard's state, which needs more memory, and takes the cause to the next node. |
| Do replicas leave a full disk? | No. Only pins that the node lacks get another placement. | Copying everything fills the other disks in turn. Deleting a replica would also invalidate confirmations that other holders rely on. |
| What is reclaimed? | Unsynced copies of ended builds, and fetched copies whose source is alive. | All else is promised to somebody. A disk that is full of replicas stays impaired until they expire. |

`TestBuildsSucceedBesideNodeWithFullDisk` fills the disk under a running build; that build and ten new ones succeed.

## Repair on a small disk

Placement ignores the size of disks. In an idle pool of five with 320 MB of synced artifacts, a node with 64 MiB received replicas until its disk was full, deleted them, and received
them again. Its store cycled between 12 and 60 MB, and it was impaired in 24 of 30 samples. A copy gets its synced pin only at the end of its batch, so until then it looks like the
unsynced copy of an ended build, which a full node reclaims. The loop first showed as an intermittent failure of the test above, and a larger disk in that test hid it; the test has its small disk again.

| Option | Verdict |
|---|---|
| Only keep reclamation away from batches in progress | Done, but not enough by reasoning. The node would stay full, and so take no work, for copies that three other nodes have. |
| Weight the placement by free space | Rejected by reasoning. Readers compute the placement, so it must not change with every write. |
| Refuse all repair below a reserve | Rejected by reasoning. A pool whose disks are all nearly full would not restore its replicas. |
| The sender says whether other nodes would do, and only then does the receiver keep a reserve | Chosen. A refusal transfers no content, and is repeated every 30 s. |

The same node now settles at 56 MB, and was impaired in none of 30 samples (one run). The two changes were not tried apart.

## Pins

A node held one entry for each object and build, with its own list of confirmations.

| Option | Verdict |
|---|---|
| Pin a workspace through its manifest | Rejected by reasoning. It needs a new stored format, and does nothing for inputs that every build fetches or outputs that every build repeats. |
| Runs of build ids | Rejected by reasoning. It is flat only while one workspace has the pool to itself. |
| An index on disk | Rejected by reasoning. Repair examines all objects at every change of the pool. |
| Sparse bitmaps of builds, interned with package `unique` | Chosen. Objects with the same history share one set, and an object with its own pays 16 bytes for each 64 consecutive ids that it uses. Repair became set algebra. The stored format is unchanged. |

Two more causes showed on the way. A restart wrote every pin record again, because no earlier `fsync` was trusted; it now runs one `fsync` for each log.
And an output that each build produces again got a new replica group each time; it now keeps its first.

`allstop run` of a 10,000-file workspace on three nodes, three at a time, one series each. Resident MB of the three nodes:

| After | 575ed13 | With sets |
|---|---|---|
| 50 builds | 243; 215; 221 | 108; 134; 133 |
| 250 builds | 630; 598; 623 | 111; 116; 124 |
| 500 builds | 1,130; 1,091; 1,094 | 112; 118; 125 |
| A restart and 20 s | 1,148; 1,202; 1,178 | 84; 84; 85 |
| `cluster up` for that restart | 23 s | 3 s |
| One node's pin files before and after it | 509 MB, 807 MB | 506 MB, 506 MB |

The pin files still grow by 1 MB for each such build until the retention time frees them. Half of that is a record for the fetch that precedes the record for the sync.

## The thresholds as they are today

| Kind | Begins when | Ends when | Its threads |
|---|---|---|---|
| `network` | For 4 s, the node has tried three live nodes (two in a pool of three), and has no working connection in both directions with any of them | It has such a connection with one node | Move |
| `disk` | The data directory's file system has under 5% of its space free (at most 1 GiB), under 5% of its inodes (at most 10,000), or is read-only | Twice that is free | Move |
| `memory` | The machine, or a control group of the agent, has under 5% of its memory available (at most 256 MiB) | Twice that is available | Stay |
| `lag` | In 8 of its last 16 checks, which take about 8 s, the agent waited over 50 ms for the CPU. Or the node has missed stops three times in 10 s. | None of its last 16 checks waited that long, and 30 s have passed since those misses | Move, unless more than one node in eight lags |

A command or artifact operation that fails while the disk is short waits 5 s of build time for its thread to move, and is then repeated there.
It fails if no other node has the thread's labels and room, or if the same threads have already left three full disks.

Repair leaves 15% of a node's disk free (at most 3 GiB), unless the replicas fit nowhere else.

## Details beyond the manual

**Causes.**

- `network`: For 4 s it has reached no other node with a ping of 2 KiB: Move.
- `disk`: A write to `disk_probe` in its data directory fails or takes over 5 s, or the directory has under 5% of its space (at most 1 GiB) or inodes (at most 10,000) free. Also for 5 s after an artifact did not fit, and from the removal of `artifacts`, `commands`, `logs` or `views` until the agent restarts: Move.
- `memory`: Under 5% of its memory is available (at most 256 MiB): Stay.
- `resources`: In the last 5 s its agent has lacked descriptors or processes: Move.
- `lag`: Its agent often waits over 50 ms for the CPU, or it has missed three stops in 10 s: Move, unless more than one node in eight lags.

**Writes on a full disk.** A write that fails while the disk is short is repeated after its thread has moved, like a [command](../docs/commands.md#processes-and-disk-space).
It fails only if no other node has the thread's labels and room, or if the thread has already left three full disks.
