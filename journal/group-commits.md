# Group commits: fewer packets on a busy node

## Problem

On 480 one-core machines at the Pool's load for each node, the kernel and a tunnel took 25% of a worker's core, beside 28% for the agent. A worker sent and received about 2,000 packets a second each,
which with the tunnel's own were 10,500 TCP segments. Each link wrote a packet in every round trip, so the quorum of two in three had raised that number by a third ([log-quorums](log-quorums.md)).

## Method

22 nodes ran on one 32-core host, each on one core beside one busy command. They shared a network namespace whose loopback traffic passed a TUN device, where a small program delayed each packet by 1.4 ms and counted it by connection.
That program is not in the repository. The load was `bench pool --builds 20 --traffic messages --duration 15s --stop-interval 4s --stacks 5`: 20 shards and 1,300 messages a second for each node.
**A packet costs a node little there,** so these runs show counts and delays, and not what fewer packets gain.

| Packets a second that a node sent at 48a97fea2 | With data | Pure TCP acknowledgements |
|---|---|---|
| Log writes, to all three backups alike | 498 | 3 |
| Their acknowledgements, as a backup | 494 | 5 |
| To the controllers: about 195 for the router, the rest for heartbeats and stops | 229 | 17 |

Logs are four fifths of the packets. The third backup was meant to get only hedges, but each shard chose its own primaries, so all three links were busy. This load has no large artifacts.

## Design

| Rule | Why |
|---|---|
| A node flushes all its logs together, once in 16 ms divided by its CPUs. | One packet for each link. The wait precedes the write, so it is no part of the round trips from which hedges are timed. |
| It does so only while three builds or more have together flushed twice in each interval, over the last 250 ms. | One build alone never waits, nor does a quiet node. |
| All logs of a group avoid the backup that a commit has last overtaken, and hedge after two intervals. | Two busy links instead of three. A slow backup gets the least. |
| The envelopes that one packet of acknowledgements releases share a packet, which also carries the answer to the router. | A router sends one packet for each answer, so this paces both directions. |
| Once a stop has begun, no flush waits for a group. A hit goes to all backups at once, as immediate frames. | A report waits for [the commit of its hits](committed-hits.md). |

A commit still needs its write quorum, and no format has changed.

## Results

Runs alternated. The host was shared, and *wait* is the CPU seconds for which the machine waited for it. A wait lengthens round trips, which by itself lowers the packets of the old version. Times are p50 / p99 in ms.

| Version | Wait | Segments a second, in and out | Agent, % of a core | Delivery | Stop |
|---|---|---|---|---|---|
| 48a97fea2 | 12, 1, 1 | 2,512, 2,486, 2,540 | 35, 33, 32 | 24 / 46, 25 / 41, 23 / 39 | 29 / 54, 26 / 45, 24 / 48 |
| Groups and delayed answers only | 1, 2, 1 | 1,778, 1,752, 1,772 | 30, 30, 29 | 26 / 47, 26 / 47, 26 / 47 | 20 / 48, 25 / 42, 21 / 44 |
| baac1487f | 6, 53, 3 | 2,458, 2,236, 2,456 | 36, 37, 34 | 25 / 46, 29 / 98, 25 / 42 | 27 / 52, 31 / 87, 26 / 54 |
| All rules but that for hits (6456c0cc1) | 75, 30, 130 | 952, 1,322, 792 | 34, 31, 34 | 42 / 190, 30 / 56, 82 / 250 | 61 / 227, 25 / 59, 82 / miss |
| 3b33728a5 without groups | 75, 70, 102, 65 | 1,641, 1,536, 1,199, 1,316 | 43, 39, 40, 37 | 40 / 80, 43 / 94, 60 / 120, 38 / 170 | 42 / 75, 41 / 89, 53 / 133, 46 / 264 |
| 3b33728a5 | 59, 60, 132, 63 | 1,278, 1,225, 922, 1,154 | 37, 37, 37, 35 | 39 / 75, 41 / 85, 74 / 160, 31 / 260 | 31 / 70, 37 / 76, 67 / 172, 25 / miss |

With short round trips the packets about halve, and the agent needs about a tenth less CPU time. With long ones they fall by 12 to 23%. The median delivery is up to 5 ms longer on a quiet host.
**No gain in stops is shown here:** their times follow the host's wait, and each of the two misses is one partial stop.

On 480 machines, delivery took 32 / 200 ms with groups and 41 / 370 without, in one run each. Those were different machines, and the later commit has other changes.

With groups, eight builds of `--traffic requests` on seven local nodes were right after a pause of one node and the death of two, in two of two runs.

Two smaller changes:

- Each stop that waited for a commit wrote to all three backups to suspend their throttles, up to 30 packets a second. It now writes only to a backup that is throttled. That was not timed by itself.
- A backup decodes writes into reused memory. That copy was 8% of a node's allocated bytes. `BenchmarkGroupCommit` allocates 3.2 KB for an entry instead of 5.6, in one run each.

## Not built

| Option | Why |
|---|---|
| The [throttle](fair-shares.md) of the links for every busy node | A message would wait at the writer, at the backup and before the router. Each stop suspends it for 200 ms, and a node has 14 stops a second. |
| An even number of logs for each backup | Rendezvous hashing gives the busiest of 480 nodes about 9 owners, against a mean of 3, and the busiest worker had twice the median's segments. But the late nodes were slow machines with half to four fifths of the mean. A ring by rank would change most backups whenever a node joins, and so multiply the links of a node. |
| A longer interval on a saturated node | The slowest machine sent only 450 packets a second, since its round trips were long already. |
| Less allocation in the interpreter | The profile of a real worker is flat: 38% Starlark with its builtins, 24% reading links, 16% Go's scheduler, 9% writing, 3% marking. The slowest machine caused most partial stops with `GOGC=800` too. |

## On 480 machines

In three alternating runs, a worker had 5,000 to 5,100 TCP segments a second, against 9,500 to 9,800 at e8326789. The kernel and the tunnel fell from 24 to 15% of its core, and messages arrived no later.
Those runs [include all other changes](where-the-time-goes.md), of which none aims at a worker's packets as much.

## What is left

A node writes about 250 packets of logs a second, where two links need 125. Of the rest, those that were traced are mostly hedges and the changes of primaries that follow them.
The third backup still gets every byte. A busy node may hold its answer to the router for one interval during a stop too, which delays the envelopes of a delivery round by as much.
