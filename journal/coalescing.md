# One rule for concurrent hits

## Problem

Each kind of split storm had added a rule to the node:

- Run on for 2 ms after the first hit, and for at least 1 ms if a thread is running.
- If a message or a join had woken the thread that hit, but not a sleep, stay open for 50 ms while any thread of the same function still waits.
- Give woken threads ten ticks of 5 ms, count again from each hit, and end after 24 ticks.

The second rule guesses that more messages are coming. Usually none is, so a breakpoint after `receive_message` cost 50 ms on an idle pool.

## Options

A node cannot know whether a message is on its way to it. Only the sender's node can.

| Option | Verdict |
|---|---|
| Keep only the 2 ms | Storms that messages release split: 0 of 20 were whole in [black-box-audit](black-box-audit.md). |
| Stay open until no hit has come for some time | The first message to a node waits for a commit, so that time would again be a guess. |
| Reopen the gates if the reports show messages in flight | A second round for almost every stop of a build that sends many messages, and a change to a model-checked protocol. |
| Flag the envelopes of a broadcast | The first can leave before the second exists, and a flagged stop still waits for a timeout. |
| The sender's node sends a marker after its last envelope | **Chosen**, and the only one built. |

The rule is now: every thread whose wakeup was under way at the first hit gets one time slice. The stop request names the shard whose envelope woke the thread, if one did.
That shard's node sends one marker to every other node once its woken threads have run and its envelopes have left. A send renews the sender's time slice, so a long loop of sends finishes.
The marker affects only which hits share an epoch. If it is lost, the stop takes 50 ms longer and is as consistent as any other.

Two constants remain: the window of 2 ms, and a timeout of 50 ms for each of the two waits. It was 75 ms at first, which left an overloaded node too little of the stop's 230 ms to report.
One deadline for both waits would leave no time for the time slices on a node that stalls during the window.

## Measurements

One shared 32-core host, at load averages of 110 to 130. The columns were not run alternately.

| | Before | After |
|---|---|---|
| `TestStopByAWokenThreadWaitsForNoTimeout`, 5 nodes, median ms from opening to publication, three runs | 51.7, 51.7, 52.1 | 3.5, 3.7, 3.4 |
| `TestStorms`, epochs for 30 storms: by message, deadline, relative sleep | 30, 30, 30 | 30, 30, 30 |
| `TestCongestedStorms`, the same | 37, 30, 30 | 31, 30, 30 |

`bench storms` with 200 threads on 150 nodes, all confined to 8 saturated cores, split 0 of 840 storms. Its latencies are in [coordinator-loop](coordinator-loop.md).

## Costs

- A stop by a woken thread costs one frame for each node, and waits for the slowest of them. Before, a thread without waiting siblings, such as `main` after a join, waited for nothing.
  That was not measured on hundreds of machines.
- The marker covers one sender. In a broadcast through a tree, the later levels can fall into the next epoch. The old rule covered them if they took under 50 ms.
- A sender that never pauses uses the whole timeout.

## Markers behind a packet budget

The routers came after this rule, and `TestCongestedStorms` kept passing because [it never exhausted their budgets](test-reliability.md#review-of-the-changes-to-fault-tests).
With a background build that does, a router writes to each node about every 32 ms. A marker can wait that long twice: for the answer that lets the sender's node write, and for
the receiver's turn. That exceeds the 50 ms, so nearly every storm that messages released took two epochs.

| Option | Verdict |
|---|---|
| A longer timeout | Not built. It comes out of the stop's 230 ms, and a lower budget would exceed it again. |
| The marker leaves at once on every link, with the frames queued before it | **Chosen.** Its packets still count against the budget, so later packets wait longer and the rate stays the same. |

Epochs for 30 storms of `TestCongestedStorms/message`, on a shared 32-core host:

| Load average | Before | After |
|---|---|---|
| Up to 360, both at the same time | 60, 60, 57, 58 | 30, 31, 36, 34 |
| 235 to 320 | | 30, 32, 30, 30, 30 |

The test allows 32, so two runs with the change failed. I attribute them to nodes that got no processor for 50 ms, but did not trace them. The cost on hundreds of machines was not measured.

## One timeout did two jobs

`TestCongestedStorms/message` still failed on a loaded host. I logged each phase of every gate, with the pool and four busy loops on two cores. In each of the four splits that I read, a node's
50 ms ended while the marker was on its way, and the marker came 0 to 26 ms later. In one, the waker had itself stalled for 40 ms in its loop of sends.
Its timeout equalled that of the receivers, so they had all closed when its marker arrived.

The 50 ms bounded both threads that never pause, which should cost a stop little, and a stall or a lost marker, for which the stop has 230 ms.

| Option | Verdict |
|---|---|
| 150 ms for both | Not built. Every stop beside a sender that never pauses would take three times as long. |
| Count ticks of a timer, so that a stall is one tick | Not built. The waker would still give up after 50 ms if its backup stalls. |
| 50 ms of run time for each phase, and 150 ms on the clock for both | **Chosen.** Run time is the sum of the gaps between the gate's events, each capped at 5 ms, so it needs no timer. |

Epochs for 90 storms of each kind. Both versions ran at the same time, each with two busy loops on two cores, and swapped cores after each of six runs. The load average was 130 to 190.

| Released by | Before | After |
|---|---|---|
| Messages | 100 | 90 |
| A deadline | 90 | 90 |
| Relative sleeps | 93 | 95 |

With five busy loops and a load average of 230, 25 storms of messages took 36 epochs before and 28 after. In the four remaining splits that I traced, a process had stalled for 110 to 250 ms, and three of those stops were partial.
No rule covers that while a stop must be published within 300 ms.

The cost is that a stop whose marker is lost, or whose waker's backup has failed, now takes 150 ms instead of 50. It was not measured on many machines.

## Details beyond the manual

**Turns and delivery rounds.** Before a node closes its gate, it gives each thread that woke together with the first one turn, which is counted in steps, not in time.
If the reports show a message in flight to a thread that waits in the same code as one that has hit, its sender's and its receiver's nodes run a **delivery round** and report again.
Rounds repeat while they add hits. In the first 60 ms, up to ten also pass through other code.

**The limits of a storm.** Threads that hit together share one stop, as do those that they [wake in turn](../docs/architecture.md#what-a-stop-waits-for) within the stop's 230 ms, or within 60 ms through other code. A later hit is never lost: `refresh` or the next stop shows it.
A complete stop that may lack such a hit names the cause in [`timing`](../docs/debugging.md): `time` for a delay of 150 ms, `work` for two million steps on one node, `clock` for a node that has resumed or stopped late, or `recovery` for threads that move.
