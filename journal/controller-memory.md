# The controller's memory, and collection between stops

Figures are from 8 cores of a shared 32-core machine, with 4,000 threads and 1,000 messages a second.

## Problem

One typical build grew the three controllers by 98 MB, against a target of 50. Each had a heap floor of 32 MB, meant to keep the garbage
collector out of stops, and never measured. A heap profile showed that a stop allocates about 4 MB, a third of it link counters. The two controllers
that do not coordinate the build grew by about 20 MB each, only because the floor let garbage accumulate.

## Options

`bench storms --nodes 150 --storms 100`, three alternating runs of about 200 stops, with the controllers on other cores than the nodes. A temporary probe recorded whether a cycle ended during each stop.

| | Growth of all controllers, MB | Stops with a cycle | Cycles | Open to publication, p50 in ms, without / with a cycle |
|---|---|---|---|---|
| Floor of 32 MB | 107; 113; 106 | 11; 7; 12 | 20; 21; 21 | 35 / 38; 37 / 37; 34 / 33 |
| No floor | 44; 42; 44 | 38; 39; 44 | 96; 92; 95 | 32 / 33; 33 / 34; 33 / 37 |
| No floor, and a cycle after a stop if the next could start one | 43; 44; 43 | 0; 0; 0 | 104; 106; 102 | 35; 36; 33 |

The last is in use. The floor left a cycle in one stop of twenty, so it could not have protected the 99th percentile. A cycle
cost a stop at most 3.4 ms at the median here, and the nodes' noise hid any difference at p99. An early cycle replaces one that was nearly due, so it adds few.
With many builds on a controller it can still meet another build's stop.

**What failed.** The first rule collected when half of the headroom was used. On 300 nodes, 37 of 120 stops then had a cycle, against 29 without any rule.
The nodes shared the controllers' cores in that run, so it may not be the rule's fault, but half also bears no relation to what a stop allocates. The present rule estimates that from the numbers of threads and nodes.

## Result

`bench memory --rate 1000 --compilers 0`, with 300 nodes on the 8 cores: 89, 87 and 89 MB before; 42 and **99** MB after. The cause of the 99 is unknown; 300 nodes overload these cores.
Four more runs of the same build under `bench storms` grew by 40, 41, 41 and 49 MB, of which the coordinator's controller had 29. The last had 36 changes of node health.
An idle controller of 300 nodes went from 42 to 26 MB.

The adapter's and the node's floors have still not been measured.

## Listing large backlogs

A controller reached 2.8 GB while 13 overloaded builds listed their pending messages ([grid.md](grid.md)). No profile survives. Every buffer on that path had a bound, but the bounds were multiplied:

- All counted encoded bytes. A small message of about 30 bytes takes about 230 once decoded, and the collector doubles that.
- A listing held two pages of 256 KiB for every node, which is 150 MB encoded on 300 nodes.
- Each build cached 64 MiB of pages until its resume, and checked that bound only at the next request.

Now sizes are those of decoded messages. The coordinator names the size of each page, from what remains of a budget of 32 MiB for the whole process. The cache has 8 MiB and keeps only
lists of one page. A semaphore was not built: a client that stops reading would hold it against other users.

One controller, builds of 400 threads with 600,000 small pending messages each, `inspect --json`, on 8 cores of a machine with a load average of 18 to 50. Three alternating runs.
The peak is the controller's `VmHWM`. The cases ran in this order in one process, so a peak includes what the earlier cases left.

| 40 nodes | One build: peak, MB | Four builds at once: peak, MB | Their time, s | Four clients of one build, s |
|---|---|---|---|---|
| Before | 217; 215; 218 | 704; 709; 717 | 4.2; 4.0; 4.6 | 3.4; 3.2; 3.7 |
| The smaller cache and batches alone | 209; 206; 207 | 685; 687; 685 | 4.4; 4.0; 4.0 | 3.5; 3.6; 3.4 |
| Also the page budget, caching every page | 106; 109; 105 | 141; 144; 146 | 4.6; 3.8; 4.2 | 4.3; 3.7; 3.8 |
| Also the page budget (in use) | 109; 106; 104 | 129; 127; 126 | 4.5; 4.6; 4.0 | 4.2; 4.0; 4.5 |
| **150 nodes** | | | | |
| Before | 239; 238; 228 | 733; 726; 723 | 3.9; 4.4; 4.1 | 3.3; 3.3; 3.3 |
| In use | 124; 126; 124 | 195; 199; 209 | 5.4; 5.0; 5.7 | 5.1; 5.6; 4.8 |

I had suspected the cache. It gains almost nothing by itself at this size, because two pages of each node were already the whole backlog.

An ordinary listing, of 4,000 threads with one message each, is still one request to each node. On 150 nodes its median was 100, 112 and 121 ms before, and 119, 107 and 100 ms after.
With 200,000 messages in one mailbox it was 1.14, 1.28 and 1.17 s, against 1.24, 1.03 and 1.10 s. Large listings need more requests, and no longer share pages. On 150 nodes one alone took 2.7, 2.9 and 2.9 s before and 3.7, 2.9 and 3.3 s after,
and concurrent ones take 33 to 57% longer at the median.

**Large messages** on many nodes still exceeded the budget. Their values are now fetched one at a time ([K26](bugs/K26.md)).
The smallest pages and the cache add up over listings and builds. A node of an earlier version ignores the page size.

## The bound on lists of messages

The number of pending messages that a debugger lists has no limit, because the coordinator streams them in pages. All lists on one controller share 32 MiB for their pages.
Beyond that, each list takes 1 MiB, and two pages for each node. Such a page holds 8 KiB, and a larger value is fetched when it is due. The coordinator also caches up to 8 MiB of answers for each stop.
