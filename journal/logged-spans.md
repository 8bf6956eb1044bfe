# Warnings and spans in the event log

## Problem

An independent audit cut only the link between one node and the coordinator. Until the verdict 4 s later, the node's threads went on, and the build accepted their
results through the backups. Their warnings never appeared: 45 of 240 were missing when the run was repeated, and the summary counted too few commands without a notice.

Results and spans took different paths. A result was safe once a backup had it, and a span only once the coordinator had. The [first design](trace.md) assumed that
both paths fail together, and so bounded the loss at 250 ms.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A node that has lost the coordinator sends through another controller | It still loses the spans if it then dies. |
| A result waits until the coordinator has its spans | A round trip to the busiest machine for each command. |
| Each span is a log line | Exactly once, but a line forces a commit, a frame and a write to Raft, holds back a stop's report, and pins its thread. |
| Only warnings and failures are logged | The count of commands and the critical path stay wrong, and there are two paths again. |
| **Spans take the path of log lines, as a field of a record that is written anyway** | Chosen. The separate frame, its acknowledgement and the node's own retransmission are gone. |

The first design rejected the event log for the three costs of a line. None of them is needed for exactly once: they serve the order and the latency of lines.

A thread's spans join the record of its command's result, retry, move or end. A record of their own would not do, since a recovery could restore the warning without the result, and
then repeat it. They cause no commit, and leave with the shard's next event. A timer of 250 ms logs and sends the rest, such as the start of a long command. A debugger does not wait for the commit of that record.

The price is latency. A warning used to be sent at once, and now waits for the timer: the slowest of 240 took 0.43 s, against 0.21 s among those that arrived before.

## What else was lost or repeated

- If the pool could not store the last segment within 2 s, `wait` later showed no warnings and no notice. A test of the notice found that, because the notice was in the same segment. The build's end now records it, and the timeout is 8 s unless the build was killed, which outlasts a verdict.
- A build that fails or is killed does not recover shards, so it cannot collect the spans of a silent one. The summary now says so.
- A recovered thread runs a command again if its output died with the node, and warned again. Warnings now use the hashes that suppress repeated lines.
- Spans of a dead node can now arrive after the record of its loss. The client would not have counted a cache hit among them.
- The first draft accepted any higher sequence. After a reconnect new spans can precede the whole state, whose older spans it would have dropped as repetitions. It now accepts only the next sequence, as for lines.

## Cost

The parent commit against this one, alternately, each with 4 nodes and 3 controllers on the same two cores. The host was shared, with a load between 85 and 580.
Medians (ranges) in ms through the command line; CPU is the sum over the daemons.

| 20,000 empty threads, 30 runs | Wall | CPU |
|---|---|---|
| Before | 1,209 (967–1,572) | 1,567 (1,356–1,898) |
| Spans in the event log | 1,336 (1,119–1,766) | 1,788 (1,421–2,044) |
| And a stack that grows at the thread's start | 1,247 (1,008–1,560) | 1,649 (1,419–1,871) |

The guess was that a field in an existing record is free. It cost 11 µs for each thread. Profiles of the nodes spread that over encoding, garbage collection and writes to the backups, with no single cause.
They also showed 10% of the time, before the change too, in copying stacks: each thread outgrew its stack twice before its first Starlark call. One large frame at the start of the goroutine leaves 3%.

A second series, with both changes:

| Workload | Runs | Wall, before | Wall, after | CPU, before | CPU, after |
|---|---|---|---|---|---|
| 20,000 empty threads | 30 | 1,068 (842–1,521) | 1,114 (774–1,407) | 1,456 (1,318–1,729) | 1,530 (1,197–1,783) |
| 200 commands in sequence | 30 | 1,339 (1,160–2,020) | 1,367 (1,182–1,923) | 621 (495–755) | 648 (542–735) |
| 300 threads with a command that warns | 30 | 1,671 (1,373–1,991) | 1,648 (1,303–1,913) | 1,098 (914–1,243) | 1,073 (836–1,287) |
| `pause` and `resume`, 1,000 threads and 4 commands | 300 | 112 (60–247) | 113 (65–223) | 69 (31–118) | 70 (31–140) |

Commands and stops are within the noise. Threads that do nothing remain 3 to 4% slower, or 4 µs of CPU each.

## What remains

The span of a regeneration belongs to no record, and its shard may be passive. The node withdraws that state so that the build waits for the span, which fails behind a cut link.
A regeneration has no warning and is not in the summary.
