# The grid: aggregating scattered messages

## Problem

In the Pool target each one-core machine sends 1,333 messages a second to about 600 peers, and receives as many. A pair of nodes
passes two messages a second, so nothing shares a packet: a message, its acknowledgement and TCP's acknowledgements of both are four packets. At the
full rate 1 of 40 builds finished, and 129 healthy nodes were declared dead ([overload](overload.md)). Every pair also needed a handshake.

## Roofline

Packets can only be shared on few, busy links. With N nodes in d dimensions a node has d(N^(1/d) − 1) links, and a message takes d legs.
If each link is written once in a period P, the packet rate does not depend on the message rate:

| 600 nodes, P = 32 ms | Links | Packets sent a second, at most | Added delay, at most |
|---|---|---|---|
| Direct | 599 | about 5,300 at this message rate | 0 |
| Two dimensions (built) | 47 | 1,470 | 64 ms |
| Three dimensions | 23 | 720 | 96 ms |

These are calculations. P is below TCP's 40 ms so that a busy link needs no packets for acknowledgements.

## Design

- **Only when congested.** Waiting 64 ms would ruin two threads that play ping-pong. A frame counts towards the budget only if its destination
  has had none for a period, so one pair counts at most 31 a second. The budget is for each CPU.
- **Each leg is an ordinary route.** My first plan was to retransmit lost envelopes directly. Under overload, late acknowledgements would then have
  moved all traffic back to direct links. A corner instead uses its own monitor and relay, and the shard knows nothing of paths.
- **Receivers keep batches that follow a gap.** Otherwise each change of path would cost a retransmission timeout of 1.2 s.
- **The grid comes from the sorted names.** Hashing names to cells leaves some cells empty and others crowded.

## Measurements

48 one-core machines with the Pool's load on each (20 builds, 1,333 messages a second), `--packet-budget 500`, at cd6585e: all results right, no verdict.
The agent took 18 to 25% of the core and the tunnel 5 to 9%. One node sent 702 TCP segments a second. Delivery took 41 ms at p50 and 93 at p99.
I did not run these machines without the grid.

600 machines, 40 builds at the full rate, at 2f60627, in this order on one pool:

| Run | Builds with the right result | Verdicts of death at one controller | Hit to stopped, p50 / p99 ms, by client | Incomplete stops |
|---|---|---|---|---|
| Before the grid (be9db40), 130 s allowed | 1 | 129 | 263–278 / 3,100–12,200 | 1,042 of 1,054 |
| No link yet, 19 storms a second in all, every snapshot fetched, 170 s allowed | 14; the others ran out of time | 26–30 | 243–254 / 1,400–5,900 | 1,462 of 2,682 |
| 12 storms a second, one snapshot in 16 and every incomplete one fetched | **40**, at 804,000 messages a second of build time | 0–1 | 239–243 / 1,200–1,700 | 761 of 1,657 |
| The same with half the storms, 90 s allowed | 29; the others ran out of time | not recorded | 136–234 / 690–1,350 | 193 of 629 |

So the pool now carries the messages, and **its stops still miss the requirement**. The p99 is that of hits on a late node, which wait for the next epoch.

- A typical node spent 22% in the agent, 14% in the tunnel, about 14% in the kernel and 14% in steal time.
- Some machines were much worse, and the same ones were late again and again. An execution trace of the worst showed the whole machine stopped for 20 to 48 ms
  at multiples of 100 ms, which looks like a CPU quota on the host. It had half the average number of threads, 25% steal time, no idle time, and sent 1,507
  segments a second, a third of them bare acknowledgements.
- Fetching all pending messages at every stop, as the benchmark's check does, was half of a controller's CPU time, and one controller grew to 2.8 GB.
  That is why `--snapshot-interval` exists. The first and second runs differ in more than that.
- In the last run 7 builds never reached a storm. No log survives. The likely cause, found afterwards on 30 local nodes: a node that was declared dead
  has no shards when it returns, and so was the first choice for new ones. Recently silent nodes now rank last.
- A build of 40,000 threads on 1,000 nodes of these machines started all threads, and had no storm within 100 s. Two builds of 4,000 threads on them, one with each
  fan-out, were interrupted after 45 s, and the benchmark then printed nothing. It now prints what it has.

## What went wrong with direct links

The first version dialled a direct link for every pair that had none, in the background, unless it was congested. A later one waited for a second frame. On 600 machines
every node still ended up with 600 links, and the verdicts clustered at the start and the end of a run, when nodes were not congested. A slow first contact
also made both corners suspect, and the node then dialled all destinations itself. Now a pair needs 16 frames in 2 s, and a suspect corner is used anyway.
**That version has not run on 600 machines.**

On Host, three alternating runs each, message delivery in ms during the sixth to tenth second of a build:

| | p50 | p99 | Stop p99 |
|---|---|---|---|
| Direct links only (14f93df) | 1; 1; 3 | 8; 8; 22 | 28; 28; 45 |
| A direct link at the second frame (2f60627), still being dialled | 2; 3; 4 | 32; 33; 60 | 27; 31; 32 |
| A direct link for busy pairs (094a098) | 2; 2; 2 | 11; 12; 13 | 27; 30; 34 |

The first row is from another series. So the extra leg costs about 1 ms at the median where links are cheap.

## Broadcasts

Aggregation held one sender's messages for longer than the 50 ms in which a stop collects the hits of a broadcast. I first extended that window on congested
nodes. The independent audit showed that a congested sender with ordinary receivers then split 64 of 120 storms. Now a stop of that kind suspends aggregation instead:
2 of 180 and 0 of 360 split, against 2 of 120 without any congestion.

## What to try next

Three dimensions above 400 nodes, which halves the packets and nearly removes bare acknowledgements. It was not built, because no pool was left to measure it on.
