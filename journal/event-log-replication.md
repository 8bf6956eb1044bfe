# Event log replication

## Problem

Every message waits for a commit of its sender's log, so the log's frames are paid 20,000 times a second in a
typical build, and its latency is part of every delivery. The same links carry snapshots and entries of up to
70 MiB. Either backup may be slow or dead.

Figures come from one 32-core AMD EPYC virtual machine, with three nodes in one process, TLS over loopback,
200-byte entries and `GOMAXPROCS=8`. Other jobs ran beside the benchmarks (load average 50 to 120), so frame and
byte counts are reliable and times are noisy. Variants ran alternately, three times each. Nothing here was
measured on a real network. Each variant is the one-line change that its section names.

    go test ./internal/store/eventlog -run '^$' -bench . -cpu 8 -benchtime 0.3s -benchmem

## One backup or both for each flush

Recovery must seal and read every backup, because an entry commits on either. So a second copy of an entry adds
no safety: it only shortens a later hedge. The first plan was to send to the second backup after 50 ms. A writer
in a typical build flushes a few times a second, so that would still cost a second frame for nearly every flush.
The second backup now gets entries only when it lags by 32 KiB, or when the first is overdue by two smoothed
round trips (2 to 15 ms). Whichever backup advances the commit becomes the first.

| Variant | Frames for each commit | Allocations | Commit p50, µs | p99, µs |
|---|---|---|---|---|
| Always both (the condition on `hedgeTime` in `advance` made true) | 2.00, 1.54, 2.00 | 29 to 36 | 93, 48, 100 | 262, 454, 281 |
| One, with a hedge (chosen) | 1.006 | 21 | 77, 109, 28 | 783, 342, 417 |

Each frame has one acknowledgement. Sending to both has the better tail, as it takes the faster of two answers,
and it doubles the frames. With one backup dead, a commit took 1.001 frames and 110 to 118 µs at p50, against 114
to 136 µs with both alive in the same runs (32 cores).

## Window size

`windowFrameCount` bounds the frames in flight to one backup, each of up to 128 KiB. It provides group commit,
and bounds how much of a large transfer is ahead of a small frame on the same link.

| Frames in flight | Frames for each flush under load | ns for each append and flush | Small commit beside 16 MiB entries: p50, ms | p99, ms | Recovery, MB/s |
|---|---|---|---|---|---|
| 1 | 0.003 | 1,059, 1,454, 1,383 | 0.4, 0.4, 0.5 | 2.4, 2.3, 4.1 | 177 to 219 |
| 4 (chosen) | 0.009 | 951, 962, 1,018 | 1.1, 0.9, 0.9 | 12, 9.5, 13 | 494 to 528 |
| 256 | 0.35 to 0.54 | 1,964, 1,848, 1,797 | 1.9, 2.7, 0.7 | 134, 109, 127 | 417 to 423 |

One writer sustains about a million flushed appends a second. A window of 1 is best for the neighbours of a
transfer, but makes a flush wait up to two round trips, and caps a transfer at 13 MB/s when the round trip is
10 ms. A window of 4 caps it at 52 MB/s.

## The writer's buffer

The first version dropped acknowledged bytes by reslicing, so every append eventually reallocated. A
`bytes.Buffer` moves the remainder to the front of its array instead. By itself that took a flushed append from
1,301, 1,381 and 2,081 ns to 951, 962 and 1,018 ns, and its allocation, backups included, from 2.4 to 1.3 KB.

## Spilling

A backup handles frames in the reader goroutine of a mesh link, where a write to a slow disk would delay
envelopes. So copies live in 128 KiB blocks in memory, and one goroutine moves the oldest to disk while the node
holds more than 32 MiB. A block leaves memory only when its file is complete, and its checksum stays in memory.
With a full disk, the backup stops acknowledging at 192 MiB and the writer uses the other one. Writing through to
disk was not built.

## Simulation

`simulation_test.go` runs the real writer, backup and recovery state machines under delay, loss, duplication,
reordering, one-way cuts, full backups, restarts, drops, and recoveries beside a live writer. The default 3,000
schedules take about a second; 30,000 found no violation. Eight seeded defects tested the checker:

| Defect | Caught |
|---|---|
| A sealed backup acknowledges | Yes |
| A restarted backup answers for its old incarnation | Yes |
| A drop leaves no tombstone | Yes |
| A snapshot is installed before it is complete | Yes |
| Recovery takes the shorter copy | Yes |
| Entries are sent before the first snapshot | Yes |
| A timeout does not rewind | Yes |
| The writer discards entries that the second backup lacks | Not at first |

The last one loses nothing, but leaves the second backup unable to catch up, which shows only when the first
fails. The simulation now requires a commit from each backup alone after the faults have healed, and catches it.

## What replication costs a build

To measure the cost from end to end, a copy of be9db40 was patched so that a log commits without a backup. The
patch is not committed, because it loses a shard with its node. `writerMachine.advance` moves the commit offset to
`dueOffset`, drops those bytes and returns before it sends anything; `isReady` is always true; and
`Writer.advanceLocked` calls `OnCommit` in a new goroutine. Entries are still encoded, effects still wait for that
callback, and snapshots are still built, so the difference is the cost of replication and not of the whole log.
The first complete version, 9aba816, already includes the event log, so a comparison with it does not show this cost.

The variants ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine, with 300
node processes and TLS over loopback. Each command had a fresh cluster, and every answer was right.

    bench storms --allstop BINARY --storms 60 --listings 0 --warmup-ms 4000
    bench messages --allstop BINARY --repeats 1

| Measure | Replicated | Not replicated |
|---|---|---|
| Delivery at 20,000 messages a second, p50, whole ms | 1, 1, 1 | 0, 0, 0 |
| The same, p99 | 7, 6, 6 | 3, 3, 2 |
| The same, maximum | 33, 24, 20 | 22, 16, 16 |
| Hit to `stopped`, p50, ms | 18.7, 18.6, 18.8 | 19.4, 18.8, 18.9 |
| The same, maximum of 62 to 65 stops | 33.7, 31.0, 29.7 | 30.6, 29.7, 27.8 |
| `continue` to `stopped`, p50, ms | 19.2, 19.0, 18.6 | 17.7, 17.1, 16.4 |
| Step, p50, ms | 4.2, 4.8, 4.6 | 5.8, 4.3, 4.0 |
| 4,000 threads running, ms | 296, 304, 263 | 276, 275, 263 |
| Peak, thousands of messages a second | 310, 398, 365 | 378, 242, 344 |

Replication adds 3 to 4 ms to the p99 of a delivery, and about 2 ms from `continue` to `stopped`. It does not slow
the median stop. Any cost in peak throughput is smaller than the variation between runs. On a real network a
delivery also pays one round trip to a backup, which loopback hides.

## The steps of a recovery

```mermaid
sequenceDiagram
    participant O as Old owner
    participant B as Both backups
    participant N as New owner
    participant C as Coordinator
    O->>B: records
    Note over O: Dies or is cut off
    Note over C: After 4 s of silence, writes the new owner to Raft
    C->>N: assignment of the shard
    N->>B: seal the log
    Note over B: Refuse further records from the old owner
    B-->>N: their copies
    Note over N: Restores the longer copy, and replicates it to its own backups
    N->>C: ready
    Note over C: Writes to Raft that the new log is the active one
    C->>N: activation
    Note over N: Each thread replays its records, and goes on
```

A thread replays behind a closed gate too, since replay has no effects. A node that has recently been silent for more than twice the pool's median is chosen last, as owner and as backup.

## Details beyond the manual

**Positions.** The log also has each thread's **position**: the stack of its last call, or of a later point at which it was stopped. A stop shows a replaying thread there, and does not wait for it. Only a step or a request for variables does.
Above a quarter of the heap limit, the replays of a build take turns, and during a stop only those run that a debugger waits for.

**What a debugger has shown.** Recovery brings a thread back to the variables, messages and log lines that you saw, because a node gives them out only once a backup has the events that led to them.
Stacks reach the backups shortly after the stop. Without one, a thread that is still replaying is shown on the line of its last call, which has already returned. A command that was running starts again, and fails with any crash at which a debugger has stopped unless it repeats that crash.
