# The loss of a zone at peak load

**Problem.** On [60 machines](zone-loss-on-machines.md) stops were complete again within 5.4 s. On 480 one-core machines with 32 builds of 300 shards, they needed 12 to 27 s, against a target of 6.

**Question for the machines.** Which phase takes that time? One host cannot tell: its disk and cores are shared, and loopback has no cost for bytes.

## Method

Five controllers, nine routers and 480 nodes in three zones, under `bench pool --builds 32 --fault-probe ADDRESS`. A partition silenced 160 nodes, three routers and two controllers.
Times count from the last answer of the probed controller. The partition reached the machines over about 2 s before that, so the verdicts seem early. Each column is one run.
The phases are the log lines `node health changed`, `shard reassigned`, `recovering a shard`, `recovered a shard` and `placement round`.

## Where the time went at 821248e33

| Phase | Half | 90% | The last, s |
|---|---|---|---|
| Nodes are declared dead | 3.0 | 3.8 | 4.0 |
| 9,500 logs have new backups planned | 2.5 | 3.3 | |
| 3,502 shards have new owners | 3.9 | 4.4 | 5.8 |
| **They are sealed, read and restored** | **6.8** | **8.3** | **28.6** |
| All shards of a build are active | 12.6 | 18.8 | 28.8 |
| Its next complete stop | 15.8 | 19.6 | 29.0 |

That commit already had the new [lag verdicts](lag-verdicts.md), which were my first guess. They fell from 82 to one and the handovers from 3,900 to 35, and the time stayed.

- **The routers were the bottleneck of the bulk.** The logs had 26.7 million records. Each router handled 246,000 TCP segments a second for 6 s, against 83,000 before, and a quarter of its CPU time went into filling its queues.
  A log of under 100 records took 2.3 s, and one of over 8,000 took 2.9, whichever controller had assigned it, and whenever. So they waited in one queue.
- **Five slow machines were the tail.** One needed 25 s for its shards, and the same one was late in most stops afterwards.
- **A quarter of a node's CPU time went into lists of threads.** A new coordinator asked all backups of all shards, and each decoded its copy twice.
- **A write to Raft took 233 ms at the median,** and up to 1.3 s, against 5 to 15 ms before the load rose. A recovery has two, and each can wait for the build's previous one.
- Replay, TLS handshakes and dials to dead peers were not prominent in the profiles of two nodes.

## Changes

| Change | Gain by itself |
|---|---|
| What a recovery reads is compressed | 4.1 times fewer bytes, on nine local nodes with the same traffic |
| Images of up to 4 MiB are compressed once, and backups keep them so | 4.1 times fewer bytes there. Nearly every log sends its image to three backups after such a fault. |
| The timeout of a read follows the round trip | With a round trip of 1 s a recovery reads one copy (`TestRecoveryReadsOneCopyOverACongestedPath`). Before, any above 200 ms started the read of a second. |
| The first router delivers those reads itself | By calculation, one router in place of 1.8 for each byte. If its link to the backup is silently broken, the read waits 0.8 s more. |
| Backups list threads only for an owner that is silent or late, and decode once | By calculation, a sixth of that work |

My first timeout took the time since the first seal for the round trip. A seal that a partition had delayed then slowed the whole read, and the log's simulation failed. Responses now repeat the time of their request.

## After those changes

One run on other machines, with all changes but the delivery by the first router, and with those to stops, packets and saturated nodes. It is not the gain of these changes alone: the fault also came
15 s earlier, so the logs had 17.2 million records. The benchmark's time limit ended the builds before their results.

| Phase | Half | 90% | The last, s |
|---|---|---|---|
| Nodes are declared dead | 3.2 | 3.7 | 4.0 |
| 3,000 shards have new owners | 3.3 | 4.1 | 5.6 |
| They are sealed, read and restored | 3.9 | 4.7 | 7.3 |
| All shards of a build are active | 6.3 | 7.0 | 7.5 |
| **Its next complete stop** | **6.7** | **7.5** | **7.6** |

A log of under 100 records took 0.3 s, and one of over 8,000 took 0.6. A write to Raft took 60 ms at the median. Of the 303 stops from 11 s after the fault on, one was partial.

**The target of 6 s is still missed.** A build waits for the last of its 100 shards, and 1% of the large ones took over 2 s, on a few slow machines that had been given up to 13 each.
The rest of the tail began late: 19 nodes were called saturated between 3.6 and 4.9 s, which caused 635 handovers and 2,700 changes of backups, and such a change restarts a recovery.
Lagging nodes therefore now keep their shards and backups while a build recovers (`TestLagMovesNothingUntilARecoveryHasEnded`). That change was not measured by itself.

One live node was called isolated, and lost shards, because its three probe targets were all in the zone, and the partition reached it seconds before it reached the controllers. That has [since been fixed](bugs/zone-loss-isolates-live-node.md).

## With the leader, on slower machines

One run of 62b20c7a on [a third set of machines](stops-at-full-size.md) cut off the zone with two controllers and the leader, 19 s into the builds. The next complete stop came after 9.3 s at the median, and 10.5 at most. All 32 builds were right, and no session had an error.
21 verdicts of `lag` followed within 20 s, 19 of them between 3 and 8 s. So a recovery still gets its nodes blamed, although nothing moves off them until it has ended. I did not divide this run into phases. Nodes have since [stopped counting that load](bugs/recovery-counts-as-lag.md).

## Not built

| Design | Why not |
|---|---|
| A backup becomes the owner, and reads its own copy | All logs of a node share their backups. By calculation some survivors would get 35 shards, where the mean is 11. |
| Direct links for the reads | Eleven handshakes for each node, over tunnels that delay the first packet to a new peer |
| Reading the logs while their node is unreachable, 2 s before its verdict | It could hide the transfer, but not the two writes to Raft or the slow machines. The owner would have to be chosen early, also for nodes that return. |
