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

`eventloop` has a control queue and a bulk queue, both unbuffered. So one link's frames keep their order whatever their priority, and a busy loop slows the readers instead of growing a queue.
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

## Size

I had hoped for under 5,200 lines in `coordinator`, `debugserver` and `epoch`, from 6,030. They had 5,753 after this change, and about 280 more had moved to `eventloop` and to the thread table in `snapshot`.
So the total did not shrink. The locking was hard to reason about, but it was not long: most of the lines are placement, logs, sessions and failover.

## A defect that the simulation found

A node missed a stop, and its threads printed a line and ended. The coordinator saw a finished build and ended it, which released the held line, so the log changed during the stop.
A build with held lines now waits for the resume before it ends.
