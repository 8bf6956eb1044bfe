# Leaving a saturated machine

## Problem

On 480 one-core machines under `bench pool --builds 32`, 141 of 1,082 and 51 of 794 stops were partial in two runs of 821248e33. One machine was late in 69 stops of the first run, and was the main cause in the second too.
It carried under half the median node's packets, and its core had nothing left:

| Share of the core | Agent | Kernel and tunnel | Stolen | Commands and idle |
|---|---|---|---|---|
| That machine | 38% | 36% | 23% | 3% |
| Mean worker | 27% | 25% | 16% | 32% |

It got no [lag verdict](lag-verdicts.md), because that needs stalls in which the agent uses under a quarter of a core. Counting every missed stop, as e8326789 did, blames healthy nodes for large builds.

## Rule

A node lags if all of these hold. Its shards then leave by optional handovers, and it stops being a backup.

| Condition | What it excludes |
|---|---|
| It has missed a stop that seven nodes in eight have met. | Pools that nobody debugs, and delays of the coordinator |
| Over the last 2 s, under 10% of its cores' time was idle or niced. | Waits of the protocol, short bursts, and CPU-bound commands |
| In the next 0.5 s, the agent uses under half of the cores. | A large build or a printing thread, whose work would follow it |
| In that time, on average half a thread of the agent is in a run queue. | The system time of commands, which `/proc/stat` does not count as niced |
| Most workers have 20% to spare, and at most one in 16 is saturated or lags. | A lost zone, nodes that share an overloaded host, and a chain of moves |

Heartbeats carry each node's usage, and the controllers' replies the last condition. A relieved node is no longer saturated, so the verdict lasts for 2 minutes, and twice as long each time, up to 32.

## Options, on the recorded runs

I replayed each machine's `/proc/stat`, sampled every 2 s, against the coordinators' late reports. A named node is assumed to miss no stop from 1 s later, and its work to harm no other node.
Run delays were not recorded, so that condition is assumed to hold. These are estimates, not runs. The two runs had 149 and 56 stops with a late report.

| Rule | Nodes named | Such stops left |
|---|---|---|
| Under 10% spare for 2 s, without a missed stop | 86, 66 | 31, 15 |
| Under 5% spare for 2 s, likewise | 28, 19 | 49, 16 |
| Under 5% spare for 6 s, likewise | 9, 3 | 77, 24 |
| Under 20% spare, and one missed stop | 12, 11 | 52, 16 |
| Under 10% spare, and three missed stops 250 ms apart | 2, 2 | 63, 23 |
| **The rule above** | 8, 4 | 59, 16 |

The slow machine is named 0.5 s after its first miss in both runs. Of the other ten verdicts, seven are for nodes with fewer packets than the median.
After the loss of a zone, one missed stop and under 10% spare would name 86 nodes in 47 s. With the condition on the pool, four are named, two of them the known slow machines.

## Gain by itself

24 nodes, each on its own core of a 32-core virtual machine that ran nothing else, under `bench pool --builds 16 --traffic messages --stacks 5 --stop-interval 1s --duration 18s`, with one compiler for each node.
A `SCHED_FIFO` loop took a share of the cores of two nodes, in periods of 5 to 15 ms. Their agents then had 27 to 39% of a core, and the others 55 to 77%. 6456c0cc1 alternated with the same commit plus this rule.
The figures include the stops before a verdict, and all results were right. The first pair of runs waited much longer for the host's CPUs than the others.

| Load, and share taken | Version | Nodes left | Partial stops | p50 ms |
|---|---|---|---|---|
| `--load 2.5`, 70% | Without | 0, 0, 0 | 59 of 278, 9 of 325, 3 of 324 | 193, 73, 68 |
| | With | 2, 1, 1 | 4 of 331, 2 of 330, 1 of 328 | 20, 36, 23 |
| `--load 5`, 60% | Without | 0, 0, 0 | 80 of 270, 14 of 297, 11 of 317 | 198, 104, 95 |
| | With | 0, 1, 1 | 49 of 293, 8 of 308, 2 of 332 | 155, 86, 30 |

No other node got a verdict or was late. The handovers were planned within 0.5 s of a verdict, and most shards had arrived 0.3 s later. In three runs at least one shard arrived only at the end of the load, probably behind its compiler.
At `--load 5` the pool is near the limits of the last condition, which is probably why one or both slow nodes stayed; that condition is not logged.

## What remains

- On 480 machines the rule named 7 or 8 nodes in a minute, and [4.4% of the stops were still partial](stops-at-full-size.md#what-stands-in-the-way). Its gain there was not measured by itself.
- Most remaining misses come from bursts of a second or two in which the host steals half of a core or more. They are over before any move.
- A node whose packets saturate its kernel looks like a slow machine while its agent stays under half of the core. One of the twelve verdicts above was for a node with 1.5 times the median's packets. A shard leaves at most three lagging nodes.
- `/proc/stat` does not show a cgroup's CPU quota. Only the rule for stalls covers that.
- A shard whose commands always overlap stays on the node, because no command is ended.
- I did not try a calibration loop that compares speeds. The recordings cannot test it, and most of this machine's time was in the kernel or stolen.
