# Debugging a build that has ended

## Problem

A failure in CI left an error text. Locals, messages and the other threads existed only in the interpreters of the nodes, which close with the
build. `--report-on-failure` had to be asked for in advance, and stopped the build at each of up to 50 failures.

## What to keep

Only the last option was built. The others were rejected by reading the code.

| Option | Why not |
|---|---|
| Leave a failed build frozen on its nodes | It holds memory and processes for the retention time, and dies with any node. |
| Encode the variables of every frame | A thread may hold 1 GiB. Closures, bound methods and aliases have no encoding, so evaluation would differ from a live stop. It gives no past. |
| **Keep each thread's history, and run it again on the client** | Chosen. Recovery already records the histories. A thread adds the number of statements that it has begun, and where in the last one it is. |

So one engine serves an ended build, a file and the past of a live stop, and a controller never runs a user's program. The dump of 4,000 threads with 40,000 messages has 370 KB.

The point of a thread is a count of statements, not of instructions. The instruction count includes charges for work, which any change to
`interpreter/guard` would shift in stored dumps. Instructions count only within the last statement.

## When to cut

A cut at the first failure of a thread would be closer to the cause. But nobody knows then whether the failure will be retried or collected, so a build with
1,000 handled failures would stop 1,000 times. The cut is taken once, when the coordinator decides that the build has failed. A failed thread's last state
does not change, so adding it to that later cut is consistent. What the other threads did in between is reachable backwards.

## How to cut

An epoch through `epoch.Coordinator` would have to be hidden from sessions and protected from their resumes. That machine is not needed: a closed gate accepts and releases nothing, so
gates that close at different times and never reopen give a consistent cut. Each node applies a stop directive with the highest sequence of the term, and stores its report with its recordings.
The client merges the reports with package `snapshot`. If the coordinator fails before Raft has the end, its successor's term reopens the gates, and it cuts again.
`TestCutOfABusyBuildIsConsistent` fails a ring while 100 tokens circulate, and finds each exactly once, in a message or in a replayed local.

Parts of up to 32 KiB travel inside the coordinator's one artifact, and larger ones are artifacts of their own. So the usual cut is one download, and the coordinator holds at most 32 KiB for each node.
The size limit was first checked after compression. It now precedes the encoding, because a build may have failed for its memory.

On 8 nodes, five runs each, a failing build of 4,000 threads took 524–624 ms without the cut and 465–519 ms with it: less than the host's noise. With 300 running commands, whose stacks are
unwound, it took 2,184–2,238 against 2,276–2,531 ms.

## The cost of ended threads

A sender has usually ended, and its history used to go with it. It now moves to an archive in the shard's state, which spills as results do and survives a recovery. A ring of the newest ones in memory
would write nothing to disk, but the thread that caused a failure is often an early one.

Two clusters of four nodes ran each program alternately, one with a binary that neither archives nor counts statements. The ratio is the median of 21 pairs, on a shared 32-core host.

| Program | Processor time of all members: median (range), with / without | Ratio | Ratio of elapsed time |
|---|---|---|---|
| 300 commands that only write a line | 1,110 (961–1,274) / 1,080 (943–1,231) ms | 1.02 | 1.00 |
| An arithmetic loop | 736 (551–973) / 766 (580–926) ms | 1.03 | 0.97 |
| 200,000 messages between 200 threads | 5,074 (4,311–5,864) / 4,893 (4,255–5,422) ms | 1.04 | 1.04 |
| 40,000 threads that return at once | 5,103 (4,585–5,756) / 4,902 (4,298–5,428) ms | 1.07 | 1.04 |

The goal was 3%. Builds of commands meet it, and the two programs that do nothing else than spawn or send miss it.

The archive first had a record of its own and copied the recording. The last program's ratios were then 1.12 and 1.14 in two sets of runs, though on a busier host. A profile put 3.3% of all samples in the
archiving itself, and showed more garbage collection. Putting the recording into the record of the thread's end removed both the record and the copy.

## The file

ZIP gives checksums, random access and tools. Every entry is verified at the opening, so damage never appears in the middle of a session. A test flips each byte of a file and truncates it at each
length: the result is an error or the same content.

Sources of native frames go into a dump only from the submitted workspace. For a Ninja build the debugger also shows local files that debug information names, and a command could name any.

## Details beyond the manual

**Timeouts of a cut.** The cut waits for threads that are being recovered on another node. The threads of a node that is silent at that moment, or takes longer than 6 s, are listed as in a [partial stop](../docs/debugging.md#partial-stops).
Native stacks that take longer than 3 s are left out.
