# Where event logs live

## The problem

A commit needed one of two backups, so a recovery needed both: a node and either backup were a fatal pair. And when more than eight nodes fell silent, every repair waited 30 s.

## The protocol

A log has three backups. A commit needs two, and a recovery seals any two. With fewer nodes the old quorums apply, so a pool of three survives one failure at a time.
A live owner replaces any number of backups from its memory, so a fault is fatal only if it takes the owner and two backups. At most one backup therefore shares the owner's zone,
or is a spot node like the owner, and the planner repairs a placement once a better one exists. `spec/sealing.pml` passes with 731,149 states, and finds five seeded defects of the quorums.

Repairs now wait only if the silent nodes are heard by another controller, which means that the coordinator's own is isolated.

## The question for separate machines

What does the second acknowledgement cost, and are logs on the routers cheaper? On one host a packet costs almost nothing.

80 two-core virtual machines, three four-core routers and one controller, on tunnels with a round trip of 3 ms; their processors vary up to twofold.
`bench pool --traffic messages --builds 20 --duration 20s` ran three times for each design, alternately. All 240 builds were right, no stop was incomplete, and each run passed 101,000 to 103,000 messages a second.

| Design | Delivery p50 / p99, ms | Stop p50 / p99, ms | Segments a second from a node | From a router | A router's memory |
|---|---|---|---|---|---|
| One of two nodes, as before | 21 / 84, 21 / 55, 19 / 61 | 45 / 107, 35 / 92, 41 / 114 | 2,200 to 2,300 | 9,800 to 11,400 | 47 MiB |
| **Two of three nodes** | 28 / 92, 21 / 57, 21 / 59 | 47 / 128, 39 / 78, 36 / 89 | 3,000 to 3,300 | 10,100 to 10,800 | 48 MiB |
| Two of three routers, on further links | 54 / 170, 39 / 74, 39 / 71 | 41 / 120, 31 / 94, 33 / 75 | 1,400 to 1,600 | 18,600 to 24,100 | 174 MiB |
| The same, in the packets of messages | 52 / 130, 41 / 78, 41 / 70 | 43 / 109, 36 / 109, 30 / 78 | 1,100 (two runs) | 12,000 to 14,100 | 177 MiB |

A first run of the second design, on the fresh machines, was worse: 30 / 140 and 50 / 155 ms. The code of the last two designs was not kept; the first of them was [built again](#logs-on-routers-again).

**Quorums among nodes won.** They cost 37% more segments, about 5% of a core, and 0 to 7 ms of a median delivery. The guess was that routers would shorten a delivery, since messages pass them anyway.
They doubled it, although each served 27 nodes where the manual allows 75; their queues are the likely cause. They did halve the nodes' packets, and median stops were a few milliseconds shorter.

Committing on both of two backups would also survive two nodes. It was rejected on paper, because one dead backup would stall commits, and with them stops, until its replacement.

## Logs on routers again

Commit 08a56aeb chooses all backups among the dedicated routers, over direct links, if three are alive. The next commit reverts it. It is a prototype: a router that fails or leaves was not tested.
With it, a build on one host survived the loss of four of its six nodes at once.

60 two-core virtual machines in three zones, with six four-core routers, so each router served 10 nodes. `bench pool --traffic messages --builds 20 --duration 20s` ran three times for each design, alternately, on a fresh pool. All 180 builds were right, and no stop was incomplete.

| Design | Messages a second, of 80,040 offered | Delivery p50 / p99, ms | Stop p50 / p99, ms | A router's CPU time, s | Its memory, MiB |
|---|---|---|---|---|---|
| 814fc310: one of two nodes | 77,900, 78,100, 78,000 | 10 / 48, 13 / 48, 10 / 49 | 33 / 99, 33 / 86, 41 / 158 | 13.0, 11.0, 12.6 | 47 to 48 |
| **299e900a: two of three nodes** | 77,900, 77,800, 76,400 | 11 / 43, 13 / 50, 13 / 56 | 32 / 86, 34 / 90, 37 / 99 | 12.8, 11.8, 11.4 | 52 to 54 |
| 08a56aeb: two of three routers | 78,000, 78,500, 78,000 | 15 / 55, 14 / 46, 14 / 59 | 38 / 112, 32 / 74, 38 / 108 | 16.4, 15.9, 16.2 | 147 to 149 |

With this many routers the gap is small: logs on them add 1 to 4 ms to a median delivery, a third to their CPU time, and triple their memory. The doubled delivery above, at 27 nodes for each router, fits the guess that it came from their queues.
They shorten nothing, and a pool without routers would still need the other design, so the choice stands.

Against 814fc310, stops are no slower, the median delivery is 0 to 3 ms longer, and one of three runs passed 2% fewer messages. The load was fixed, so this is not the highest throughput. That cost buys the survival of any two nodes.

## Overtaken entries

The simulation found a partial stop without a fault, 3 ms after a shard had started. The first frames of its log went through the routers, and later ones overtook them on the new direct links.
Two backups dropped those, the writer repeated them after 200 ms, and a log line held the node's report until then. A backup now says that it has dropped a write for a gap, and the writer repeats its window at once, but only once.
Taking any repeated acknowledgement for a gap was rejected on paper: the duplicates of one repetition would cause the next.

## What the change exposed

- One copy can now end with records that never commit. Threads that only a backup lists are therefore provisional (`snapshot.BackupListings`).
- The simulation found an older bug: a node kept the hit of a thread whose shard had left, and showed it again when the shard returned. Such a hit is now withdrawn.

