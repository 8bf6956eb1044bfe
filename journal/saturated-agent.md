# A stop inside an agent whose core is saturated

## Problem

On 480 one-core machines, nearly all partial stops came from a few nodes without idle time. [Where the time goes](where-the-time-goes.md) had suspected the agent's one reader, the lending of slots, starting and exiting commands, and Go's scheduler.

An execution trace of the worst node showed five to six threads runnable on average, and all eight Go processors taken for 22% of the time. The agent had about 35% of the core. Work on the path of a stop therefore took about 16 times its CPU time.
The writers of packets held 1.7 of those processors, probably because each write wakes the tunnel, which preempts them.

## Method

Temporary code logged the time from the kernel's timestamp of a directive in the socket to the end of the report's write. 24 nodes were each pinned to one core of a 32-core virtual machine, under `bench pool --builds 20 --stop-interval 500ms`, with the signal freezer and the 0.7 ms slice of a one-core kernel.
A process of higher priority on each core stood for the tunnel and the host. The variants ran **at the same time** on different nodes, and rotated through six runs of 17 to 25 s. Times are in milliseconds. A hit includes coalescing and its commit.

## At the pool's load

The other process asked for a third of the core. Each row has 24,460 reports, which do not resolve p99.99.

| Variant | p99 / p99.9 | Reports above 25 | Until the directive is read, p99.9 | Kept |
|---|---|---|---|---|
| Before | 21.5 / 54 | 162 | 14.4 | |
| A goroutine for each build's frames, and slots lent after the freeze | 18.6 / 46 | 122 | 9.9 | **Yes** |
| That, with `GOGC=800` | 18.8 / 42 | 111 | 7.5 | No |
| That, with a slice of 100 µs | 24.1 / 54 | 225 | 11.0 | No |
| That, with three Go processors | 20.4 / 50 | 157 | 11.0 | No |

In one of the six runs, the second row had more reports above 25 than the first (27 and 10). I had expected the collector to be the tail, since a cycle took 50 to 100 ms and one pause 42. It is a small part.

The goroutine for each build is mainly the fix of [a bug](bugs/large-report-delays-stop-of-other-build.md). The lending was timed by itself on three saturated nodes of a shared, busy host, with compile traffic at `--load 8`, in three alternating runs: a freeze took 15.5 / 151 at p50 / p99 before, and 11.3 / 130 after.

## On a saturated core

The other process asked for about 70% of the core, and the load was 1.5. Each row has 1,060 to 1,400 freezes of a command, 5,080 pauses and 10,160 hits.

| Variant | Freeze, p50 / p99 | Pause, p99 | Hit, p99 | Hits above 100 | Kept |
|---|---|---|---|---|---|
| The second row above | 22.9 / 153 | 81 | 125 | 206 | |
| The freezing goroutine and the tracer's thread at nice −20 | 12.8 / 79 | 47 | 114 | 144 | **Yes** |
| That, and other builds' threads, transfers and new commands wait until the report has left | 13.5 / 74 | 59 | 114 | 146 | No |
| That boost, also for the handler of a directive to stop | 12.6 / 82 | 52 | 116 | 164 | No |
| That boost, with 20 Go processors | 14.2 / 104 | 78 | 141 | 368 | No |
| That boost, with three | 16.3 / 149 | 69 | 120 | 195 | No |

The nodes carry uneven loads, so in three of the six runs the second row had more hits above 100 than the first. A goroutine keeps the benefit of its thread's priority only while it waits in system calls, so the freezer polls the tracer, and signals it without another goroutine.

A trace then showed the call that ends the boost taking 7 to 21 ms: the kernel deschedules the thread for the time that it has gained. The next six runs compared the order, while the machine's own host stole up to 37% of its time:

| Variant | Pause, p90 / p99 | Hit, p90 / p99 | Kept |
|---|---|---|---|
| The boost ends before the confirmation | 41 / 202 | 94 / 289 | |
| It ends after it, and the tracer is signalled outside its mutex | 32 / 187 | 79 / 253 | **Yes** |
| That, with a boost for the handlers of all directives | 45 / 227 | 95 / 270 | No |
| That order, and a permit is taken back after 100 ms instead of 10 | 30 / 171 | 75 / 224 | No: a small gain, against the cost in [runaway-threads](runaway-threads.md) |

The variants that are not kept were a few lines of temporary code each.

## Not built

**Confirming an exited command before its cleanup, or a starting one before its `exec`.** Of about 2,300 freezes whose cause I logged, none waited for a cleanup, and about 15 for a start. Those took 7 to 12 ms at the pool's load, but up to 560 on a saturated core before the boost, which now covers the start too.

## What stands in the way

On a saturated core, the holder of a build's lock or the handler of a directive is descheduled for 20 to 45 ms at a time. Go then takes it for a long-running goroutine, and moves it to the global queue, which costs another 10 to 20.
Go cannot give a goroutine a priority across a wait, and a hit needs several waits on two nodes. Only less work on such a node removes that.
