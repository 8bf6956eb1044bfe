# A pool that overwhelmed itself

## What happened

The first run on 600 one-core machines (8e34452). One build on all 600 did not finish in 150 s, and about 110 times
a healthy node was declared unreachable or dead. Then 40 typical builds started: within a minute nearly every node had been declared
dead, shards had been reassigned 51,000 times, and all 40 builds had failed or been given up. **It did not recover when the builds were gone**:
35 of 600 nodes were alive half a minute later. Every failure was an explicit error; nothing was answered wrongly.

One node then had 4,000 TCP connections, 284 handshakes in progress, and 448 goroutines in `artifact.(*search).askMembers`.
Its hypervisor took a third of its core.

## Cause

On these machines the first packet between two nodes can take seconds. An artifact fetch that got no
answer from the likely holders in a second asked all nodes, and each slow call was repeated through up to two relays: up to
1,800 TLS handshakes for one artifact. Handshakes kept the agent from its heartbeats, so it was declared dead. That started
recovery and artifact repair on other nodes, which searched in turn. The node's own attempts to reconnect timed out after 3 s
behind its other handshakes, and started again.

Nothing like it had shown on 300 machines or on one host, where first contacts are quick. The rehearsal with ten
builds on 300 machines did show 7 to 9 false verdicts, which I put down to packet load alone. That was a wrong guess.

## Changes (be9db40)

- A search waits up to 8 s for the likely holders while they are alive, and asks the others eight at a time.
- At most 16 dials to peers are in progress. Dials to controllers are exempt, and have 8 s instead of 3.
- The mesh looks for no relay to a node that the controllers do not hear either.
- When more than 5% of the nodes fall silent together, coordinators wait up to 30 s before they move anything.

They were made together, so their separate gains are unknown.

## After

600 machines, 40 builds of 4,000 threads on 300 nodes each, 40 sessions, in this order on one pool:

| Run | Builds with the right result | Verdicts of death | Stop p50 / p99, ms | Incomplete stops |
|---|---|---|---|---|
| 2,000 messages/s each, no link yet, 140 s allowed | 19; the others ran out of time | 15, all in the first minute | 116–204 / 380–804, by client | 59 of 424 |
| The same, links established | 40 | 0 | 121 / 469 | 65 of 718 |
| 20,000 messages/s each, 130 s allowed | 1; of the others, those that I read ran out of time, but for one failed check | 129 | 263–278 / 3,100–12,200, by client | 1,042 of 1,054 |

After the last run all 600 nodes were alive again within about 10 s, so the collapse is gone, but the pool is far past
its capacity at the full rate. The failed check was real: a stop's `hitCount` counted threads that had hit and then become unreachable, and the
snapshot left out their `hit`. It now shows it.

A build of 40,000 threads on 1,000 nodes (two agents on each of the 600 machines, no link yet) had not finished 20 storms after 150 s. The
benchmark prints nothing until the end, so I do not know how far it got.

## What followed

[The grid](grid.md) bounds a node's packets and links, and replicas of artifacts now go to [a few fixed peers](artifact-store.md). I had also planned heartbeats from a thread
of higher priority. That was not built: an agent on one core with 200 busy threads, 20 floods of messages and 8 busy processes gets no verdict (`TestCPUSaturationCausesNoVerdict`), and the
remaining verdicts on 600 machines clustered at the times of first contacts.
