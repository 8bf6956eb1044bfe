# Real builds on 600 machines: placement, priorities and shares

## Problem

At 0962a31 a C++ project of 4,000 files took 168 s on 600 machines, and its critical path is 16 s. One edit took 18 to 24 s. Three causes have their own entries:
the node of `main` did work for every edge ([ninja-pool](ninja-pool.md)), recording was slow ([recording-cost](recording-cost.md)), and outputs came late, uncompressed and through one controller
([recomputable-artifacts](recomputable-artifacts.md)). This entry is about what remained: where a command runs, and who gets a slot.

The benchmark is `bench compile`: 4,000 generated C++ files with heavy-tailed compile times, shared headers, 40 libraries and one link. A build takes about 4,700 s of CPU time and writes 1.9 to 2.0 GB.
The program that it links prints a sum that the generator knows, and the benchmark prints a digest of all outputs. Every machine has one core and two slots, and there are five controllers.

## Roofline

| Resource | 200 machines | 600 machines |
|---|---|---|
| CPU time / cores | 24 s | 8 s |
| The longest compilation, its library and the link | 16 s on an average machine, and over 21 s on a slow one | The same |
| The client's link, with compression and all controllers | Under 2 s | The same |
| The client's CPU time, as measured, over 8 cores | 4 s | The same |

So 200 machines are bound by CPU time, and 600 by one compilation. Nothing on the node of `main` or on a controller showed in a trace of either.

## Design

- **Free slots travel in heartbeats.** A build used to see only the slots that its own commands freed. There is still no central queue: each coordinator moves its own waiting threads to the slots that it sees,
  and reserves them until the threads arrive. Two builds could choose the same slot, and the loser then waited there, so [its node now confirms it first](#confirming-a-slot).
- **A build grows beyond 300 nodes** while its commands wait and other nodes have free slots. Message-heavy builds do not wait for slots, so their stops keep their size.
- **A thread moves to its inputs** if one node has produced most of them and has a free slot.
- **Shares are estimated on each node alone.** A build spreads evenly, so its use of one node times its number of nodes is its use of the pool. The user with the smallest estimate gets the next slot.
  A user who has had far less than all running users takes an extra slot at once, at a higher priority; [fair-shares](fair-shares.md) has since replaced that rule. The slots of a stopped build count as free.

## Each change's own gain

| Change | Setup | Before | After |
|---|---|---|---|
| Everything up to 60f2a84, against 0962a31, alternately with seeds 7, 8 and 9: cold | 200 machines | 84.4, 87.2, 81.8 s | 30.3, 30.8, 31.0 s, with the same digests |
| The same: one edit | | 23.0, 24.9, 21.3 s | 2.2, 1.4, 2.6 s; `ninja` took 0.9, 0.9, 1.7 s |
| The first commands of an idle node get more of its core (4d59910) | 200 machines, one run each | 37.8 s; longest compilation 34 s | 30.0 s; 22 s |
| A link with large inputs runs on the client unless the cache has it (60f2a84): warm cache | 200 machines, one run each | 19.8 s | 7.5 s |
| A share counts the nodes of its build (2a58126): a build of 46 files that starts just after eight large ones | 600 machines, one run each | 36.4 s | 11.9 s; idle 5.0 and 7.2 s |

Heartbeat slots, growth and the move to inputs landed together (2b5197f) before the first run, so their separate gains are unknown.

**Two slots on one core** were the largest surprise. The build starts its longest compilations first, as it should, but the node then fills its second slot, and the longest one runs at half speed to the end.
One slot would idle the core during each download. A higher priority for the commands that find a node at most half full costs nothing, because those are exactly the most urgent ones.

**The first rule for shares compared only the use of one node.** Eight large builds that had just begun had used no more of a node than the small one, so it waited 30 s in line with them.
A small build that began later, or earlier, was fine, which is why the local test and the first runs missed this.

## What failed

- **Measuring a node's speed at its start** gained nothing on these machines. Their speed varies twofold, but with the load of other tenants, and the figure from the start did not correlate with later compile times.
  It was deleted. The next step is to learn speed from finished commands of known cost.
- **A suspected timeout of 15 s** before the last link was a wait for a slot in one trace, and a real transfer of 780 MB in another. Split `allstop trace` by phase before reading code.

## On 600 machines

[Performance](../docs/performance.md#real-builds) has the figures of 2a58126. Three things in them need an explanation.

**A cold build** took 22.3 and 25.8 s. In the slower run, the longest compilation took 21 s on a slow machine. A second copy starts only after twice the expected time, so it does not help there.
Starting the two or three longest compilations twice at once would, at little cost on a pool that is two-thirds idle. That was not built.

**LLVM** took 72 s, of which its critical path was 64 s: a compilation of 18 s for the generator, one of 17 s after it, then a chain of seven archives and a link of 7 s. Each archive took 2.1 to 3.8 s,
while `ninja` needs 0.1 to 0.4 s for most of them. All but one ran on different nodes, and I suspect that the node first looks up and fetches `cmake`, its libraries and the objects; the trace does not split that. The next step is to run
a cheap edge on the client when that is idle and has the inputs.

**A Starlark graph beside message traffic** (`bench makespan --jobs 4000 --max-nodes 600 --time-percent 6`) took 64.9 s, which is 3.5 times its critical path of 18.4 s. The goal was 1.25.
Its running jobs had 30% of a core, so that factor is all CPU share, not waiting: 40 builds of messages and their commands fill every core, and the agent has the higher priority.
Placement counts slots, and Starlark threads take none. Meeting the goal needs a share of the CPU for each user that includes the interpreter.

**Stops** missed 99.9% in most runs, always through one to three machines. With 40 builds, 0 of 1,453 and 2 of 1,490 were incomplete at 5cf6ec0, and 4 of 1,413 and 5 of 1,477 at 2a58126.
One machine caused all of those four. Beside eight real builds, 2 of 187 and 4 of 206 were incomplete. Each miss names its node, and none was a false `stopped`.
A node that misses repeatedly is left, but its first misses count. Those of the real builds were not traced; [slow-nodes](slow-nodes.md) has the causes of earlier ones.

**One build's storms** had a p50 of 43 ms and a p99 of 136 ms, with the snapshot fetched at every stop. At 575ed13, 352 such storms had 41 and 81 ms. One of the 300 machines failed by itself during the run, and 31 of 2,017 stops
were incomplete. The benchmark does not list a stop's unconfirmed nodes, so it is unknown how many lacked only that machine. Later alternating runs showed [no regression of the tail](late-reports.md#one-builds-storms).

## Short edges on the client

On 48 machines, with `cmake` only on the client, in two alternating runs:

| Build | `ninja` | Before | After |
|---|---|---|---|
| 56 small objects, and a chain of seven archives with CMake's command | 1.1, 0.7 s | 16.5, 12.4 s | 1.3 s; the second run was cut off |
| A chain of 200 `cp` | 0.8, 0.8 s | 15.9, 14.1 s | 5.0, 5.0 s |

Each row has its own rule, and both apply only while the client has an idle core, and neither with `--label` or `--targets-only`.

- **An archive of objects that this build makes** runs on the client. The objects are downloaded in any case, and the archive crosses the client's link at most once either way.
- **After four commands of under 0.1 s in a row,** the next edge runs there if its last run was as short, or if it has none and the same rule. Even a cache hit would take longer.

Comparing each edge's duration with a measured overhead was rejected on paper. Small compilations would stop filling the team's cache, and where an edge runs would depend on the load.
The remaining 20 ms of an edge are its thread: the spawn and the call each wait for a commit, and pass the coordinator. Spawning a thread before its inputs exist would hide that, but a breakpoint would then hit too early.
LLVM itself was not built again.

## One path of growth

`addIdleNodes` served waiting threads, but only in a build that had 300 nodes. `growShards` now serves both kinds, so a waiting thread moves to a node that joins; `TestWaitingThreadMovesToANodeThatJoins` needs that to end.
Choosing one owner no longer sorts the pool: `BenchmarkChooseOwner` on 1,000 nodes took 460 to 510 µs, and takes 163 to 197 µs, in three alternating runs on a busy host. The growth of a build stays at 35 to 40 ms.
The best of four random nodes was simpler, but can be a heavily loaded one.

## Left open

- The burst of 40 attaches at a cold start takes up to 1.3 s. Not sending the same breakpoints twice (da10ea3) did not change that. [cold-attach](cold-attach.md) has a trace.

## Confirming a slot

**Problem.** Threads [waited for minutes beside idle nodes](bugs/placement-1.md). A thread moves only once, and the coordinator ordered that move from a count of free slots that could be wrong in three ways:
a stop had lent the slots, its own earlier threads were still on their way when the next status or a timeout ended their reservations, or other coordinators saw the same slot.

| Option | Verdict |
|---|---|
| Let a thread move again | Rejected by reading. Forwarding, watches, the table of threads and the merging of reports all assume one hop. |
| A status from each node at the resume | [Tried earlier](large-builds.md). It races with the status of the waiting threads' node, and costs a frame for each node and stop. |
| Count arrivals in the coordinator, and subtract the build's frozen slots | Rejected. It does nothing against other coordinators. |
| The slot's node reserves it, and only then is the thread ordered to move | Chosen. One node decides about each slot, so a wrong count costs a refusal instead of a thread's only move. |

Three nodes with one occupied slot each, and ten waiting threads on one of them, which also prints. After five stops of 1 s, nine of the ten had moved behind the other nodes' commands, and now none has.
My first attempt showed no move, because without the printing thread the last status of their node was from the stop, and had no waiting threads. That was a second bug.

**Cost.** A move takes one more round trip between the coordinator and a node, and up to 2 ms for the status that has the answer. That was not measured on separate machines. A move to a command's inputs still uses the coordinator's count.
