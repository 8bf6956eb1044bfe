# Where the time of a stop goes

**The main job still misses the required p99 of 300 ms: 1.2% of the stops of 2bdbbe04 are partial, against 4.0% of e8326789 on the same machines.** On slower machines, 62b20c7a had 4.4% against 6.1%. Half to two thirds of a typical stop are the wait for the last tenth of the nodes.
[stops-at-full-size](stops-at-full-size.md) has the changes between the two, and what stands in the way.

## At 2bdbbe04

The layout, the job and the limit are those of [62b20c7a](#method), on another set of machines. The runs are in their order, and all 32 builds of each had the right result. No round of the barrier took 230 ms.

| Commit | Partial stops | All stops, with those as misses | Pause, p50 | Hit, p50 | Limit | Pause over limit |
|---|---|---|---|---|---|---|
| 6d2c6a85 | 4 of 1,170 | 66 / 235 | 50 | 65 | 29 / 83 | 1.7 |
| 2bdbbe04 | 6 of 1,200 | 62 / 286 | 45 | 64 | 27 / 122 | 1.7 |
| 6d2c6a85 | 8 of 1,174 | 69 / 296 | 50 | 70 | 29 / 120 | 1.7 |
| 2bdbbe04 | 6 of 1,215 | 63 / 219 | 47 | 63 | 26 / 125 | 1.8 |
| e8326789 | 14 of 1,191 | 79 / a miss | 61 | 81 | 34 / 67 | 1.8 |
| 6d2c6a85 | 27 of 1,209 | 62 / a miss | 49 | 62 | 26 / 57 | 1.9 |
| 2bdbbe04 | 26 of 1,204 | 65 / a miss | 47 | 68 | 28 / 96 | 1.7 |
| e8326789 | 61 of 1,213 | 86 / a miss | 67 | 94 | 35 / 105 | 1.9 |
| 2bdbbe04 | 19 of 1,219 | 64 / a miss | 48 | 68 | 28 / 93 | 1.7 |
| e8326789 | 69 of 1,178 | 87 / a miss | 65 | 91 | 37 / 76 | 1.8 |

All three commits had more partial stops in the later runs, so only neighbors can be compared. The fixes since 6d2c6a85 cost nothing that these runs can show.

| Commit | Half of the reports | 90% | The last | The last node: directive queue | Network and sockets | In the agent | Event queue |
|---|---|---|---|---|---|---|---|
| 6d2c6a85 | 21 / 54 | 27 / 66 | 50 / 197 | 0.6 / 8 | 32 / 123 | 14 / 157 | 0.0 / 0.5 |
| 2bdbbe04 | 20 / 41 | 26 / 51 | 50 / 199 | 0.6 / 7 | 32 / 139 | 14 / 137 | 0.0 / 0.2 |

Between 2 and 9 of the 480 nodes missed a stop in a run of 2bdbbe04, and one of them did so in all ten runs. The use of the machines' cores was not recorded, and neither the zone nor the Ninja build was repeated.

## At 62b20c7a

### Method

More than 500 machines were not available. The pool had 480 virtual machines of one core and two slots, in three zones, with five controllers of eight cores, nine routers of four, and one client of eight.
The machines shared their hosts, and their tunnels used their own cores. Nodes had `--freezer signal`. Every clock was stepped to the client's before each run.

The job is `bench pool --builds 32 --duration 60s --barrier-addresses FILE --barrier-interval 500ms`, each time on a new pool. Each build has 4,000 threads on 300 nodes, and a debug session. Times are p50 / p99 in milliseconds.

**The limit** is the bare barrier: one round trip, and then one request from the client to each of 300 fixed machines, where a small process answers at once. It passes no controller, and it goes on for the 30 to 50 s in which the builds end, under less load.

### The job beside its limit

The runs are in their order. All 32 builds of each had the right result.

| Commit | Partial stops | Pause, p50 | Hit, p50 | `continue` to `stopped`, p50 | Limit | Its rounds above 230 | Pause over limit |
|---|---|---|---|---|---|---|---|
| e8326789 | 44 of 1,031 | 95 | 109 | 147 | 63 / 241 | 2 of 176 | 1.5 |
| 62b20c7a | 44 of 1,118 | 75 | 95 | 123 | 51 / 131 | 0 of 161 | 1.5 |
| e8326789 | 58 of 1,098 | 85 | 105 | 130 | 44 / 132 | 0 of 201 | 1.9 |
| 62b20c7a | 50 of 1,121 | 78 | 100 | 130 | 62 / 145 | 0 of 181 | 1.3 |
| e8326789 | 88 of 980 | 123 | 136 | 178 | 88 / 249 | 3 of 180 | 1.4 |
| 62b20c7a | 53 of 1,131 | 71 | 99 | 121 | 42 / 126 | 0 of 155 | 1.7 |
| **e8326789** | **190 of 3,109** | 101 | 116 | 149 | | 5 of 557 | |
| **62b20c7a** | **147 of 3,370** | 74 | 98 | 125 | | 0 of 497 | |

Complete stops above 300 ms fell from 95 to 20. The ratio to the limit did not change, because fewer packets speed up the barrier too.

One run of 62b20c7a preceded these, and is not in the totals: 87 of its 947 stops were partial. The host took 50 to 74% of one controller's time, also while that was idle, and 67 of the 94 stops with a late report were that controller's. I replaced the machine for both versions.

### Phases

From the opening of the epoch until the reports of that share of the nodes have arrived. Reports after the deadline are left out, so the last p99 is too low.

| Commit | Half | 90% | The last | The last node: directive queue | Network and sockets | In the agent | Event queue |
|---|---|---|---|---|---|---|---|
| e8326789 | 25 / 172 | | 85 / 231 | | | 25 / 166 | |
| 62b20c7a | 22 / 104 | 29 / 129 | 78 / 214 | 0.6 / 12 | 45 / 194 | 17 / 170 | 0.0 / 1.2 |

### What the machines did

Up to the 90%, the time is mostly the way of 300 directives and reports through the coordinator's interface. A worker's core, from 10 to 60 s of the three runs:

| Commit | Agent | Commands | Kernel, tunnels and the rest | Taken by the host | Idle | Disk | TCP segments a second | Delivery of a message |
|---|---|---|---|---|---|---|---|---|
| e8326789 | 28–29% | 24% | 24–25% | 15% | 8% | 0% | 9,500–9,800 | 43–47 / 290–380 |
| 62b20c7a | 25–26% | 35–36% | 15–16% | 10–11% | 12–15% | 0% | 5,000–5,100 | 38–43 / 230–250 |

### Why the last were last

151 stops of 62b20c7a had a late report. These are the largest parts of the latest one:

| Stops | Largest part | Reason |
|---|---|---|
| 87 | Before the node's gate had the directive, or after its report | Mostly a slower machine |
| 25 | The commit of a hit, and the report | That machine, or waiting for a backup on one |
| 20 | Parking | The same machine |
| 5 | Freezing commands | The same machine |
| 14 | The coordinator: five or more nodes were late, or it took over 80 ms itself | All in one run. Its host took 63% of its time, at the median. |

In the 2 to 4 s around a late report, the host took 32 to 34% of that node's core at the median, against 9 to 10% of a typical worker's. About a dozen machines were late again and again, in every run.

### At the limits

| Case | e8326789 | 62b20c7a |
|---|---|---|
| `--traffic coalescing --duration 25s`: pipelines, and storms beside sleepers | 158 of 396 partial, beside a barrier of 97 / 264 | 20 of 492, beside 34 / 115 |
| The mixed traffic for 200 s | Not run | 173 of 4,042 partial, beside 36 / 120 |
| A zone with 160 nodes, two controllers and the leader is cut off at peak load | The next complete stop after 12 to 27 s, and 82 verdicts of `lag` within 20 s, on other machines | After 9.3 s at the median and 10.5 at most, and 21 verdicts. All builds were right. |
| A debugged Ninja build of 65,000 commands, with a limit of 51 s | 17,000 commands in 160 s, on other machines | Right after 72 s, including 26 complete stops |

A later commit lets [late delivery rounds](bugs/late-round-waits-for-nothing.md) wait for their messages, which can lengthen the stops of pipelines. That was not measured on these machines.

## At e8326789

These runs preceded the work on the tail, on other machines. **It misses the required p99 of 300 ms in every run, because 5 to 12% of the stops are partial.** Two thirds of a typical stop are the wait for the last tenth of the nodes.

### Method

600 machines were not available. The pool had 480 virtual machines of one core and two slots, in three zones, with five controllers of eight cores, nine routers and clients of eight cores.
The machines shared their hosts, and their tunnels used their own cores. A round trip took 3 ms, and nodes had `--freezer signal`. The controllers had a patch that logged the arrival of each report.

The job is `bench pool`, with one debug session for each build of 4,000 threads on 300 nodes. 32 builds give each node the load that 40 give 600. Times are p50 / p99 in milliseconds, and each row is one run.

**The limit** is the bare barrier, measured beside the builds: one round trip to a controller, and then one request to each of 300 machines, which answer at once.

### The job beside its limit

| Builds | Partial stops | Pause, p50 | `continue` to `stopped`, p50 | Limit | Pause over limit | Builds with the right result |
|---|---|---|---|---|---|---|
| 40 | 162 of 1,324 | 104 | 170 | 65 / 184 | 1.6 | 40 |
| 32 | 73 of 801 | 96 | 149 | 48 / 278 | 2.0 | 30; 2 outlasted the run |
| 32, on a new pool | 39 of 850 | 89 | 138 | 45 / 119 | 2.0 | 25; 7 were not awaited |
| 32, with `--traffic messages --load 3` | 127 of 425 | 122 | 286 | 46 / 373 | 2.7 | 32 |
| 32, on a new pool, at the earlier 2a58126 | 25 of 870 | 84 | 123 | 50 / 140 | 1.7 | 25; 7 were not awaited |

In a mix that the code was not tuned on, 34 of 607 pauses and 73 of 298 storms were partial. Nine of its builds were right, and 23 outlasted the run.

### Phases

From the opening of the epoch until the reports of that share of the nodes have arrived, in the run on a new pool:

| Stops | Half | 90% | The last | Tail at p50 | Mean time in the agent: first 90% / last node |
|---|---|---|---|---|---|
| 251 pauses | 22 / 168 | 30 / 187 | 77 / 290 | 47 | 0.7 / 30 |
| 517 hits | 26 / 147 | 34 / 171 | 101 / 348 | 67 | 0.9 / 55 |
| 283 hits of the other mix | 35 / 110 | 64 / 151 | 178 / 625 | 114 | 8.5 / 111 |

### What the machines did

Up to the 90%, a node computes for under 1 ms of 27 to 30. For the rest, the directive or the report is in the network or in a queue. No disk is on that path. Over the whole run, a worker's core was used as follows:

| Workers | Agent | Commands | Kernel, tunnels and the rest | Taken by the host | Idle | Disk | TCP segments a second |
|---|---|---|---|---|---|---|---|
| All | 28% | 26% | 25% | 16% | 5% | 0% | 9,100 |
| The 24 that were last in half of all stops | 31% | 16% | 24% | 24% | 4% | 0% | 7,300 |
| All, at 2a58126 | 25% | 31% | 20% | 14% | 10% | 0% | 6,800 |

### Why the last were last

280 of 2,825 stops had a report after 230 ms. In 210 of the 266 partial ones, a single node was late. These are the largest parts of the last node's time:

| Stops | Largest part | Reason |
|---|---|---|
| 143 | Before the node read the directive, or after it sent its report | A slower machine, or the queues of the coordinator and the agent. In 73 stops the median report took over 100 ms, which points to the coordinator. |
| 105 | Parking; 99 of these followed a hit | Waiting for others: coalescing may take 200 ms from the directive's arrival, however little of the budget is left. |
| 25 | Freezing commands | More work, in the agent or the kernel |
| 7 | Commits and the report | Waiting for the backups |

### At the limits

| Case | Result |
|---|---|
| A zone with 160 nodes, two controllers and the leader is cut off at peak load | All 32 builds were right. The next complete stop came after 12 to 27 s, and 82 verdicts of `lag` hit the survivors within 20 s. |
| No fault | 50 healthy nodes were called lagging in 14 minutes. |
| A build program with 65,000 commands and 2.5 million messages | Right after 92 s, where its CPU time needs 42. Two of 21 pauses were partial. |
| A Ninja build of 65,000 commands, with a limit of about 51 s | 17,000 commands had ended after 160 s of running time. The workers were 79% idle, probably while they fetched small files one by one from a few holders. |

### What follows

The machines mostly wait, so the coordination has to change, not the work of a node. About half of the late reports are Allstop's own waits, which come first: a node needs the remaining budget, and should start no round of coalescing that it cannot finish.
A later deadline would not help, since 127 of the 2,825 stops had a report after 300 ms.
