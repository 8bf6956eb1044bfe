# Slow nodes, and threads that stay lost

Unless stated, figures are from 180 one-core machines with the Pool's load on each, three controllers and three routers, under `bench pool --traffic messages`. A row is one run.

## Problem

On the Pool, one slow node missed 171 stops in 11 s, and its threads were `lost` in about 60 more after they had moved. Elsewhere a recovered thread stayed `lost` for up to 55 s in a build that was mostly stopped.

## Why a node is late

Temporary code logged every report that took over 90 ms, and a flight recorder kept each agent's execution trace.

**Most of the tail is the machines'.** Of 206 slow reports, 171 arrived in the same 200 ms of every 2 s, on all machines together. An idle machine also stalls in that phase, for 15 to 20 ms, and counts it as stolen time.
The one trace that I read had gaps of 22 and 51 ms in which no thread ran, inside a mark phase of the collector. The bare barrier's p99 in that run was 118 to 136 ms, against our 154.

I had expected that a pending stop should preempt the agent's other work. Six variants ran at the same time on 30 machines each, and then on other machines. These are the reports that came
over 30 ms after their stop's median, in each thousand of about 20,000:

| Variant | First run | Second run |
|---|---|---|
| Unchanged | 15.6 | 12.9 |
| No Starlark of other builds while a report is due | 14.1 | 14.0 |
| `GOGC=300` | 10.8 | 14.2 |
| Both | 12.1 | 11.4 |
| Three Go processors instead of eight | 12.5 | 13.6 |
| Nice −10 | 14.0 | 11.3 |

No variant differs by more than the machines do, so none is kept.

**A command that is starting holds up a freeze.** The two slowest reports of a cold start with mixed traffic had parked their threads at once, and waited 188 and 206 ms for the freeze. A freeze raises the priority
of the threads that must stop, but it first waited for any fork and exec, which ran at nice 10. I did not prove that this caused those two, but `BenchmarkFreeze/cgroup/tiny` shows the effect.
The start now gets the agent's priority once a freeze waits for it. Nice −20 would let the new program starve the agent until the freeze. Beside two busy processes on one core, in alternating runs of 200 freezes:

| | p99 ms | Maximum |
|---|---|---|
| Before, on a quiet machine | 28, 22 | 47, 38 |
| After | 14, 17 | 21, 21 |
| Before, on an overloaded host | 26, 43, 46 | 30, 142, 695 |
| After | 28, 31, 27 | 31, 35, 33 |

## Leaving a slow node

A node's own timer needed 8 s to show lag, and misses any cause outside its CPU. A coordinator now tells a node that it has missed a stop, if at most one node in eight has.
The node adds up the notices of all controllers, and reports lag in its next heartbeat. One stall misses the stops of many builds at once, so only three misses that are 250 ms apart count.
They now count [only together with stalls](lag-verdicts.md).

## Moving its threads

| Cause of `lost` | Change |
|---|---|
| Replay needed an open gate, also after each read of history or of an artifact. A build that runs for 2 ms between stops recovered for 2 ms at a time. | A recovering thread passes a closed gate, with whole time slices and without priority. It parks at the statement after its last logged call. |
| A stop was published as soon as the new owner had reported without the shard. | It waits until its deadline. The owner is asked again when the shard is active, and reports again when its replay ends. |
| Both steps of a move went to all nodes of the build, within the budget for bulk packets. | The owner's frames skip the budget. Other nodes hear only of a new owner. |
| Every build chose the same least loaded node: one got 19 of a dead node's 25 shards, and missed 11 stops while it replayed them. | Each build draws from the best quarter. |

`TestRecoveredThreadReplaysWhileTheBuildIsStopped` shows the first row. Its thread was still `lost` after 30 stops, and now needs one.

In these runs one agent was killed at 10 s. From 22 s on, another ran for 40 ms of every 400 ms. Each had about 1,000 stops, and all 40 builds had the right result.

| Version | Incomplete stops | Lacked the killed node | Lacked the slow node | Lacked a new owner |
|---|---|---|---|---|
| 0962a31 | 107 | 36 | 50 | 21 |
| Missed stops as evidence, and the first three rows | 82 | 43 | 16 | 23 |
| All | 52 | 33 | 14 | 5 |

The slow node's shards left about 2 s after it began to stall. The second version did not reduce the last column, which is how the choice of owner was found. The first three rows were not timed apart.

## Not built

- **Replay on the new owner before a move.** Five stops in 1,000 remain for two faults, but replay grows with a thread's history since its last checkpoint. A prepared owner would need threads that follow
  a log that another node still writes. A dead node gains nothing from it.
- **Nodes without threads leave the barrier.** This is sound if such a node keeps its gate closed, so that its last report stays true, and asks to run when an envelope arrives. Each spawn on an idle node would then wait
  for a round trip to the coordinator, and the builds of `bench pool` that send messages have threads on all their nodes.
