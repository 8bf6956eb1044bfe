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

## Half of the budget, and only threads that can hit

**Problem.** On [480 busy machines](where-the-time-goes.md), 105 of 280 late reports had spent most of their time parking, 99 of them after a hit. A node counted 150 + 50 ms from its directive's arrival, however late that was.
The coordinator began a delivery round as long as any budget was left, and a round discards reports, so [a pipeline](bugs/stop-rounds.md) made half of its stops partial. Every sleep, turn and marker delayed a stop, whether or not its thread could hit.

**Rule.** Coalescing gets the first 115 ms after the epoch opens, and the reports get the rest.

- A node knows the delay of its directive from heartbeats, so no clock is shared. It ends its waits at 115 ms less that delay, since its report may be as late. Turns that begin later get a quarter of what remains, and at least 10 ms.
  A node that learns of the stop after 230 ms gets a whole budget, because only the next revision can show it anyway.
- No round begins after 115 ms, or unless 2.5 times the transit time of its slowest node remains: one round trip for the directive and the report, and one for the commit of a hit.
- A node waits for the sleeps and turns of **candidates** only, and for the marker only while it has one. A candidate has no hit yet, and its entry function reaches a breakpoint in the program's call graph, or [may spawn a thread that does](bugs/call-graph-misses-calls.md). After a failure, every thread is one.
- The waker's marker follows the envelopes that existed when its threads had had their turns, not all later traffic.
- A thread that has been woken, or waits for a permit, has not left its safe point. The gate parks it without running it, and builds the report in the same hold of the lock.
- The commit of a hit goes to all backups at once, past the throttles and the window of four frames.

| Option | Verdict |
|---|---|
| The coordinator keeps a node's earlier report during a round | Rejected on paper: the node may be running, so that would show threads as stopped without confirmation. |
| Rounds while half of the budget remains, whatever the nodes | Built first. In the simulation, a node with a round trip of 80 ms then made stops partial in 7 of 12 seeds (mutant `round-with-slow-node`). |
| Subtract the directive's delay once | Built first. With that slow node 1 of 12 seeds failed. By calculation, a hit at 115 ms, its commit and its report need 235 ms. |
| Take threads in the functions of the first hit as candidates | Rejected on paper: it splits the hits of two breakpoints. |
| Any function that is used as a value makes all threads candidates | Built first. One callback then brought back every wait, so the graph now also tracks who calls a value. |
| Lift the throttles of all direct links at each hit | Rejected on paper: up to 100 packets from each node of a storm. |
| Count the 170 ms of a commit from the hit | Not built. A node that stalls after its hit would report before its write has left. It would have concerned 13 of 200 late reports of one run on 480 machines. |
| Queue a woken thread for its permit before its goroutine runs | Built and removed, see below. |

**Measurements.** All are from one shared host at load averages of 60 to 110. `bench pool --nodes 5 --builds 6 --traffic coalescing --threads-per-node 260 --rate-per-node 2000 --compilers-per-node 0 --duration 12s --stop-interval 500ms --stacks 1`
had two cores for the whole pool. The versions ran in turn, two at a time. The last two rows also have changes to the event log and the agent, so their gain is not theirs alone.

| Version | Partial stops | Last node parked, p50 | p99 | First hit to `stopped`, p50 |
|---|---|---|---|---|
| ac6e2c108 | 17 of 105, 7 of 119, 4 of 136 | 17.7, 8.7, 3.0 | 161, 203, 151 | 207, 110, 71 |
| With the budget and candidates | 2 of 106, 0 of 119, 0 of 131 | 11.9, 3.4, 0.7 | 140, 145, 72 | 127, 102, 82 |
| And parking without running, slow nodes, urgent commits | 0 of 114, 119 and 123 | 1.2, 0.8, 1.4 | 123, 99, 80 | 91, 78, 84 |
| And commits past the window | 0 of 115, 115 and 128 | 0.8, 5.4, 0.4 | 58, 129, 49 | 76, 118, 81 |

60 threads that hit every 2 ms on 40 nodes, on four cores, took 34.7, 32.9 and 37.7 ms from `continue` to `stopped` beside 200 sleeping senders, and 14.0, 15.3 and 16.1 without them.
Now they take 18.3, 18.4 and 20.9 ms, against 18.0, 14.7 and 18.1.

**What stands in the way.** In those runs a pause took 25 to 37 ms, so a stop after a hit still costs two to three times as much. On a saturated pool the last node parks in about 10 ms and reports after 60:
the rest is the round trip of the [commit](committed-hits.md) to backups that are as busy. A stop in a long pipeline takes 115 ms by design. And a node that stalls for over 115 ms during a round still makes partial a stop that was complete before it.

**Costs.** A chain of wakeups shares a stop for 115 ms instead of 230, and for only 58 ms if its nodes' directives are that late. A failure of a thread that can reach no breakpoint may follow a breakpoint's stop instead of sharing it.
Threads that share an entry function, or call a function value, are all candidates. A round still waits for an envelope of a shard that a handover has frozen, but only until the 115 ms.

**What the tests accept.** `timing` had only the last report, whose node need not be the late one, so `RequireSplitCause` first accepted `time` from 58 ms in any stop. That hid [a bug](bugs/late-round-waits-for-nothing.md).
`timing` now has the longest delay of any node, and the check needs 115 ms less that. It also has the start of the last round, which the test of a pipeline requires to be before 115 ms in every stop; a stop is then partial only
if a node has not reported for 115 ms, and at most 3 of 30 may be. The test of a large message needs 8 complete stops, and accepts a partial one only if its own timer was more than 60 ms late during the pause.

**A queue of wakeups gained nothing.** A runtime trace of the slowest of the 480 machines had a quarter of its scheduling delay in goroutines that a directive had woken, all at once, only to queue for the permit.
The commit "scheduler: queue a woken thread for its permit before its goroutine runs" wakes one at a time, and the next commit removes that again. With five nodes at a quarter of a core each, in alternating runs,
`continue` to `stopped` took 118, 146 and 129 ms against 139, 140 and 142, but the messages a second fell from 12,400, 12,000 and 12,200 to 11,400, 10,300 and 11,400. On two saturated cores it took 142 to 249 ms against 160 to 166.

## Details beyond the manual

**Turns and delivery rounds.** Before a node closes its gate, it gives each candidate that woke together with the first one turn, which is counted in steps, not in time.
If the reports show a message in flight to a thread that waits in the same code as one that has hit, its sender's and its receiver's nodes run a **delivery round** and report again.
Rounds repeat while they add hits. In the first 60 ms, up to ten also pass through other code.

**The limits of a storm.** Threads that hit together share one stop, as do those that they [wake in turn](../docs/architecture.md#what-a-stop-waits-for) within the stop's first 115 ms, or within 60 ms through other code. A later hit is never lost: `refresh` or the next stop shows it.
A complete stop that may lack such a hit names the cause in [`timing`](../docs/debugging.md): `time` for that deadline or a slow node, `work` for two million steps on one node, `clock` for a node that has resumed or stopped late, or `recovery` for threads that move.
