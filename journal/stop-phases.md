# The phases of a stop on two-core machines

**Problem** On [300 machines](stops-on-300-machines.md) the last node needed 72 to 103 ms at p99 to park, for an unknown cause. The suspects were the last turns of coalescing, the freeze, a lock, Go's collector and the kernel's scheduler.

## Method

Temporary code logged the phases of every report on its node and at the coordinator, and each collection. Before a run, every clock was stepped to the client's, from the fastest of 30 round trips.
By the next run a clock was off by 0.4 ms at the median and by 2.8 at most. The load was `bench pool --builds 20 --stop-interval 1s`, for 35 s from a cold start, on the layout of that entry. Times are in ms.
Variants alternated every 3 s within one run, or ran side by side on different machines. Each run had 715 to 764 stops, and none was partial.
My timeout of 56 s cut off 8 of the 100 builds, all of them compile graphs. The others had the right result. The second run had the heap floor, and the third several variants.

## Where the time goes

The first run, as p50 / p99:

| Phase | Pause | Hit |
|---|---|---|
| Request or hit to the opening of the epoch | 2.5 / 24 | 1.9 / 13 |
| Any report: the directive's way | 9.9 / 45 | 12.3 / 45 |
| Any report: in the agent | 0.0 / 2.5 | 0.1 / 4.6 |
| Any report: its own way | 8.1 / 24 | 9.6 / 23 |
| Opening to the last report | 36 / 113 | 41 / 100 |
| Of that, in its agent | 0.1 / 37 | 0.2 / 60 |
| Publication to `stopped`, for all stops | 3.0 / 27 | 3.0 / 27 |
| **All** | 44 / 143 | 52 / 120 |
| Bare barrier | 33 / 96 | 33 / 96 |

**The median is the controller's interface.** With no other broadcast under way, the first report of a pause arrives after 7 ms, half after 18 and nine in ten after 23. That interface also carries
16,000 to 21,000 packets a second for all its builds, and that of the barrier's client 2,500. In a storm, about 150 stop requests pass it too.

**The limit for any change of the agent** follows from subtracting measured phases, so these are bounds and not runs:

| Opening to the last report, p50 / p99 | First run | Second | Third |
|---|---|---|---|
| Measured | 38.9 / 100 | 40.2 / 122 | 39.3 / 129 |
| Without the nodes that were collecting | 37.8 / 86 | 39.6 / 122 | 38.9 / 120 |
| Without any time in any agent | 37.2 / 86 | 38.1 / 116 | 37.6 / 96 |
| Measured, in the first third of the stops | 44 / 115 | 46 / 136 | 43 / 153 |
| Measured, in the rest | 37 / 72 | 37 / 96 | 39 / 101 |
| The rest, without the 18 nodes that were slowest in the first third | 36 / 72 | 35 / 76 | 36 / 89 |

With 6 ms for the ways of the hit and the event, an agent that took no time would still need 1.3 times the barrier. The tail belongs to the first ten seconds, in which all builds start at once on fresh processes.

## Why a node parks late

**Its threads wait for a processor, most often during a collection.** On 40 machines, Go's flight recorder kept each node's first report that needed over 35 ms to park. Ten of eleven lay in a mark phase.
The [spare processors](control-isolation.md#1-gos-run-queue-on-a-node) then all run mark workers, so eight threads share two cores. A thread that allocates under the build's lock also has to assist them.
On 300 machines a collection took 26 / 101 ms, and overlapped 1.9% of all reports and 15% of the last ones. Those reports spent 26 ms in the agent at p99, and the others 3.3.
On one host, a trace also showed the fork of a supervisor holding its processor for 91 ms, and a collection that stops all goroutines has to wait for such a fork.

**The last turns are short.** On three local nodes with two cores each, the longest phases of Closing took 38 to 44 ms for 2 to 33 calls. The most work in one was 434 calls of 13 threads, in 31 ms.
Of the 303 stops above 60 ms in the three runs, the last report's longest phase was the directive's way in 221, Closing in 37, its own way in 17, the freeze in 12 and the build's lock in 10.

## Designs

| Design | Commit | Without | With | Kept |
|---|---|---|---|---|
| TCP delays its acknowledgements on both ends of a session | 86a42e17 | Last report, p50: 37.0, 38.2 | 38.0, 37.7 | No |
| A heap floor of 104 MiB on nodes, and here of 300 on controllers | a436e786 | 4,602 collections; last report 38.9 / 100 | 1,037; 40.2 / 122 | No |
| Three times the packet rate for stops | 8e3dcb0c | Last report, p50 / p90: 39.3 / 62 | 37.7 / 62 | No |
| A turn ends after 128 calls; on the three local nodes | 54c8bf7f | Closing, p90 / p99: 0.17 / 9.5 | 0.14 / 5.4 | No |
| Four Go processors instead of eight | | A report after its stop's median, p99 / p99.9: 15.4 / 29 | 15.6 / 28 | No |
| A kernel time slice of 0.1 ms for the agent | | The same | 15.1 / 31 | No |
| A report acknowledges the breakpoints in its directive | 6629348d | Last report of a stop with breakpoints, p50 / p90: 43.9 / 78 | 41.8 / 82 | **Yes** |

The commits hold the measured code without its switches, and the next commit reverts each of the first four.

- I expected the acknowledgements to be half of all packets. By the counts of frames and packets, they are about a fifth.
- The bound on a turn cannot explain its lower p99, since a turn had about 30 calls. It could only split storms.
- The larger heap makes each collection longer, and costs 100 MB on every node.
- Nodes sent 1.6 acknowledgements of directives for each report. After a resume with new breakpoints, the next stop carried them again, and each node answered it twice.
  That row is from one later run of 60 s. The other stops differed by 1.2 ms between the same periods, so the gain is within the noise. It is kept because it only removes a packet.

Not built: reports with only the changes, since a report already is one packet here and takes 0.1 ms to build; and early merging, which could gain at most the 1.5 ms from the last report to the publication.
A [tree through the controllers](fan-out.md) has been built before, and gained nothing of the stop.
