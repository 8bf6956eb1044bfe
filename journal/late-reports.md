# Where a late report spends its time

## Problem

On 600 machines, 3 stops in 1,000 were incomplete and the p99 was 202 to 224 ms, against 1 in 1,000 and 150 ms. [slow-nodes](slow-nodes.md) had blamed the machines from one trace.
Nobody had split the reports of builds with 300 nodes by phase, so a queue of ours was as likely.

## Method

Temporary code logged ten times for every report, from the opening of its epoch to its use by the coordinator. All clocks were stepped to that of one machine every 5 s.
A real-time thread on each machine logged when it woke at least 8 ms late, which I call a stall, and cost up to 3% of the core. In one run, ftrace recorded every context switch.

Three sizes had the Pool's load on each node: 28, 56 and 300 one-core machines. The largest ran 20 builds of full size on three controllers, at c90acd74. Times are in milliseconds.

## The machines stall ten times a second

A busy machine stalls at a fixed phase of every 100 ms, for 13 ms at the median and up to 33. The phase differs between machines, and the kernel counts stolen time, so it looks like a CPU quota of the host.
On 28 machines, 13% of all reports overlapped a stall, and 81% of the slowest hundredth did. A few machines lose far more: the worst of 300 lost up to 70% of several hundred milliseconds.

## On 300 machines

| | Mixed, cold | Messages |
|---|---|---|
| Stops, and incomplete ones | 1,303, 0 | 686, 1 |
| Request or hit to `stopped`, p50 / p99 | 69 / 174 | 79 / 198 |
| Opening to the last report | 56 / 148 | 61 / 168 |
| The same without all time in the agent | 50 / 111 | 53 / 129 |
| The same with only coalescing left out | 53 / 125 | 56 / 150 |
| The same with each phase of coalescing cut at 50 | 56 / 136 | 61 / 150 |
| The median report: its directive's way, and its own | 13 and 10 | 15 and 11 |
| Bare barrier, 120 rounds | 43 / 122 | Not run |

The three rows that begin with "The same" subtract measured phases, so they are upper bounds of a gain and not runs. The messages run was ended after 49 s, with its results unchecked, and includes the experiment with the packet rate below.

- **The agent's whole share is 6 to 8 ms at p50, and under 40 ms at p99.** Without it, the last report is as late as the bare barrier's.
- **The incomplete stop was a stall.** Its node stalled for 168 ms of the 278 that the report took. The directive needed 149 ms, and the woken threads another 115.
- **Of the 28 slowest reports, 10 had stalls of at least 50 ms,** and 11 spent 60 to 140 ms in Closing, on a core that was saturated or stalled.
- **The limit of 150 ms for coalescing** ([coalescing](coalescing.md#one-timeout-did-two-jobs)) costs at most 12 to 18 ms at p99 on a busy pool, and nothing in one build's storms. With 50 ms the one incomplete stop might have been complete.
  Its measured gain was in stops that a message caused, so a limit of 50 ms for the others is the next thing to try.

One incomplete stop in 1,989 is within the goal, where the rate on 600 machines predicts six. No change of mine explains that, so it may be this set of machines.

## What gained nothing

**The collector.** In the slow windows of the ftrace run, the agent had 55% of the core, spread evenly over nine threads. I took that for idle mark workers. Four variants then ran at the same time on seven machines each,
and rotated through four runs, for 15,701 reports each:

| Variant | Report p99 / p99.9 | In the agent, p99 / p99.9 |
|---|---|---|
| Unchanged | 38 / 59 | 16 / 40 |
| `GOGC=off` | 40 / 65 | 20 / 42 |
| Two Go processors | 37 / 58 | 12 / 32 |
| Three | 38 / 59 | 14 / 33 |

So the guess was wrong. Fewer processors shorten the agent's part and leave the total, and they [fail under overload](control-isolation.md#1-gos-run-queue-on-a-node).

**Twice the packet rate for directives,** in alternate periods of 4 s of one run. The last report took 59 / 146 ms in 295 stops at the usual rate, and 60 / 168 ms in 305 stops at twice that. The median directive took 14 and 15 ms.
The token bucket is therefore no longer the queue. One build alone, without any bucket, has the same 12 to 13 ms each way, so that is the time for 300 packets to pass one interface.

An earlier experiment gave the agent nice −10, without effect. These machines have scheduler autogroups on, so a nice value probably ranks the agent against its own commands only, and not against the tunnel.

## Not built

- **Leaving a node after slow reports, before its first miss.** The worst node had 15 of the 204 reports above 100 ms, so there is evidence early. But a move costs [about two incomplete stops](slow-nodes.md#moving-its-threads)
  while the new owner replays, which is more than that node caused. It needs a prepared owner first.
- **A longer deadline for a node that is alive.** A stalled node cannot be told from a dead one, for which a stop must be published within 300 ms.
- **Routers that fan out directives.** They could remove most of the 25 ms that packets spend at the controller's interface. That is the largest part left that is ours.

## One build's storms

A run of 2a58126 had a p99 of 136 ms, where 575ed13 had once had 81. Both versions now had a pool on the same 300 machines, and ran 80 storms alternately, with a snapshot fetched at each stop.
Only the newer one had the temporary logging and four routers. No stop was incomplete or held part of a storm, and all results were right.

| Version | Hit to `stopped`, p50 | Maximum | `continue` to `stopped`, p50 | Maximum |
|---|---|---|---|---|
| 575ed13 | 42, 41, 42 | 132, 72, 174 | 61, 59, 59 | 218, 134, 156 |
| c90acd74 | 45, 43, 51 | 123, 104, 96 | 61, 61, 66 | 131, 158, 185 |

The tails overlap, so the earlier difference was one between sets of machines. The median was 2 to 9 ms higher in each pair, which I did not trace.
On one host it is the reverse: [Performance](../docs/performance.md#one-build) has those runs. There, a hit is shown 2 to 3 ms sooner than by 575ed13, and `continue` to `stopped` takes 2 ms longer.

Messages were slower at the median, with 19 to 24 ms against 7 to 8, and equal at p99, with 42 to 58 against 45 to 48. The hops through routers are the likely cause; I did not trace it.

Two older figures, for comparison: 1,000 storms of 575ed13 on Fleet, with pending messages fetched at every 15th stop only, had a p50 of 28, a p99 of 55 and a maximum of 153 ms.
With coalescing limited to 50 ms and Host confined to 24 cores, 25 of 2,001 epochs held only part of a storm.

## Details beyond the manual

**The end of the log.** A build that fails or is killed first collects the lines that its live nodes have printed, and takes those of a silent node from its backups. Only if more has failed does the log say that lines may be missing.
