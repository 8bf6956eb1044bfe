# Failure detection

## Problem

A silent node must be listed within 5 s, and CPU saturation or a stalled controller must blame nobody.
A wrong verdict is safe, but it moves shards and marks threads as lost in an open stop.

## Choice

Every node sends a heartbeat to every controller each 400 ms (250 ms at first; see wakeups.md), on the control link, and the controller answers it. It is unreachable
after 2 s of silence and dead after 4 s. Each controller keeps its own verdicts, so a new coordinator has
them at once, and Raft carries no liveness. Gossip and phi accrual were not built: the first is too slow
at 600 nodes with its usual settings, and the second has no fixed bound.

Silence is a counter, not the age of a timestamp. Each tick adds the elapsed time, but at most two tick
intervals, and adds nothing while the link's reader is inside a handler. A link that is silent for 2 s is
closed by the end that notices, which covers one-way failures, and dialled again within 500 ms.

## Measurements

Separate processes on one shared 32-core virtual machine, three controllers, load average 35 to 230.

False verdicts after a controller was paused for 6 s, with 8 healthy nodes, in three runs:

| Clock | Nodes blamed |
|---|---|
| Elapsed time | 8, 8, 8 |
| Elapsed time, at most two intervals a tick | 0, 0, 0 |

A node paused with `SIGSTOP`, 8 times, as seen by each of three controllers. The times are below the
timeouts because silence starts at the last heartbeat.

| Verdict | Seconds |
|---|---|
| Unreachable, after the pause | 1.66 to 1.97 |
| Dead, after the pause | 3.66 to 3.97 |
| Alive, after `SIGCONT` | 0.01 to 0.04 |

Saturation: three controllers, 30 nodes, a running build and 64 busy loops of the same priority, all on 2
cores for 40 s. No verdict, no election and no coordinator failover. One run.

## The pool view

Nodes need health too, to choose replicas and relays. Merging the verdicts of all controllers was
rejected on paper: a controller that has just started calls every node alive, and one in a minority may
call every node dead. A node follows one controller for as long as that one has a quorum. When it changes
to another, it names the Raft index that it has, and receives nothing older.

A delta costs one frame for each node, so registrations alone would cost the square of the pool size.
The first change goes out at once; later ones wait 5 ms plus 0.25 ms for each node. Loads change with
every heartbeat, and are not sent to nodes at all. The gain of the delay was not measured separately.

A mistake found by reading the code that waits for a local cluster: after a controller's restart, "alive"
says nothing for 2 s. A node's status therefore has a load exactly while it has a session.

## An isolated controller

A controller that returned from a partition regained its quorum before the nodes had dialled it again, and listed them as dead.

| Option | Result |
|---|---|
| Count no silence without a quorum | Not built. The loss of a quorum takes 3 s to notice, and a node is unreachable after 2 s. |
| On regaining the quorum, reset the verdicts of the nodes that were not dead when it was lost | Built. It also protects the coordinators that start then. A node that really died in that time is dead 4 s later. |
| `allstop nodes` asks the other controllers for their sessions, if any node is not alive | Built. It also covers a controller that is cut off from the nodes alone, and nodes that take over 2 s to dial again. |

The last merges contact and not verdicts, so a controller that has just started vouches for no node. Coordinators still use
their own controller's verdicts, since they need their own link to a node.
