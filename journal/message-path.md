# The message path: routers or an overlay

All figures are from one-core virtual machines whose traffic passes a tunnel in user space, with a round trip of 2 to 3 ms. Their hosts are shared, so
runs differ by up to a factor of two. Unless stated, a row is one run. [Control isolation](control-isolation.md) has the other half of this work.

## The problem

At 575ed13 a node sent to its peers directly, switched to a grid when it counted too many packets, and watched each path with pings through relays. On 600 machines
with 24 message-heavy builds, 526 of 536 stops were incomplete. The median node sent 7,700 TCP segments a second for 800 messages, and a late answer started more pings and dials.

## The roofline

The Pool's load is 800,000 messages a second: 1,333 for each node. A message takes about 195 bytes on a link, with its share of acknowledgements.

| | Measured limit | A packet for each message and commit | Self-clocked links |
|---|---|---|---|
| Node | A packet costs about 0.1 ms in the tunnel, so 10,000 a second in both directions fill the core | About 8,000 packets a second, with acknowledgements | About 1,000 sent, nearly all to and from the log's backups; the tunnel takes 20% of the core |
| Node's agent | | | 15 to 33% of the core, of which 39% is the program's own Starlark: 0.1 to 0.25 ms a message |
| Router | 16,000 to 18,000 packets a second each way, whatever its cores, since the tunnel has one thread | 800,000 packets a second need 50 routers | Any packet rate will do, but 156 MB/s remain, and more on the trunks |

So batching must make packets independent of messages, and then the limit of a router is its bytes. The second half of that was first overlooked: see below.

## What both paths share

A link writes at once if its last packet has been answered, and otherwise with the next answer (`mesh/window.go`). A token bucket for each link was rejected
on paper, because it throttles a request and its reply on an idle pool. A timeout sends an empty probe, and only a reported gap repeats envelopes.

## The two paths

- **Overlay** (commit 6ac78f6, selected by `ALLSTOP_OVERLAY_BUDGET`): a three-dimensional grid, of degree 11 on 100 nodes and 23 on 600. A hop corrects one coordinate.
- **Routers** (77bdf29): one busy link for each node, and trunks between the routers.

`bench pool --traffic messages`, with `--max-nodes 50` on 100 machines. Times are p50 / p99 in milliseconds.

| Machines | Path | Incomplete stops | Stop | Delivery | Packets a second from one node |
|---|---|---|---|---|---|
| 100 | 575ed13 | 3 of 648 | 58 / 200 | 53 / 310 | |
| 100 | Routers in the controllers | 0 of 622 | 41 / 101 | 18 / 81 | about 1,050 |
| 100 | Overlay | 0 of 615 | 56 / 140 | 48 / 180 | about 1,700 |
| 100 | Overlay, at most 400 packets a second | 0 of 639 | 47 / 143 | 57 / 200 | |
| 100, twice the load | Routers in the controllers | 0 of 351 | 47 / 113 | 27 / 1,200 | |
| 100, twice the load | Overlay | 1 of 354 | 67 / 187 | 75 / 2,900 | |
| 600 | Routers in the controllers | 12 of 165 | 239 / miss | 84 / 9,100 | |
| 600 | Overlay | 15 of 402 | 153 / miss | 70 / 600 | |
| 600 | Eight dedicated routers, and compressed control frames | 24 of 443 | 97 / miss | 42 / 120 | |

The packet counts are from two nodes, over the runs at both loads. The last three rows precede the pacing of the controllers, which is why all of them miss stops. The overlay's binary also lacks the spare processors.

**Routers won.** Every hop of the overlay waits for a saturated one-core machine, and a failed or slow machine delays the messages of builds that have no thread on it.
The overlay's advantage is real, though: it needs no further machines. On 600 machines it was clearly better than routers in the controllers.

## The wrong guess: routers in the controllers are enough

On 100 machines a controller used one core of eight, so 600 seemed safe. There the controllers' CPUs were still 55% idle, but their network interfaces were full.
The round trip from a node rose from 3 to about 30 ms. Raft shared a path with the trunks, so `setBreakpoints` took 1.2 s and an attach 7 s. The packet budget bounded packets, and nothing bounded bytes.
No priority inside the process can fix a queue in the kernel, so routers now run on machines of their own (6967191), and controllers remain as the last resort.
A dedicated router is a node that is always draining. That reuses enrolment, revocation, health and the pool view, where a third daemon would have repeated them.

## Idle latency, and shortcuts

Routers make a message take 4 or 5 hops instead of 3. `bench round-trips`, in milliseconds for a request and its reply:

| | 8 nodes on one busy host | 4 peers among 100 machines | 90 peers |
|---|---|---|---|
| 575ed13 | 0.74 | 8.1 | 12.2 |
| Routers | 1.28 | 17.0 | 16.1 |
| Routers and shortcuts | | 5.7 | 13.4 |

A shortcut is a direct link that both nodes agree to, of which a node has at most eight (6ea36b6). The first version used them under any load, and on 100 machines made stops
worse: 51 / 166 ms against 46 / 120 ms. A node that has reached the limit therefore uses none. The last row is of that first version. A thread that talks to many nodes of an idle pool remains slower than at 575ed13.

## Rejected without a trial

| Design | Why |
|---|---|
| The router as the event log's backup | The logs of the Pool are 24 to 48 GB, and the failure of a node together with a controller would lose a build. |
| The backup forwards the envelopes with its acknowledgement | One hop fewer, but envelopes of one shard would take two paths, and the marker of a stop relies on their order. |
| One router for each build | A node is in 20 builds, so every router would exchange packets with every node. |
| Sending straight to the receiver's router | Saves the trunk, but divides a node's packets among all routers, so each waits longer. |
| Event logs through the routers | Nine hops for a message. |
| Gossip about which router has which node | Rendezvous hashing gives the same answer with no state. |
| Compressing packets of messages | They mix users' data, so sizes would tell one user about another's. |

## The path as it works today

Every member computes the same ranking of the routers for each node, by rendezvous hashing. A node uses the first router of its ranking that answers, and
routers pass a frame along the receiver's ranking until one reaches it. Routers need no quorum and store nothing, so the failure of one costs about a second.
A node also has direct links to the two backups of its event logs. One that exchanges messages with fewer than eight nodes
has little to batch, so it asks each for a direct link, called a **shortcut**. While any direct link is down, its frames use the routers.

A controller's network interface also carries stops and Raft, so a large pool has **dedicated routers**: nodes that only route. They rank before
the controllers, which then carry messages only while no dedicated router answers.

Each link batches frames at the pace of its own round trips. A frame leaves at once if the link's last packet has been answered, and otherwise when the answer arrives. An idle link therefore adds no
delay, and a busy one writes one packet for each round trip, however many frames it carries. A router also limits the packets that it sends to all its nodes
(`--packet-budget`), which leaves its machine time for stops. More load therefore makes packets larger, not more frequent.

Nothing reacts to slowness by sending more. A shard that gets no acknowledgement sends an empty probe, and repeats its envelopes only if the receiver reports a gap.

## Details beyond the manual

**Packets.** Each link writes at most one packet for each round trip, so more load makes packets larger, not more frequent. A node that several builds keep busy writes fewer, with [group commits](group-commits.md).

**Control traffic.** Heartbeats and stops also have their own budget of packets, and no command has a higher priority than the agent.
