# The independent fault suite

## Problem

Tests written beside the implementation share its assumptions. The suite in `test/faults` was written from the
requirements, the interface and the user documents alone. It records first and checks afterwards, so a record can be
checked again with a stricter checker (`--check`).

## Decisions

| Question | Options | Choice |
|---|---|---|
| How to see a cut | The snapshot's own counts; the program's counters | The program's, read by `evaluate`. A thread can stop between a send and its counter, so each send has a counter before and one after, and a receiver may hold one uncounted message. |
| How to test order-dependent receivers | One sequencer with replies; a hash of the receive order in every message | The hash: every peer is then such a receiver, whichever node dies. |
| How to fail only the first attempt without a shared file | A random command; the build clock | The clock. A retry gets the old times up to its last send, and fresh ones after it. A random command could fail before the repeated effects. |
| How to see a command run during a stop | Its output; a file | Both. Output works on other machines. The file also shows executions whose result was discarded. |
| When the cluster has healed | A fixed 30 s; observation | Observation: three intact copies on disk and a complete stop of each build. A fault then takes 3.6 s at the median, not 30 s. New backups of event logs are invisible, so the suite waits 1.5 s for the documented second. |
| What a stop is | One epoch; everything until the suite's own resume or step | The latter. A failover may open a new epoch, but must not let a stopped thread run. |

## Runs

All on one shared 32-core virtual machine, with 8 clusters of 9 processes at a time, at a load average of 30 to 490.
The suite used about 10 cores.

| Seed | Product | Faults | Result |
|---|---|---|---|
| 2 | 708a709 | 160 | No violation. Light workload: 500 messages a second, and readers that read at once. |
| 3 | 185f181 | 500, in 8 minutes | No violation of the five promises. Two flushed outputs reported lost (below). |
| 4 | e5c3677 | 283, interrupted to start seed 6 | No violation of the five promises. One flushed output reported lost. |
| 6 | d3d28d6 | 466, interrupted after 10 minutes | Two pauses exceeded 5 s while the host was overloaded (below). Nothing else. |

Seed 3 made 4,016 stops (408 partial), 1,277 steps and 781 restarts in 348 builds, and checked 120,468 links at a cut,
5.9 million deliveries and 7,139 downloads.

| Seed 3 | Samples | Median | Maximum | Target |
|---|---|---|---|---|
| Threads run again after `SIGKILL` / `SIGSTOP` | 10 / 9 | 3.93 / 3.93 s | 4.08 / 4.00 s | 6 s |
| Coordinator failover after `SIGKILL` / `SIGSTOP` | 17 / 18 | 0.94 / 2.17 s | 1.35 / 2.37 s | 5 s |
| Three copies after `SIGKILL` / `SIGSTOP` | 38 / 37 | 4.29 / 4.85 s | 4.71 / 5.13 s | 30 s |
| Three copies after an empty / old disk | 38 / 38 | 0.88 / 0.82 s | 1.29 / 1.42 s | 30 s |
| Three copies after corruption / truncation | 37 / 37 | 3.34 / 1.23 s | 10.32 / 9.62 s | 30 s |

These come from six nodes and builds of about 20 threads, not from peak load. "Three copies" counts any intact copy,
including a reader's.

## What was found

**The first workload was too kind.** Its readers read an artifact milliseconds after it was made, so no fault ever hit a
copy that a thread then used, and 160 faults found nothing. With a delay before each of two reads, three reads in 783
faults returned `None` for the flushed output of a deterministic command. The requirements allow that, but
`docs/guarantees.md` says that the command runs again, so it became a rule of the checker. In the clearest case the producer had
failed and was repeating its steps from a checkpoint when its node was killed. The reader's next read succeeded.

**`allstop inspect` can fail during a stop** with "the revision was replaced" when a revision appears during the call: 15
times in seed 3. No promise forbids it, and the checker does not flag it.

**The 5 s bound fails on a stalled host.** In seed 6 two pauses took 14.5 s and 8.0 s, at a load average of 380 to 490. During
the first, calls took 15 to 18 s on all seven independent clusters, also plain `allstop nodes`. The second came 15 s later and
was not examined separately. The check is unchanged; a run of record needs a quieter host. The lost output did not recur in this
run, which does not show that it is fixed.

## Not covered

- Power loss, partitions and slow disks need other machines and the external mode, which checks P3 only in part.
- Damage that keeps a file's modification time, a full disk, and a restart at a failure breakpoint.
- Publishing during a stop is probed only coarsely: the suite tries to download an output four steps ahead of a stopped task.
