# The independent fault suite

## Problem

Tests written beside the implementation share its assumptions. The suite in `test/faults` was written from the
product's specification and its user documents alone. It records first and checks afterwards, so a record can be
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
| 3 | 7fff128 | 500, in 9 minutes | **No violation**, with the probes and rules of [Mutants](#mutants). |
| 7 | 7fff128 | 80, with `--stop-on-failure` | No violation. 102 of 173 restarts were at a failure breakpoint. |

The run of seed 3 on 7fff128 was made once, at a load average of 42 to 99. It made 3,678 stops (460 partial), 1,144 steps and 722
restarts in 344 builds, and checked 106,446 links at a cut, 5.7 million deliveries and 7,115 downloads. None of 25,878 reads
reported a lost output. The slowest pause took 0.42 s beside a node fault and 2.75 s beside a controller fault.

| Dimension | Faults in that run |
|---|---|
| Kind | `kill-restart` 72, `kill-outage` 72, `empty-disk` 71, `old-disk` 71, `pause-short` 70, `pause-long` 70, `corrupt-artifacts` 37, `truncate-artifacts` 37 |
| Target | Any node 200, `main`'s node 100, coordinator 100, leader 50, follower 50 |
| Phase | 100 in each of the five |

Seed 3 on 185f181 made 4,016 stops (408 partial), 1,277 steps and 781 restarts in 348 builds, and checked 120,468 links at a cut,
5.9 million deliveries and 7,139 downloads.

| Seed 3 on 185f181 | Samples | Median | Maximum | Target |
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
faults returned `None` for the flushed output of a deterministic command. A flushed artifact may be lost, but
`docs/guarantees.md` says that the command runs again, so it became a rule of the checker. In the clearest case the producer had
failed and was repeating its steps from a checkpoint when its node was killed. The reader's next read succeeded.

**`allstop inspect` can fail during a stop** with "the revision was replaced" when a revision appears during the call: 15
times in seed 3. No promise forbids it, and the checker does not flag it.

**The 5 s bound fails on a stalled host.** In seed 6 two pauses took 14.5 s and 8.0 s, at a load average of 380 to 490. During
the first, calls took 15 to 18 s on all seven independent clusters, also plain `allstop nodes`. The second came 15 s later and
was not examined separately. The check is unchanged; a run of record needs a quieter host. The lost output did not recur in this
run, which does not show that it is fixed.

## Mutants

A clean run proves little unless the suite can fail. `test/faults/mutants` builds the product with one defect at a time, two
for each promise, through `go build -overlay`. Build tags or switches were rejected, because they would put the defects in the
product. A mutant counts as caught only by a rule of its own promise. Each ran with seed 1 and 16 faults, at a load average of 35 to 110.

| Promise | Defect | Suite as written (f2d0fb8) | With the additions (8f7f3aa) |
|---|---|---|---|
| P1 | Commands are not frozen | Caught | Caught |
| P1 | Log lines are not held during a stop | **Missed** | Caught by the log probe |
| P2 | Envelopes are released before their log commit | **Missed**: only a hang, which is P5 | Missed in this run; see below |
| P2 | Envelopes are accepted while the gate is closed | **Missed** | Caught by the rule on contradictions |
| P3 | A silent node's threads are shown as stopped | Caught, but by accident; see below | Caught |
| P3 | No revision when a node falls silent during a stop | **Missed** | Caught by the silence probe |
| P4 | A sync returns with one copy | **Missed** | Caught by a truncation, and in a separate run by the sync probe |
| P4 | No verification on read | Caught | Caught |
| P5 | A restart repeats its sends | Caught: the builds fail | Caught |
| P5 | A restart repeats its log lines | Caught | Caught |

The suite missed five of ten. The missed mutants were not changed, and neither was any existing check, limit or random draw.

| Miss | Cause | Addition |
|---|---|---|
| Log lines | A node must return during a stop with unsent lines, and each peer prints only twice a second. | Log probe |
| No revision | The rule needs a stop that is held for 5 s beside a silent node, which 16 faults did not produce. | Silence probe |
| One copy | Repair runs every 500 ms and hides the defect. | Sync probe |
| Accepted while closed | The product noticed: 25 calls of `inspect` failed with "the pending messages contradict the snapshot". The checker ignored such errors. | Such an error violates P2. |
| Release before commit | A premature acknowledgement left a gap in a link, and 61 messages stayed in flight until the timeout. The checker saw only a hang. | In a hung build, a message that stays in flight across a resume violates P2. It flags the first run's record. |

"Release before commit" remains a matter of chance. It releases envelopes only when an earlier commit arrives, and a node must die
before the next flush. It took effect in three of six runs of 16 faults: the first, and seeds 3 and 4 of seeds 2 to 5 on 7fff128,
where P2 was reported. The command therefore gives a missed mutant up to eight seeds and prints each miss. No probe forces this window.

The first edit for "shown as stopped" was a bad mutant. It crashed a controller with a nil report, and was caught only because the
successor omitted threads. Its replacement, in `snapshot`, shows the threads as stopped and is caught by the rule meant for that.

## On 13 machines

Commit bb50247 ran on 13 virtual machines with 2 cores each: three controllers, nine nodes with `--freezer signal`, and the
suite in external mode (`--duration 500s --builds 4 --peers 9 --build-timeout 3m`). The median CPU use was 41%. The network
is tunnelled (2 ms round trip at best), and processors differ by up to a factor of 2. There were 19 faults, one at a time,
at least 14 s apart. Times in the last column run from the injection to a member's log line, on clocks about 0.1 s apart.

| Fault | Count | Duration | Reaction |
|---|---|---|---|
| Power loss of a node, which drops unsynced writes | 4 | Restart after 1 or 7 s | Threads recovered after 1.4 to 1.6 s, or 3.8 to 4.2 s |
| Power loss of each controller, once as leader | 3 | Restart after 1 or 6 s | New coordinator after 0.8 s |
| Silent partition of a node | 2 | 9 s | Threads recovered after 3.9 to 4.2 s |
| Silent partition of a follower, and of the leader | 2 | 9 s | New coordinator after 2.0 s |
| One-way partition: from a node, to a node, from the leader | 3 | 9 s | Recovered after 3.9 and 4.9 s; new coordinator after 2.1 s |
| Partition between just two nodes | 1 | 15 s | Relayed after 0.9 s; no recovery |
| Packet loss: 10% from one node, 2% on all links | 2 | 14 s | No recovery or failover |
| Disk at 20 operations and 1 MiB a second: a node, the leader | 2 | 14 s | No recovery or failover. With the leader's, requests took up to 3.6 s. |

**No violation and no hang.** All 103 builds had the result of a clean run. They had 703 stops (24 partial), 255 steps and 167
requests for a restart, one of which timed out on a partitioned node. The checker compared 69,440 links at a cut, 2.8 million
deliveries, 3,308 stopped commands, 9,928 reads by threads and 537 downloads. 327 pauses took 0.05 s at the median, 0.10 s at
the 90th percentile and at most 0.87 s, beside the leader's slow disk; the worst from the command line under packet loss took 0.50 s.

**Power loss of all machines.** It came about 1 s after one more build had ended, and while another was running. An
unsynced control file was empty or missing on all 12 members afterwards. `allstop ps` answered within 0.4 s of the restart.

| Checked after the restart | Result |
|---|---|
| Results and logs (35,012 lines) of the 103 builds, against the suite's record | Identical |
| All 6,560 artifacts that they had synced | Downloaded with the right digest |
| The build that had just ended | Same result and log; 45 of 45 artifacts |
| The running build | Failed with "cannot be proved complete"; 45 of 45 synced artifacts. Its log, which had shown 45 lines, was empty. |
| A new build | Succeeded |

**The rule for dead nodes made no check.** It needs a thread listed on a node that has been dead for 5 s, and the outages ended
about then. The guess that longer ones would exercise it was wrong: a second run on the same pool (seed 2, 75 s, a node's partition and
a node's power loss of 22 s each) made none either, as threads move at the verdict and the suite's stops are short. That run had 16 builds,
134 stops, pauses of at most 0.30 s and no violation. The 5 s bound of P3 is therefore checked only on one machine.

Other observations:

- Nodes discarded 246 empty artifact files over both runs, each on a node that had lost power before. No read was affected.
- The log printed those files' digests as arrays of 32 numbers. It now prints the file name.
- As a partitioned controller returned, one sample of `allstop nodes` listed four healthy nodes as dead. That controller had heard
  from no node for 9 s. No thread was moved. [failure-detection.md](failure-detection.md#an-isolated-controller) has the fix.

## The last two runs of 500 faults

`--seed 3 --faults 500` on b553578 had one violation of P1, "stopped thread publishes no artifact". A restarted thread was shown as
`stopped` while it still replayed towards its checkpoint, so its old variables stood beside artifacts that it had produced later.
The defect was in the product: a852f24 makes the replay up to the checkpoint no safe point, and
`TestRestartedThreadIsNotShownBeforeItsCheckpoint` fails on the earlier binary.

The run on a852f24, with unchanged checks and `--parallel 12`: 500 faults, 396 builds, 3,276 stops, no violation.

## An unexplained partial stop

`--seed 1 --faults 100 --parallel 3` on 0bffca2, on four cores at a load average near 300, was cut off by a timeout after 96 faults. One stop
violated "a stop completes for the other threads within 5 s", six times; no other rule was violated. No fault was active. It was the first
stop of a new build, and its three tasks, on three nodes, were still `unconfirmed` at a refresh 6.5 s later. The other threads of those nodes had stopped.

The trace shows that the tasks started 450 ms before the stop, and reached their first command within 5 ms of the resume. Between
those points is only a `write_artifact`, which keeps its thread active. The cause is not known:

| Guess | Evidence against it |
|---|---|
| A command was not frozen | The tasks had none. 1,024 stops of the same commands, 162 of them partial, all completed within 4 s. |
| The disk stalled throughout | Another build stored artifacts on one of the three nodes from 1.4 s into the stop. |
| A second, complete report is lost | With the write held on a FIFO and then released, 15 of 15 stops of this workload completed at the next refresh. The same holds with a debugger attached (`TestThreadOnStalledDiskIsUnconfirmedUntilItsWriteEnds`, 20 of 20). |

On 7b73577, with unchanged checks, `--seed 3 --faults 500 --parallel 12` had 3,400 stops and no violation. Seed 1 with 100 faults and `--nodes 16`, which
forms a grid, had none on 88ea784. Neither explains the stop above.

## A revision in which no thread changed

`--seed 3 --faults 500 --parallel 12` on 32df8aa, at a load average of 100 to 200 on 20 cores, had three violations of P1, "epochs and revisions
rise only for a documented reason". The first suspects were the load and the recent changes to heartbeats, progress frames and summaries.
None was the cause. In all three records a node without a live thread was killed during a step near the end of a build:

| Trial, build, epoch | Fault | Threads in revisions 1 and 2 | `complete` |
|---|---|---|---|
| 11, b-8, 1006 | `kill-outage` of node-1 | Two, stopped on node-2 and node-0 | True, then false |
| 06, b-28, 2014 | `kill-restart` of node-2 | None | True, then false |
| 13, b-1, 2010 | `kill-restart` of node-2 | Two, stopped on node-5 and node-3 | True, then false |

The defect was in the product. Since 34f7d8b, completeness is defined by shards and not by threads, because a shard that has not reported
may have unknown threads. `publishRevision` took any change of `complete` as new content, so the loss of a shard that had already
reported itself empty also made a revision.

Now only a change from incomplete to complete is a reason by itself, and only a refresh causes that. The other option, to count an empty
lost shard in `isComplete`, was not built: it would also let a refresh call a partial stop complete beside a dead node.
`TestCompleteStopKeepsItsRevisionWhenNodeWithoutThreadsFails` reproduces the violation on the earlier code, with no timing involved. The suite is unchanged.

One related case follows from the code and is in none of these violations. If such a node still holds an ended thread's message in flight, its failure
lowers the receiver's `pending_count`, which also makes a revision without a newly unreachable or lost thread.
`TestFailureOfNodeWithOnlyAMessageInFlightMakesARevision` reproduces it. Two rules conflict here: a snapshot leaves out the messages that only a failed node held,
and a revision rises only for a thread. The behaviour stays, and the guarantees now state it. The checker is unchanged, and would still report it. These options were not built then; [K14](bugs/K14.md) has since built the third:

| Option | Why not |
|---|---|
| Keep the revision | Its messages cannot be listed, so every request for the snapshot would fail until a refresh. |
| Put the values into the report of a shard without threads | They can be megabytes, between the hit and `stopped`. With a size limit the case remains. |
| Let the coordinator fetch them after `stopped` | It shortens the window and does not close it, and the controller's memory is bounded. |
| End a thread only when its messages are acknowledged | Acknowledgements are delayed by 100 ms or more, which the join would wait for. |

## Not covered

- Power loss and slow disks need other machines and the external mode, which checks P3 only in part. Partitions are in [network-faults.md](network-faults.md).
- Damage that keeps a file's modification time.
- A full disk, which needs a mount. `test/operations/full_disk_test.go` fills a node's and a controller's tmpfs under load instead, and found no defect.
- Publishing during a stop is probed only coarsely: the suite tries to download an output four steps ahead of a stopped task.
