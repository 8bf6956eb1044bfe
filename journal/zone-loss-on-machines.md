# The loss of a zone on separate machines

## Question

On one host a killed process resets its connections, and all nodes share their cores. Are stops complete again within 6 s when a zone of
real machines falls silent, with its controller and routers, while each node carries the Pool's load and builds are paused?
The smallest pool that answers this has three zones, so that two keep a majority of the controllers, and 20 nodes in each, so that a build spans all three.

## Method

Commit 3cd5a47f, on 60 two-core virtual machines with four slots each. Each of three zones also had a four-core controller and two routers. The machines talk through tunnels, with a round trip of 2 ms.
`bench pool --builds 20` ran the mixed traffic from an eight-core client, and a partition silenced one zone, which took 0.5 s to reach all machines. Times count from its start.
A session stays 1 s at a partial stop and then waits for its stop interval, so its first complete stop is an upper bound on the recovery.

| Zone of | `--stop-interval` | Builds right | First complete stop of a session: earliest / median / latest | Stops: all / partial |
|---|---|---|---|---|
| A Raft follower | 1 s | 20 of 20 | 5.1 / 6.4 / 7.9 s | 1,032 / 39 |
| The Raft leader | 0.5 s | 20 of 20 | 5.2 / 5.6 / 7.2 s | 824 / 42 |

**Stops are complete again after about 5 s, and that all builds are within 6 s is not shown.** With the shorter interval, 16 of 20 sessions had a complete stop by 6 s. Four seconds are the silence after which a node is dead.
The release needed 32 s. Four listings that overlapped the fault ended with an error: one for a failover, one for an unreachable thread, and two for a frame without locals.

## Without a fault

One run of 15 s each on the same machines, as p50 / p99 in ms; no stop was partial. With about 300 stops, p99 is rough.

| Traffic | Commit | Stop | Median report, p50 | Last report | The last node parks | `stopped` to the listed stacks | Delivery |
|---|---|---|---|---|---|---|---|
| Messages only | 3cd5a47f | 38 / 118 | 5.5 | 30 / 103 | 0.7 / 50 | 9 / 66 | 21 / 150 |
| | 814fc310 | 44 / 131 | 6.7 | 31 / 106 | 0.4 / 59 | 27 / 74 | 21 / 93 |
| Mixed | 3cd5a47f | 34 / 149 | 5.6 | 27 / 134 | 0.1 / 90 | 180 / 1,353 | 20 / 110 |
| | 814fc310 | 31 / 78 | 6.0 | 23 / 68 | 0.0 / 23 | 160 / 699 | 20 / 75 |

The guess from one host, that the second backup slows the median stop, does not show here. A stop is the wait for two to four saturated machines: one was the last in 261 of 782 stops.
A listing is slow only if threads are in commands.
