# The interpreter in the node's process, or in one process for each build and node

## Problem

In the node's process, a thread shares the heap, the garbage collector and the fate of every build on
that node, and only the checks of [runaway-threads.md](runaway-threads.md) protect them. A process for
each build and node would contain even the causes that nobody has listed. What does that cost?

## The variant

Commit 5c6ccb4 has it, and 9966511 reverts it. Package `isolation` puts `Program`, `Thread` and `Host`
behind a socket pair, and changes a dozen lines elsewhere. To make the comparison fair:

- Frames sent during a write share the next system call, and the socket uses the same raw calls as the node's links.
- The node allows 256 requests in flight instead of one for each interpreter slot, so that frames can batch.
- Each request carries the thread's stack, so a stop needs no round trip to list frames.

It passed 18 of the 19 end-to-end tests of that time, and a test that kills an interpreter process:
that build fails, and its neighbor on the node succeeds. `TestStormOpensOneEpoch` failed in two of six
runs on an overloaded host (198 and 181 of 200 hits in the epoch), probably because round trips use up
the coalescing window of 2 ms. The node's process passed four of four, alternating with the variant's four passes.

## Measurements

`bench/isolation.sh` and `bench/runaway.py` of that commit, on an idle 32-core AMD EPYC virtual
machine: 8 node processes with `GOMAXPROCS=2` and 3 controllers. Three alternating runs, all shown.

| | In the node's process | A process for each build |
|---|---|---|
| First hit to `stopped`, p99 of 150 storms, 104 threads, ms | 4.6, 4.6, 4.7 | 4.6, 4.8, 4.9 |
| `continue` to `stopped`, p50, ms | 4.6, 4.4, 4.7 | 5.0, 4.9, 5.0 |
| Step, p50, ms | 1.4, 1.3, 1.6 | 1.6, 1.7, 1.5 |
| Message delivery at 600 a second, p50 / p99, whole ms | 0/1, 0/1, 0/1 | 1/2, 1/2, 1/1 |
| Peak messages a second, 400 threads, thousands | 372, 414, 344 | 48, 44, 45 |
| CPU of nodes and interpreters for each of those messages, µs | 27, 25, 28 | 162, 171, 166 |
| Spawns and joins a second, thousands | 109, 113, 108 | 33, 32, 34 |
| First spawn to 400 running threads, ms | 19, 21, 16 | 162, 172, 159 |
| `allstop run` of a build of 9 threads, ms | 52, 49, 51 | 79, 84, 75 |
| A node with 20 builds of 13 threads, anonymous resident MB (idle: 4.5) | 73, 72, 72 | 221, 222, 221 |
| That is, for each build and node, MB | 3.4 | 10.8 |
| Operating-system threads of that node | 9 | 124 to 126 |
| Longest delay of another build's thread beside the worst runaway, ms | 1,925, 2,303, 1,621 | 25, 15, 15 |

## Decision

The interpreter stays in the node's process. It carries eight times the messages on a sixth of the
CPU for each, which matters on machines that are meant to compile. The variant would leave 80 MB of a
node's budget of 300 MB for everything else, where the node's process leaves 230 MB.

The variant clearly won the last row, and that result led to two more fixes: the node reclaims the slot
of a thread that does not yield, and long lists grow preemptibly. The worst delay in the node's process
is now about 350 ms, still far above the variant's. The variant also survives an unknown fatal error of
the interpreter. In the node's process such an error costs a recovery of every build on the node, and
the thread fails after five crashes at the same point.

## Wrong guesses

- I expected stops to be the variant's main cost. They are equal: most threads are blocked in the
  node already, and their stacks came with their last request.
- I expected batching to hide the round trips at peak load. But a thread waits for the outcome of each
  call, so a chain such as the spawns of `main` or the receives of the busiest thread cannot batch: a
  spawn takes 0.4 ms instead of 0.05 ms. Sending without waiting, prefetching mailboxes, or a ring in
  shared memory might recover part of that. I built none of them; the first two move the gate into the
  child, and none reduces the memory.
- A process does not make a thread stoppable. The growth of a large dict made 15 to 35% of its own build's stops incomplete in both designs.
