# The latency of a stop

## The baseline

The baseline is commit 9aba816, the first complete version. It already has the event log and three controllers.
`bench storms --storms 1000 --warmup-ms 5000 --steps 50`, 300 nodes on one otherwise idle 32-core machine, alternating with b553578:

| ms | 9aba816 | b553578 |
|---|---|---|
| Hit to stopped, p50 / p99 / max | 29.0 / 46.4 / 60.5; 28.3 / 42.3 / 69.2 | 19.2 / 28.8 / 33.2; 19.2 / 29.7 / 33.3; 18.8 / 28.7 / 48.4 |
| Continue to stopped, p99 | 72.3; 68.0 | 27.5; 27.6; 28.1 |
| Split storms of 1,000 | 235; 220 | 0; 0; 0 |
| 4,000 stacks, sequential, p50 | 671; 693 | 218; 247; 253 |
| Message delivery, p99 | 19; 22 | 6; 7; 6 |

The first of the baseline's three runs timed out at 420 s without output, while the machine's host was contended; the cause is unknown. The other five
had the right result and no incomplete stop. Each commit ran its own benchmark, so the split storms and the sequential listing
partly measure changes to that (below).

## Roofline

| Phase | Least | Host, p50 | Fleet, p50 (b218a56; b553578) |
|---|---|---|---|
| Hit to the coordinator | Half a round trip | 0.6 | 0.5; 1.2 |
| To the median report | A round trip, 1 to 2 ms of coalescing, and half of 1,200 packets at the coordinator | | 17; 40 |
| To the last report | The slowest of 300 wake-ups | 13 | 42; 75 |
| To the published snapshot | 1.5 ms of merging | | 43; 82 |
| To the client's `stopped` | 160 KB encoded, sent and decoded | 17 | 50; 90 |

A bare barrier without any product code took 44 to 48 ms at the median on two of the fleets, and 110 to 282 ms at p99. So at b218a56 the product was within
7 ms of the barrier's median on an earlier fleet. The run of record at b553578 was twice as slow, and **I do not know how much of that is the product**. That fleet was slower for other things too
(the client needed 2.2 s for a purely local listing that had taken 0.5 to 0.7 s), and 60 storms in a new build just afterwards had p50 64 and p99 151. But lazy
acknowledgements, which came in between, put more unacknowledged envelopes into each report, and the run was ten times as long, so histories were larger.
Alternating the two commits on one fleet is the next measurement.

## What was tried

| Change | Gain | Kept |
|---|---|---|
| Raw socket calls and answered heartbeats (wakeups.md) | Host p50 31 to 22 ms, p99 69 to 30 | Yes |
| A heap floor for controller, adapter and node | Not measured by itself. It was most of the controllers' 98 MB for one build ([controller-memory](controller-memory.md)). | Not for the controller |
| Tree fan-out (fan-out.md) | 3 ms of the median report, nothing of the stop | Behind `--fan-out tree` |
| cgroup freezer instead of signals, on Fleet | Last node's freeze 7.2 to 5.9 ms at p50; nothing of the stop | Already the default |
| The agent at nice -12, on Fleet | Last node's own time 6.6 to 1.8 ms and the stop 52 to 48 at p50, p99 no better. Message delivery p99 went from 46 to 132 ms, with the agent above the machine's tunnel. | No |
| A packed encoding of the snapshot's threads (c4313a1, reverted by 618c5a2) | Encoding and decoding 1.7–2.1 to 1.0–1.3 ms | No: too little for a second encoding |

With the agent at high priority the slowest node answered 1.8 ms after it got the directive, yet its report arrived after 35 ms. The same few
machines were slowest again and again, and one of them had lost 46 s to its hypervisor for 100 s of work. That tail is outside the guest.

## Split storms

The first benchmark slept for `deadline - get_time_ms()`. A thread that is descheduled between those two calls wakes late, and
its hit is then not concurrent. I first suspected the coalescing window. `sleep_until_ms` removed all splits on Host. On Fleet 45 of 1,000 storms still split.
A node that misses a stop's deadline must split one, but only 18 stops were incomplete, so there was another cause. [stop-tail](stop-tail.md) has it,
and shows that the zero for Host was a miscount, and that much of the tail was inside the agent after all.

## With the grid (7b73577)

300 one-core machines, in this order on one fleet, ms:

| Run | Median report, p50 | Hit to stopped, p50 / p99 / max | Split | Incomplete |
|---|---|---|---|---|
| Every snapshot fetched with its pending messages; cut off after 676 storms by my timeout, so its result is unchecked | 30 | 56 / 160 / 207 | 0 | 0 of 1,352 |
| The bare barrier, flat, three runs of 100 | | 35–36 / 78–129 | | |
| `--snapshot-interval 15`, 1,000 storms | 19 | 30 / 69 / 240 | 0 | 1 of 2,000 |

So the benchmark's own check had doubled the figure, and it probably explains the "regression" above, whose run was also long and fetched every snapshot. The first run slowed as it went, from 0.5 to 0.7 s a storm.
My guess is a growing backlog of messages, since the build then runs only in short bursts; I did not confirm it. The first run was also the one in which the links were new.

Against 9aba816 on Host, alternately, 500 storms each (p50 / p99 ms): 50 / 119, 32 / 52 and 34 / 65 against 17.5 / 32, 17.6 / 35 and 18.3 / 36. The host was contended in the first and
third run of the baseline, and in the third of the other. On Host the coordinator needs 3 ms at p50 and 14 at p99 to queue 300 directives, against 1.0 and 1.7 on a machine of its own, so it is
probably preempted by the nodes that it wakes. Queueing all directives before the first is written is the next thing to try there.

## Details beyond the manual

**The fields of `timing`.** In `timing`, `firstHitUnixNs` (0 for a pause) and `openUnixNs` are the wall clocks of the first hit's node and of the coordinator.
`broadcastNs`, `medianReportNs`, `lastReportNs` and `publishNs` count from the opening of the epoch. `slowestParkNs`,
`slowestFreezeNs` and `slowestTotalNs` count from the moment at which `slowestNode` received the stop. `coalescingLimit` says why a [storm](../docs/guarantees.md#a-storm-is-one-stop) may have split.
