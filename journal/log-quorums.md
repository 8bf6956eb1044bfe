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

A first run of the second design, on the fresh machines, was worse: 30 / 140 and 50 / 155 ms. The code of the last two designs was not kept.

**Quorums among nodes won.** They cost 37% more segments, about 5% of a core, and 0 to 7 ms of a median delivery. The guess was that routers would shorten a delivery, since messages pass them anyway.
They doubled it, although each served 27 nodes where the manual allows 75; their queues are the likely cause. They did halve the nodes' packets, and median stops were a few milliseconds shorter.

Committing on both of two backups would also survive two nodes. It was rejected on paper, because one dead backup would stall commits, and with them stops, until its replacement.

## What the change exposed

- One copy can now end with records that never commit. Threads that only a backup lists are therefore provisional (`snapshot.BackupListings`).
- The simulation found an older bug: a node kept the hit of a thread whose shard had left, and showed it again when the shard returned. Such a hit is now withdrawn.

