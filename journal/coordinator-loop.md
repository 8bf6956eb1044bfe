# One event loop for a coordinator

## Problem

The release had four ordered mutexes in `coordinator` and `debugserver`, which called each other, and the state machine polled their state. A first step replaced them
with one shared mutex. That left an interface of nine callbacks, effects that each caller had to remember to flush, and two implementations of waiting for a condition.
A mutex also has no priorities, so a report queued behind the log lines of up to 300 other nodes.

## Options

| Option | Verdict |
|---|---|
| A mutex with two queues, whose unlock executes the effects | No switch of goroutines, but unlocking would do hidden work. |
| A pure state machine, with each client's request as a pair of events | Requests such as attach wait two or three times, and each wait would become a stored state. |
| One goroutine, with requests that wait for conditions in it | **Chosen**, and the only one built. |

`eventloop` has a control queue and a bulk queue. The sender of a bulk event waits for the loop, so one link's frames keep their order whatever their priority, and a busy loop slows the readers instead of growing a queue.
Effects are executed in one function, after every event. Priority applies only between events: a report can still wait for one placement round or one large frame.
Decoding and flattening a report stay in the link's goroutine.

Directives used to differ in their sequence and in the node's consumed hits. A sequence only has to rise for each node, and a running node already has its consumed hits from the directive that
let it run. So the directive to stop is now one message, encoded once. The model was changed to match, and passes.

## Measurements

`bench storms --nodes 150 --max-nodes 150 --threads 1000 --rate 3000 --compilers 8 --snapshot-interval 15`, confined to 8 cores of a host with load averages of 150 to 250.
Hit to `stopped`, p50 in ms. Three rounds of 100 storms ran from the top row down, and three of 80 from the bottom up.

| Version | Downwards | Upwards |
|---|---|---|
| One mutex | 21.3, 23.0, 26.4 | 30.9, 36.4, 34.6 |
| The loop and the shared directive, and the node split into packages | 21.8, 26.8, 26.0 | 30.3, 37.8, 32.4 |
| That, and the new [coalescing](coalescing.md) rule | | 31.6, 34.6, 31.0 |
| 41e413d, which also has unrelated work on nodes | 25.2, 29.2, 30.5 | 35.5, 33.6, 36.7 |

The host's load moved the figures more than the loop or the rule did, so this shows neither a gain nor a loss for them. The last row is above the first in five of six rounds, for a cause that I did not find.
Encoding once gained nothing visible: queueing the directives took 1.7, 3.2 and 2.0 ms before, and 1.5, 1.6 and 2.2 after. Each link still needs its own goroutine, encryption and system call.
This workload has few log lines, so the gain from the priorities is unmeasured; a unit test shows only the order.

## The channel that cost 3 ms

The first queues were unbuffered channels. On an idle 32-core host, a stop of 4,000 blocked threads on 300 nodes then took 9.7 to 10.3 ms at p50, against 7.1 to 7.6 at 575ed13.
With 40 nodes there was no difference, and the loaded host above had hidden it.

I first blamed the coalescing window, but 575ed13 has the same one. A profile then blamed the nodes, which use half as much CPU time again for each cycle of stop and resume. That was true, and not the cause.
The phases of the stop gave the hint: the median report was handled at 8.0 ms and the last at 8.9, where 575ed13 had 4.4 and 5.7. Timestamps taken earlier on the path showed the rest:

| Milliseconds from the opening of the epoch, p50 | The report that the loop handled in the middle | The one that it handled last |
|---|---|---|
| Its node received the directive | 3.1 | 2.2 |
| It was decoded at the coordinator | 4.6 | 3.1 |
| The loop handled it | 8.0 | 8.9 |

The last report to be handled had been among the first to arrive, which a first-in, first-out queue cannot do. I infer that its goroutine, and the loop too, slept on the runtime's lock of the
channel, which is not fair, while hundreds of senders took it. I did not trace the lock itself.

Now a sender appends to a slice and goes on, and the loop takes all control events at once (00085ad). Three alternating runs of `bench spawns --stops 100`, on a host whose other tenants were busy:

| | Channels | Batches |
|---|---|---|
| Stop p50, ms | 12.9, 13.4, 16.1 | 7.7, 6.8, 10.0 |
| The same after 60,000 threads have ended | 11.9, 11.0, 10.8 | 7.2, 6.3, 7.5 |
| Spawns and joins a second | 15,700, 20,400, 15,400 | 32,400, 32,900, 33,700 |

In the last pair of those runs the host withheld about a sixth of the processors' time, and `bench storms` split most storms with either version: 163 and 141 of about 200 epochs had part of one.
The 50 ms of coalescing do not survive a machine that stalls for longer.

## Size

I had hoped for under 5,200 lines in `coordinator`, `debugserver` and `epoch`, from 6,030. They had 5,753 after this change, and about 280 more had moved to `eventloop` and to the thread table in `snapshot`.
So the total did not shrink. The locking was hard to reason about, but it was not long: most of the lines are placement, logs, sessions and failover.

A later pass removed duplicate state from these packages and from `transport`, and moved code of the cache and of views out of the node (5472616, b311156, a87154b, 50d01b5).
`node`, `coordinator`, `debugserver`, `epoch` and `transport` then had 11,778 lines without tests, against 12,402 at 575ed13. That flatters the result: the packages under `node`, which did not exist before,
had another 3,323. About 1,200 of those are new features in packages of their own, and the rest is the gate, the scheduler, the clock and the executor. Dumps, reverse execution and isolation added more than the simplification removed.

## A defect that the simulation found

A node missed a stop, and its threads printed a line and ended. The coordinator saw a finished build and ended it, which released the held line, so the log changed during the stop.
A build with held lines now waits for the resume before it ends.

## Readers no longer wait for the loop

A bulk link carries the frames of all builds, so a reader that waited for one busy loop also held the log lines of the others, and their reports wait for those lines. The deadline of a stop could also overtake lines in the bulk queue.

The bulk queue now holds 1,024 events, like the control queue. A control event takes the queued events of its node along, which keeps each node's order. While an epoch collects reports, log lines are control events.
Tests show both orders. No gain was measured: the builds of `bench pool` print almost nothing, and [their reports never waited for lines](report-timing.md).

Publishing a complete stop without its lines was rejected, because a complete stop promises them. Lines cannot travel in the report either, since one that is not committed may never enter the log.

Heartbeats took the registry's write lock, 1,200 times a second for 480 nodes, and a broadcast took its read lock once for each node. Both now take the read lock once. A broadcast took 1.1 / 12.6 ms (p50 / p99) before that; the change was not timed by itself.
