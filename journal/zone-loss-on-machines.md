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

**These runs did not show that all builds are within 6 s; [later ones](#exact-times) do.** With the shorter interval, 16 of 20 sessions had a complete stop by 6 s. Four seconds are the silence after which a node is dead.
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

## Second question

The figures above are upper bounds. When exactly is each build's stop complete again, and which of the election, the verdict, the sealing and the replay takes the time beyond the verdict's 4 s?

## Exact times

The same machines, with six four-core routers in all. `bench pool --builds 24 --held-builds 4 --load 1.2 --duration 36s --fault-probe ADDRESS`, on a fresh pool for each run, with a partition 21 to 30 s after the start.
Twenty builds carry the Pool's load, with 68,000 messages a second, and after the fault their sessions pause and resume every 50 ms until a stop is complete. Four more stay paused through the fault, and refresh every 50 ms.
The benchmark counts from the last answer of the zone's controller. The times below add the 0.22 to 0.44 s by which the partition began earlier. All 144 builds were right.

| Code | Zone of | First complete stop of a build: earliest / median / latest | The latest of the held stops | Longest delivery |
|---|---|---|---|---|
| e8326789 | The Raft leader | 4.8 / 5.2 / 5.5 s | 5.2 s | 4.7 s |
| | A follower | 4.5 / 4.9 / **7.2 s**, and the next 5.3 s | 5.0 s | 4.7 s |
| | The leader | 4.9 / 5.2 / **7.6 s**, and the next 5.5 s | 5.5 s | 4.7 s |
| 299e900a with the change of 16cdf842 | The leader | 4.4 / 4.9 / 5.2 s | 5.1 s | 5.7 s |
| | A follower | 4.8 / 5.1 / 5.4 s | 5.3 s | 5.8 s |
| | The leader | 4.7 / 5.1 / 5.4 s | 5.2 s | 8.9 s |

**All 72 builds of the last three runs had a complete stop within 5.4 s.** Most of the earlier excess was the benchmark's own waiting.

### Where the time goes

The guess was an election, the verdict, the sealing and the replay, one after another. The first overlaps the second, and no stop waits for the last. From the logs of the first three runs, in seconds from the start of the partition:

| Step | Done at |
|---|---|
| A new Raft leader | 1.4 to 1.6 |
| The lost controller's builds have new coordinators | 2.3 to 2.4 |
| The zone's nodes are declared dead: 4 s after the partition has reached each | 3.6 to 4.5, median 4.2 to 4.3 |
| Its 420 to 440 shards are sealed and restored, on saturated machines | Median 4.4 to 4.6, the last 5.1 to 5.2 |
| The next stop of a build, including the wait for the session's next attempt | 0.1 to 0.4 after its last shard |

**The two late builds** had recovered all their shards by 4.9 s. Each had a `stackTrace` in progress, and its debugger repeated that on the new coordinator, where it ended only at 7.1 s.
A request about a command gave up when its node fell silent, but not if the node had been silent from the start, since another controller may still hear it. It then tried a tunnel through every controller, and the dial of the lost one takes 2.5 s after the verdict.
That is from the timing and the code; the logs do not record the request. My first guess, the successor's 4.5 s for the lists of threads, fitted the same times.
Such a request now ends once all ready controllers say that they have no session with the node, and a controller opens no tunnel through one that has failed (`TestInspectionDoesNotWaitForANodeThatNoControllerHears`).
The two changes were not measured separately. Whether the later runs met that case is not recorded either; their longest listing took 3.3 s, against 7.1 s.

A shorter timeout than 4 s was not tried: it is not needed, and would declare more live nodes dead.

**Not shown: that every thread runs again within 6 s.** All shards were restored by 5.3 s, but the replays, and the backlog of messages on two thirds of the machines, come after that. The slowest message took under 6 s of build time in five runs, and 8.9 s in one. Its cause was not examined.
