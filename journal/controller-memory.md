# The controller's memory, and collection between stops

Figures are from 8 cores of a shared 32-core machine, with 4,000 threads and 1,000 messages a second.

## Problem

One typical build grew the three controllers by 98 MB, against a target of 50. Each had a heap floor of 32 MB, meant to keep the garbage
collector out of stops, and never measured. A heap profile showed that a stop allocates about 4 MB, a third of it link counters. The two controllers
that do not coordinate the build grew by about 20 MB each, only because the floor let garbage accumulate.

## Options

`bench storms --nodes 150 --storms 100`, three alternating runs of about 200 stops, with the controllers on other cores than the nodes. A temporary probe recorded whether a cycle ended during each stop.

| | Growth of all controllers, MB | Stops with a cycle | Cycles | Open to publication, p50 in ms, without / with a cycle |
|---|---|---|---|---|
| Floor of 32 MB | 107; 113; 106 | 11; 7; 12 | 20; 21; 21 | 35 / 38; 37 / 37; 34 / 33 |
| No floor | 44; 42; 44 | 38; 39; 44 | 96; 92; 95 | 32 / 33; 33 / 34; 33 / 37 |
| No floor, and a cycle after a stop if the next could start one | 43; 44; 43 | 0; 0; 0 | 104; 106; 102 | 35; 36; 33 |

The last is in use. The floor left a cycle in one stop of twenty, so it could not have protected the 99th percentile. A cycle
cost a stop at most 3.4 ms at the median here, and the nodes' noise hid any difference at p99. An early cycle replaces one that was nearly due, so it adds few.
With many builds on a controller it can still meet another build's stop.

**What failed.** The first rule collected when half of the headroom was used. On 300 nodes, 37 of 120 stops then had a cycle, against 29 without any rule.
The nodes shared the controllers' cores in that run, so it may not be the rule's fault, but half also bears no relation to what a stop allocates. The present rule estimates that from the numbers of threads and nodes.

## Result

`bench memory --rate 1000 --compilers 0`, with 300 nodes on the 8 cores: 89, 87 and 89 MB before; 42 and **99** MB after. The cause of the 99 is unknown; 300 nodes overload these cores.
Four more runs of the same build under `bench storms` grew by 40, 41, 41 and 49 MB, of which the coordinator's controller had 29. The last had 36 changes of node health.
An idle controller of 300 nodes went from 42 to 26 MB.

The adapter's and the node's floors have still not been measured.
