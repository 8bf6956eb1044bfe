# Hits are committed before they are shown

## Problem

A stop was announced while its hits were only in the memory of their nodes. If a node died before the commit, its thread was recovered at an earlier point and hit again. The window was one commit, and 50 ms in a build of 32 shards or more
([stop-packets](stop-packets.md)). A hash of the execution point was to let the coordinator recognize such a hit. Testers then found that the hash was not unique, that the recovered thread could repeat two hits while the coordinator remembers one,
and that a thread was shown with a hit at a line that it had not reached.

## Options

| Option | Result |
|---|---|
| More fields in the hash, and a set of hashes for each thread | Rejected on paper. A thread that goes back can get other inputs, so an equal position is no proof of an equal pass. It also stays before its hit. |
| Undo the lazy commit only | Rejected on paper. It leaves the same three errors in a window of one commit, which load widens. |
| **Log the hit when it happens, and let the report wait for the commit** | Built. The commit overlaps the round trip of the stop request and the directive. |
| The same, without a deadline | Rejected on paper. With silent backups, a healthy node would not report, and a lone hit would take 3 s. |

The identity of a hit is its thread and the id under which it was first logged. One function writes every hit of Starlark, also those of steps and of failures without a position. One function merges repetitions into a published stop.

The wait first ended with the report's deadline of 170 ms, which [repeated the hit of an isolated node](bugs/uncommitted-hit-repeats.md). It now ends there only if the backups have failed.

## The differential check

`go run ./test/simulation --differential` debugs one program twice with the same actions, and the second time drains, terminates and kills nodes and coordinators. It compares hits, stacks, variables, log lines and the messages of logpoints.
Half of its builds have idle threads for 13 selectors, and so over 32 shards on five nodes. Its first run found [a lost step](bugs/step-hit-vanishes-after-failover.md).

## Cost

`bench storms --storms 40 --warmup-ms 500 --listings 0 --steps 20 --snapshot-interval 0` ran alternately on one 32-core machine: 300 nodes, 4,000 threads, storms of 200 hits. These are the medians of three runs each, in ms.

| | Lazy commits | Committed hits |
|---|---|---|
| Hit to `stopped` | 20.0, 17.9, 19.7 | 19.9, 49.5, 20.8 |
| Hit to threads, stack and variables | 37.1, 29.5, 35.2 | 33.1, 68.6, 36.2 |
| Step to `stopped` | 11.9, 7.8, 9.5 | 8.0, 10.4, 9.1 |

In the second run of the new version the machine's processors waited 100 s for their host, against 0.3 to 12 s in the others. Without that run, the cost is at most 1 to 2 ms. No stop was partial or split.
Separate machines were not measured. There a stop now also waits for one round trip to two backups after the last hit of each node, and a lost packet on that path delays it until the third backup has answered.
