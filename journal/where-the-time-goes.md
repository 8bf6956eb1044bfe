# Where the time of a stop goes

The main job at e8326789, before any work on its tail. **It misses the required p99 of 300 ms in every run, because 5 to 12% of the stops are partial.** Two thirds of a typical stop are the wait for the last tenth of the nodes.

## Method

600 machines were not available. The pool had 480 virtual machines of one core and two slots, in three zones, with five controllers of eight cores, nine routers and clients of eight cores.
The machines shared their hosts, and their tunnels used their own cores. A round trip took 3 ms, and nodes had `--freezer signal`. The controllers had a patch that logged the arrival of each report.

The job is `bench pool`, with one debug session for each build of 4,000 threads on 300 nodes. 32 builds give each node the load that 40 give 600. Times are p50 / p99 in milliseconds, and each row is one run.

**The limit** is the bare barrier, measured beside the builds: one round trip to a controller, and then one request to each of 300 machines, which answer at once.

## The job beside its limit

| Builds | Partial stops | Pause, p50 | `continue` to `stopped`, p50 | Limit | Pause over limit | Builds with the right result |
|---|---|---|---|---|---|---|
| 40 | 162 of 1,324 | 104 | 170 | 65 / 184 | 1.6 | 40 |
| 32 | 73 of 801 | 96 | 149 | 48 / 278 | 2.0 | 30; 2 outlasted the run |
| 32, on a new pool | 39 of 850 | 89 | 138 | 45 / 119 | 2.0 | 25; 7 were not awaited |
| 32, with `--traffic messages --load 3` | 127 of 425 | 122 | 286 | 46 / 373 | 2.7 | 32 |
| 32, on a new pool, at the earlier 2a58126 | 25 of 870 | 84 | 123 | 50 / 140 | 1.7 | 25; 7 were not awaited |

In a mix that the code was not tuned on, 34 of 607 pauses and 73 of 298 storms were partial. Nine of its builds were right, and 23 outlasted the run.

## Phases

From the opening of the epoch until the reports of that share of the nodes have arrived, in the run on a new pool:

| Stops | Half | 90% | The last | Tail at p50 | Mean time in the agent: first 90% / last node |
|---|---|---|---|---|---|
| 251 pauses | 22 / 168 | 30 / 187 | 77 / 290 | 47 | 0.7 / 30 |
| 517 hits | 26 / 147 | 34 / 171 | 101 / 348 | 67 | 0.9 / 55 |
| 283 hits of the other mix | 35 / 110 | 64 / 151 | 178 / 625 | 114 | 8.5 / 111 |

## What the machines did

Up to the 90%, a node computes for under 1 ms of 27 to 30. For the rest, the directive or the report is in the network or in a queue. No disk is on that path. Over the whole run, a worker's core was used as follows:

| Workers | Agent | Commands | Kernel, tunnels and the rest | Taken by the host | Idle | Disk | TCP segments a second |
|---|---|---|---|---|---|---|---|
| All | 28% | 26% | 25% | 16% | 5% | 0% | 9,100 |
| The 24 that were last in half of all stops | 31% | 16% | 24% | 24% | 4% | 0% | 7,300 |
| All, at 2a58126 | 25% | 31% | 20% | 14% | 10% | 0% | 6,800 |

## Why the last were last

280 of 2,825 stops had a report after 230 ms. In 210 of the 266 partial ones, a single node was late. These are the largest parts of the last node's time:

| Stops | Largest part | Reason |
|---|---|---|
| 143 | Before the node read the directive, or after it sent its report | A slower machine, or the queues of the coordinator and the agent. In 73 stops the median report took over 100 ms, which points to the coordinator. |
| 105 | Parking; 99 of these followed a hit | Waiting for others: coalescing may take 200 ms from the directive's arrival, however little of the budget is left. |
| 25 | Freezing commands | More work, in the agent or the kernel |
| 7 | Commits and the report | Waiting for the backups |

## At the limits

| Case | Result |
|---|---|
| A zone with 160 nodes, two controllers and the leader is cut off at peak load | All 32 builds were right. The next complete stop came after 12 to 27 s, and 82 verdicts of `lag` hit the survivors within 20 s. |
| No fault | 50 healthy nodes were called lagging in 14 minutes. |
| A build program with 65,000 commands and 2.5 million messages | Right after 92 s, where its CPU time needs 42. Two of 21 pauses were partial. |
| A Ninja build of 65,000 commands, with a limit of about 51 s | 17,000 commands had ended after 160 s of running time. The workers were 79% idle, probably while they fetched small files one by one from a few holders. |

## What follows

The machines mostly wait, so the coordination has to change, not the work of a node. About half of the late reports are Allstop's own waits, which come first: a node needs the remaining budget, and should start no round of coalescing that it cannot finish.
A later deadline would not help, since 127 of the 2,825 stops had a report after 300 ms.
