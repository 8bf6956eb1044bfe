# From the hit to the picture

## Roofline

For 4,000 threads on N = 300 nodes, with a round trip r inside the pool and R from the debugger to the coordinator. These counts come from the code and the schemas, not from a capture.

| Phase | Least | Allstop |
|---|---|---|
| Hit to the coordinator | r/2, 1 packet | The same. In a storm, each node that hits before its directive arrives sends one. |
| Directives | r/2, N packets | The same |
| Concurrent hits | 2 ms, which overlap the directive's way | The same for sleeps. After a wakeup by a message: a commit, N markers over three hops, and r for each delivery round. |
| Reports | r/2, N packets | The same, if 1 to 2 KB compress to one packet. Beside them, 4 packets for each node with a hit, which commits it on two backups. |
| `stopped` | R/2, 1 packet | The same: the summary |
| Threads and stacks | Follow it, in about 160 KB | The same, and 5 ms to merge, encode and decode |
| Locals of the hit thread | Follow them | r after the summary. Before: R + r after the snapshot. |

So `stopped` needs 1.5 r + R/2, and 2 N packets at the coordinator. At the 17,000 packets a second that one virtual interface [passed](directive-pacing.md) each way, N packets take 18 ms, and the two directions overlap.
That, and the slowest of N wakeups, is the bare barrier, which `bench` now measures beside any scenario. A stop that `continue` causes also needs N resumes, so it is not comparable with one barrier.

## Method

`bench storms --warmup-ms 500 --listings 5 --snapshot-interval 0 --barrier-processes 300`, with 300 nodes on one otherwise idle 32-core virtual machine. The variants alternated, three runs each, in a fixed order.
Times are medians in ms. With 40 or 50 storms a run there is no p99. No stop in the tables was partial or held part of a storm, and all results were right.
One further series is left out: its machine waited for its host for 500 to 1,500 CPU seconds in each run, and stops took 37 to 196 ms, some of them partial.

## The stop

| | Hit to `stopped` | Bare barrier | Hit to threads, stack and locals |
|---|---|---|---|
| 814fc310 | 22.1, 18.0, 17.5 | 6.3, 5.9, 5.9 | 36.9, 29.1, 27.3 |
| Before these changes | 23.5, 22.5, 20.1 | 5.9, 5.5, 5.6 | 35.7, 32.9, 30.4 |
| **With the locals sent after the stop** | 21.6, 20.7, 20.3 | 6.3, 6.1, 5.7 | 32.9, 30.7, 31.4 |
| That, and lazy commits of hits | 19.7, 18.4, 18.0 | 6.0, 5.8, 5.4 | 29.8, 29.5, 27.9 |
| That of the third row, and reports without compression | 18.6, 18.1, 17.9 | 5.7, 5.7, 6.0 | 29.8, 28.3, 28.2 |

**A stop takes three to four times the barrier on one host, and in most runs 3 to 5 ms longer than in 814fc310.** Two other series agree: 22.7, 22.3, 22.3 against 19.5, 18.9, 18.7 before these changes, and 22.7, 25.7, 26.8 against 18.4, 17.3, 22.1 after them.
The likely cause is that a commit now [needs two backups](log-quorums.md). The one run that was to test that fell into the series that is left out.
With ten builds that saturate the host (`bench pool --traffic messages --builds 10 --threads-per-node 133 --load 0.2 --compilers-per-node 0 --stop-interval 1s`), 27, 28 and 25 of about 100 stops were partial before these changes, against 18, 7 and 8 of 814fc310.

- **Locals after the stop** are kept. They save R, which on loopback is within the noise; no run had a long R. The node could put them into its report instead, but in a storm 150 nodes would then compute them for one that is shown.
  The client does not wait for them: it sends its own query too, and takes the first answer, so nothing depends on their arrival.
- **Lazy commits of hits** gain 2 ms. They were not kept at first, because a node that fails within 50 ms of its report would repeat its hits; [stop-packets](stop-packets.md#what-is-kept) has the later version. The commit "node: try lazy commits of hits" has them.
- **Reports without compression** gain 2.5 ms, which was a surprise for frames so small. They are not kept, because between machines a second packet for each report may cost up to 18 ms. The commit is "transport: try reports without compression".
  Reports with only the changed threads and counters could stay below 1 KB, and so get this gain in one packet. That is the next thing to build.

Not built:

- **Merging reports early.** From the last report to `stopped` is about 2 ms of 20, and `stopped` needs every report.
- **A shorter bound on the last turns.** Here the last node parks in 0.1 ms at the median, so only separate machines can show a gain.
- **A barrier without empty nodes.** A shard without threads can accept a spawn at any time, and its counters are part of the cut. It would have to be retired first, which changes the checked protocol.

## Listing 4,000 stacks

Sixteen threads run commands, and they have the highest ids. Each row adds one change, with the benchmark's earlier client.

| | Pipelined | Sequential |
|---|---|---|
| 814fc310 | 158, 151, 138 | 399, 324, 326 |
| Before these changes | 169, 154, 143 | 387, 340, 299 |
| One write for the responses to buffered requests | 166, 148, 147 | 366, 358, 350 |
| Native frames are fetched from the 100th request of a listing | 104, 105, 99 | 289, 278, 270 |
| The output buffer is reused | 100, 101, 99 | 299, 282, 303 |

The guess was the adapter's system calls. It now makes 134 writes for 4,000 buffered requests, and reuse halves its allocations from 21 to 11 MB, but neither changed the time beyond the noise.
The gap was the unwinding, about 50 ms, which began only at the end of the listing. That explains the slowdown since d0559017 if its listings had no native frames, which was not checked.

The benchmark's client now writes its requests in batches, and decodes while responses arrive. That is no gain of the product. With it, in another series:

| | Pipelined | Sequential | Pipelined, without commands | Sequential, without commands |
|---|---|---|---|---|
| 814fc310 | 151, 110, 133 | 411, 348, 439 | 89, 84, 100 | 270, 258, 357 |
| Now | 95, 95, 101 | 324, 380, 424 | 85, 97, 95 | 276, 321, 330 |

The targets of 50 and 200 ms are missed. Commands now add at most 10 ms to a pipelined listing. The rest is JSON for 2 MB of responses: the adapter alone needs about 50 ms of a loaded core, half of it in `encoding/json`,
and the client parses each response twice. Frames that are encoded once for each distinct stack are the next thing to try.
