# Pacing directives

## Problem

On the Pool a stop had a p50 of 92 ms and a p99 of about 200, against 40 to 50 ms for the bare barrier at the same time. All of a controller's control links shared one token bucket of 6,500 packets a second, with a burst of 300.

## The roofline

A controller's interface passes 16,000 to 18,000 packets a second each way. Its sockets counted 7.7 packets for each node and stop of `bench pool`: 2.6 sent and 3.0 received with data, and 2.1 bare acknowledgements.
Only two of them are the stop. The rest are resumes, breakpoints, stop requests, heartbeats and progress.

| For 22 stops a second on 300 nodes | Three controllers | Five |
|---|---|---|
| Packets a second at each, both ways | 17,000 | 10,000 |
| Share of the bucket's rate that directives take, at 2.3 broadcasts for each stop | 78% | 47% |
| The same for stops alone | 34% | 20% |

So the interface has room, but the bucket is nearly always empty, and a broadcast then takes 46 ms instead of leaving at once. The queue cannot be much longer, because the frames of one link share a packet.
Below that lies the slowest of 300 nodes, whose [tail is mostly the machines'](slow-nodes.md#why-a-node-is-late).

## Method

I had 180 one-core machines. Each had the Pool's load under `bench pool --traffic messages --duration 30s`, and each of 40 builds used 90. Temporary code scaled the bucket by the same factor, to 1,950 packets a second and a burst of 90.
This reproduces the Pool's queue. **It does not reproduce the load on the interface, nor the tail of 300 nodes**, so the Pool will be slower, and may gain less.

A first attempt put every build on all 180 nodes. All variants were then equal, since every packet carried the frames of all builds.

## Options

Each run had about 750 stops, all complete. Times are p50 / p99 in milliseconds. The first three rows alternated, and the last two ran afterwards.

| Variant | Stop | Median report, p50 | `setBreakpoints` p99 |
|---|---|---|---|
| One bucket, first in, first out | 75 / 166, 76 / 156 | 30, 31 | 109, 101 |
| One bucket, stops first | 75 / 144, 77 / 130 | 31, 31 | 200, 208 |
| The same with five controllers | 67 / 159, 64 / 127 | 23, 22 | 123, 127 |
| **A second bucket for stops** | 46 / 125, 47 / 129, 53 / 136 | 9, 11, 13 | 139, 156, 152 |
| The same with five controllers | 48 / 109 | 10 | 118 |

Priority alone was a wrong guess. It left the median as it was, and its better p99 came in runs in which the barrier's was better too: 76 to 100 ms against 72 to 144. I did not keep the barrier's figures for the last two rows.

Stops now have their own bucket, and are charged to the shared one without waiting for it. Resumes and breakpoints get the rest, in order, and pay for the gain with about 45 ms at p99.
The first packet of a resume skips the queue, since it may cause the next stop. The largest burst grows from 300 packets to 600, in a queue of 1,000.

With the real rates, every build on 180 nodes and 38 stops a second, a controller has the Pool's packet rate. One run of 0962a31 gave 58 / 188 ms, and one of this design 57 / 127 ms. Its interfaces dropped no packet.

## Not built

Routers that fan out directives and gather reports would take nearly all packets off the controllers. They would add two hops through busy interfaces, and the repairs for a failed relay that [the tree](fan-out.md) needed.
With the median report at about 10 ms and the last at 45, little is left for them to gain here. On 600 machines that is still to be seen.

## Pacing by answers

### Problem

A bucket knows nothing of the interface. A stop waited 46 ms for each broadcast ahead of it, including the delivery rounds of its own epoch. And the burst let all 300 packets of a resume into the
interface's queue, so the hit that it caused was followed by 300 more. Each node then answered three times: for the breakpoints of the resume, with a stop request, and with its report.

My first guess was that these queues caused the late stops at full size. **They did not.** With [the timing of reports](report-timing.md), 1,082 stops on 480 machines at 821248e33 gave the last node 0.5 / 37 ms
in the directive queue (p50 / p99), and 0.0 / 1.3 ms in the event queue. The late reports came from saturated nodes. What remains for the controller is the median of `continue` to `stopped`, which was 168 ms against 85 for a pause.

### Design

| Change | Rule |
|---|---|
| Window | The interface's queue is first in, first out, so any answer shows that all earlier packets have left. At most 600 frames are unanswered. The old rate remains as the minimum for packets without an answer. |
| Small window for resumes | Resumes and breakpoints fill only 96 of those. The rest waits in the directive queue, where the stop joins it: one packet to the node, and no stop request from it. |
| Deferred acknowledgement | A node that has confirmed a stop cannot run without the breakpoints of its resume, so it does not acknowledge them. Directives carry the set until its next report does. |

### Figures

Loopback has no cost for packets, so **these come from a model, not from machines**: the real queue in virtual time, behind an interface that passes 17,000 packets a second each way, with a round trip of 3 ms and nodes that answer at once.
`send_window_internal_test.go` has that model. Seven builds on 300 of 480 nodes each made 100 requests like those of `bench pool`. Times are p50 / p90 / p99 in ms, until the last report, from one run of each row.

| Variant | Pause | `continue` to a hit on every node | The same with two delivery rounds | `setBreakpoints` |
|---|---|---|---|---|
| Buckets | 20 / 21 / 56 | 55 / 55 / 69 | 99 / 167 / 205 | 20 / 54 / 91 |
| Window, with 300 for resumes | 20 / 23 / 50 | 55 / 58 / 74 | 97 / 146 / 232 | 20 / 24 / 73 |
| Window, with 96 for resumes | 20 / 26 / 50 | 45 / 47 / 79 | 87 / 134 / 209 | 38 / 39 / 66 |
| Window with 300, and deferred acknowledgements | 20 / 28 / 48 | 39 / 39 / 56 | 80 / 112 / 164 | 20 / 25 / 69 |
| **All three** | 20 / 21 / 43 | 29 / 29 / 46 | 70 / 102 / 152 | 38 / 42 / 69 |

The window alone gains almost nothing, because the answers, not the directives, fill the interface. It is what lets the small window for breakpoints run faster than the minimum rate.
The costs: a `setBreakpoints` that causes a stop at once now ends with that stop, and the last node gets a resume without answers after 31 ms instead of 18. Both apply only while builds compete for a controller.

When 11 builds stopped back to back in that model, the window was slower than the buckets, with a median of 209 against 167 ms: resumes with answers left sooner, so more stops overlapped. That run had neither of the other two changes.
Their 3,300 reports alone need 194 ms.

A late resume could split a storm. To test that, temporary code scaled the window and the rate to 12 nodes on a shared host, under `bench pool-storms` with four builds and a storm every 20 ms.
Of 12 alternating pairs of runs with 180 storms each, two split one storm with that pacing, and one without any. That shows no difference. I did not find the cause of those splits, and the two that I logged named no coalescing limit.

### Not built

- **One packet for the reports of several builds.** It would lift that last bound, but a report would wait for another build's threads.
- **Smaller reports.** At the tunnels' MTU a report is one packet already, and decoding took 3% of one core of a controller.
