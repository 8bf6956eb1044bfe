# One way to reach a node

## Problem

`artifact` had its own routes, pings and six sets of suspected, busy and wrongly dead nodes. The action cache, regeneration and native inspection borrowed its call layer,
and reads had a second loop over routes. `membership`, `mesh` and `consensus` each had a redial loop.

## Design

`transport.Peers` takes a node's name. It keeps one path for each node, and a slow or failed call starts one shared probe, which pings that path and then the others.
The first to answer is the new path, and waiting calls are repeated on it. Only membership's verdict makes a node dead: `ErrNodeDead` needs that verdict, and a probe that began after it and found no path.
A loss is therefore as sound in a partition as before, and a download learns of it 4.5 to 5.0 s after the holder goes silent (`TestTransfersOutliveControllerAndReportDeadHolderInTime`, three runs).

| Option | Verdict |
|---|---|
| Choose the path only when dialling, and close a connection whose ping is late | Rejected by reasoning. An overloaded node would get more handshakes, which is the [collapse](overload.md) again. |
| Reads over gRPC too, for one connection to each node | Rejected: [small fetches took five times as long](artifact-store.md) that way. |
| Tunnels for the links of `mesh` | Not needed: their frames already fall back to the routers. |
| One selector for each incarnation (1060e51) | Replaced. Its probes had to restart whenever the verdict changed. A selector that ends with the verdict is 100 lines shorter. |

A node now tries the tunnels to any dead node, once a minute, and not only to a dead producer. That removed the notion of a disputed verdict.

## What the simulation found

The partition tests, `test/network` and the default schedules all passed with a wrong guess: that a path which answers a ping works. With `--lasting "block dials"`, reads waited for the whole failure, in three ways.

| Cause | Change |
|---|---|
| The ping used the open gRPC connection, while new streams could not be dialled. | After two failed streams the probe avoids their path. The return to the direct path needs a new connection too. |
| For a dead node all paths are pinged at once, and the avoided one won. | It is not pinged. |
| The direct path and a tunnel through a controller that was also blocked answered in turn. | Avoided paths accumulate until none remains. The old code had a test for this very case, which I had deleted with its function. |

`--lasting "cut from random members"` also reports, for 2 of 32 seeds, a controller that is not ready long after the cut. Both had packet loss on the leader during a cut in one direction. The simulated network
applies the loss rate of the moment of a write to its retransmissions minutes later, and needs no acknowledgements, so the leader's stream stays open and silent. I traced one of the two, and did not change the simulator.

## Size

The aim of less code was missed: without tests and generated files, these commits add 94 lines. `artifact` lost its 381 lines of routes and reachability and the loop over routes in its reads, but the layer
has 426, and the check of reachability moved to `membership`. Three short redial loops saved little, and the doubling timeout and the rotation of paths cost what the deleted sets did.
Reads over gRPC would delete about 350 lines. I kept the streams, because a fetch of 300 MB only just meets its target with them.
