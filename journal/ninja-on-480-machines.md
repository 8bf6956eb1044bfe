# A Ninja build of 65,000 commands on 480 machines

## Problem

`bench large --forms ninja --command-ms 600` has a bound of about 51 s on 480 one-core machines with two slots each. At e8326789 it had ended 17,000 commands after 160 s.
Workers were 79% idle, four of them carried ten times the mean of packets, and the coordinator's machine 124,000 segments a second.

## What a command waited for

Each query of a node was logged, with a patch, in a build of 1,500 commands on 24 nodes of one host. Of 27,283 queries, **24,826 were about single headers**: one lookup and one for the content, for each header and node.

| Cause | Change |
|---|---|
| Files were [grouped with their siblings](user-files.md) only without an executable bit, which was meant to leave out `/usr/bin`. The benchmark writes all files with mode 755, as many archives and file systems without permissions do. Each header thus became an artifact of its own, on the user's four holders. | An executable file is grouped if its name has an extension. The benchmark is unchanged. |
| A small program, such as the compiler's script, was an artifact too, so each node's first command waited for a chain of new connections. | Any content of up to 64 KiB travels inside the answer. |
| **The [tree for uploads and the routers for outputs](recomputable-artifacts.md) had never carried content.** Only tests and benchmarks called `FetchPinned`. A node checked the pin on that path, and then connected to the holder, which for a link of 99 objects is up to 99 connections. | Nodes call `FetchPinned`. `CheckPinned` is removed. |

With these (821248e33), the machines ended 64,492 commands in 95 s, at 630 to 1,020 a second, and a timeout of 100 s cut the run off. The coordinator had 82,000 segments a second. The trace of the first 16 s showed the next cause:

| Phase of 9,009 compilations | Mean, ms | p50 | p99 |
|---|---|---|---|
| From the thread's start until it has its hints | 298 | 242 | 1,066 |
| Inputs and a slot, without / with a move | 97 / 485 | 78 / 182 | 362 / 2,655 |
| The command, which sleeps for 760 ms on average; the first ones also fetch the headers | 999 | 711 | 3,715 |
| Until the thread ends, which includes the download | 410 | 259 | 1,392 |

The client kept a quarter more edges in flight than the pool has slots. That covers 0.2 s outside a slot for such commands, so the nodes' queues were empty, and any stall of the client idled slots at once.
Its host took 43% of the client machine's time, and in 10 s it twice started no thread for 0.7 s or more. The coordinator used one of eight cores, and the node of `main` 17% of its one.

**The client now adds the edges that are in transit** (ff1807d94): the slots, times twice the measured dispatch latency, over the measured duration of commands. The sum is at most 3.25 times the slots.
The wait for a slot is in neither figure, because more edges would lengthen it. With long commands or a near pool, the number stays as it was. Nodes order their queues by the same priority as the client.

## Result

At 6e37a5db6, on a new pool of 480 machines with five controllers and nine routers, **the build took 66.1 s, or 1.30 times its bound of 50.9 s, and the sum was right.** That is one run, without a debugger.
The benchmark then counted only 300 nodes for its bound, which is corrected; the figure here is its 81.5 s for 600 slots, converted to 960.

| Time | What happened |
|---|---|
| About 4 s | The client, before and after the build on the pool |
| First 12 s of that build | Shards start, and each node fetches the headers. 700 to 950 of 960 slots are busy from the fourth second on. |
| Until 58 s | 920 to 946 slots are busy, at 1,140 to 1,200 commands a second. A command takes 790 ms, and a thread 45 ms to get its hints. |
| Last 4 s | The longest of the last compilations, and 651 links |

Workers were 78% idle. The client used four of eight cores, 3.6 ms for each command, and the node of `main` 32% of its one. The coordinator's machine had 119,000 segments a second, at eleven times the earlier rate of commands.
**The gain over 821248e33 is not that of the edges in transit alone:** this client's host took none of its time, and the commit has other changes too. 1,300 to 1,440 edges were in flight in the steady state, where 1,200 had been.

In the first 6 s, 699 threads began waits of 4 to 19 s on 68 nodes, up to 35 on one, which left up to a quarter of the slots idle for some seconds. That looks like [placement-1](bugs/placement-1.md), which is not fixed.

## Each change's gain

24 nodes with two slots and no dedicated router, on five cores of a shared host with load averages of 70 to 280. 1,500 commands have a bound of 22 to 24 s. The variants alternated, and every sum was right.

| Variant | Seconds | Queries | New connections | TCP segments |
|---|---|---|---|---|
| 48a97fea2 | 45.2; 49.6; 46.2 | 27,100 | 1,357 to 1,386 | 569,000 to 579,000 |
| Only groups and inline content | 30.6; 32.0; 31.6 | 2,800 | 1,248 to 1,322 | 264,000 to 267,000 |
| Only `FetchPinned` | 44.9; 45.7; 45.5 | 27,200 | 617 to 629 | 473,000 |
| Both | 32.7; 31.3; 30.7 | 2,850 | 572 to 594 | 253,000 to 259,000 |
| Both, with `--round-trip 150ms` | 46.1; 44.0; 44.2 | | | |
| The same, with the edges in transit | 37.4; 34.6; 38.0 | | | |

Loopback has no cost for a new connection, so `FetchPinned` gains no time here. The inline programs were not timed apart from the groups.

## Not built

| Option | Why |
|---|---|
| The content of a source inside its hints, to save one query for each edge | Hints enter event logs, and a cache hit needs no content. |
| A pause between the client's walks for new `.allstopignore` files, which take up to one core | It would delay every job of a project with many directories, also on the critical path. |
| A cheaper path through the client | Apart from that walk, its profile is flat: 2 ms for a cache hit, and 4.4 ms for a command on the machines. The scheduler's one goroutine has under a tenth of that. |
| Content inside the answer to a lookup, which would halve the 500 KB that each node gets | At the relay's 40 MB/s, it would save under 3 s, by arithmetic. It would also send sources that a cache hit does not need. |

Without dedicated routers, a link still connects to the holder of each input.

## Tests

`TestExecutableHeadersAreGroupedWithoutExcludedSiblings` and `TestSmallProgramIsInlineAndUngrouped` (internal/client/userfiles), `TestUncachedInputsAreFetchedInOneBatch` (internal/exec/fileview) and `TestJobCountCoversTheJobsInTransit` (internal/build/poolsession).
