# The last check of the promises

Do the promises of the requirements and the manual hold under the group failures of [Guarantees](../docs/guarantees.md), while debuggers stop and step?
A tester who wrote none of the product recorded what DAP and CLI clients got, and checked the record afterwards. No promise was broken.
The recorder and the checker are Python scripts outside the repository, and share no code with `test/promises` or `test/faults`.

## Setup

One machine, eight cores, loopback. The pool has three zones, each with a controller, a router and three nodes; four nodes are spot nodes. Other work kept the host's load average at 100 to 200, so the runs say nothing about latency.

| Workload | Debugger |
|---|---|
| One long Starlark build. Eight peers send numbered messages, over 60% to one receiver and a few of 30 kB. Tasks run commands, sync their outputs and save checkpoints; spawners use `continue_as` and `cancel_thread`. | A conditional breakpoint, a logpoint, a logpoint with a hit count, pauses, steps and `restart` |
| Ninja builds of C that then run the linked program 12 times, twice on the client | A conditional native breakpoint, a native logpoint, pauses and native steps |
| Low-priority Starlark and Ninja builds, through the CLI | None |

Each command counts in its own `argv`, so `/proc/PID/cmdline` shows from outside whether it runs. Each native process has a token, which tells the hits of a repeated command from a repeated hit.

## Faults

Faults alternate between stops that are held open and builds that run or step. They prefer the nodes of threads that have hit or are stepping. The next one comes once the pool reports its repair.

- Kill two nodes, the coordinator's whole zone, or all spot nodes. About half of the killed nodes, and all spot nodes, return with empty disks.
- Freeze two nodes, or the coordinator's zone, for 6 s.
- Send `SIGTERM` to four nodes, one every 2 s. Drain two nodes, and then erase them.
- Kill the coordinator. Kill it, or a second node, 5 to 100 ms into a handover.
- Suspend both adapters for 5 s, of which one is the Ninja client, and kill a node meanwhile.

## Promises and counts

The earlier runs were on e7c09ac4, 9cc8c676 and 26a8ae73; hit counts and restarts were added after the first three. The run on 7620746b was shortened to 105 s of faults, and lacks the freezes and the failover during a handover, which the run on 26a8ae73 had.

| Checked | 8 earlier runs | Run on 7620746b |
|---|---|---|
| Faults | 94 | 8 |
| Stops | 1,858 | 150 |
| Steps requested between a fault and its repair, or just before one | 811 | 60 |
| Partial revisions | 301 | 31 |
| **Right outputs:** results of tasks and edges | 1,037 | 72 |
| Debugged Ninja builds whose objects and programs equal Ninja's | 16 | 1 |
| Restarts of a thread | 63 | 13 |
| **Nothing synced is lost:** downloads, during outages and after the build with two nodes dead | 1,111 | 106 |
| **Frozen while stopped:** repeated readings of a process's counter | 6,980 | 518 |
| Repeated readings of a thread's variables | 7,755 | 579 |
| **No false stop:** inspections in which a dead or frozen node must have no stopped thread | 738 | 59 |
| Inspections during `SIGTERM` without a `lost` thread | 443 | 48 |
| **Looking twice shows the same:** pairs of snapshots, from DAP and the CLI | 5,922 | 472 |
| **Consistent cut:** pairs of threads, with sent = received + pending | 69,111 | 5,874 |
| Threads whose printed lines match the log | 12,549 | 1,039 |
| **The log does not change during a stop:** repeated readings | 1,044 | 78 |
| **No lost hit:** Starlark | 592 | 51 |
| Native | 192 | 12 |
| **No repeated hit** | 845 | 69 |
| Messages of logpoints, once and in order | 4,371 | 337 |
| Passes under a hit count | 6,439 | 1,105 |
| **Messages once and in order** | 67,005 | 5,897 |
| Threads whose log lines appear once and in order | 941 | 72 |
| **Other builds are unaffected:** right low-priority builds | 355 | 27 |
| Processes of other builds seen to advance during a stop | 2,588 | 129 |

After a run without violations, the checker corrupts the record in 14 ways, such as a changed digest, a repeated log line, a moving counter and a dead node under a stopped thread. It detected all 14 in each such run.

## Finds

None in the product. Two runs failed through the scripts. In that on 26a8ae73, two downloads of one digest shared a path, and the recorder deleted the file before its second read; no check of a promise failed.
Another run reported a lost native hit, and the checker was wrong:

A local edge hit while the node of its thread was frozen. The partial stop listed the thread as hit and `unreachable`, without a stack, and the session continued at once. The checker had counted only the hits of stopped threads.
Two targeted runs killed that node and waited instead: after the recovery, `refresh` showed the process at the breakpoint, and a step worked.
The checker now counts such a hit as announced but unread. For a user, the process on their own machine has no stack until that recovery, and the stop selects `main`.

Four more targeted cases ran once each, and behaved as documented:

| Case | Result |
|---|---|
| A step after the node of a frozen command has left | The command starts again and hits again, which cancels the step. |
| The node dies during a native step over `sleep`, for a remote and for a local edge | A partial stop says that the step was cancelled, and the build succeeds. |
| The node of a local edge's thread leaves during such a step | The step ends on the next line. |

## Two runs on the final binary

Both ran on 19e78280 with the full list of faults. A second tester, who wrote neither the product nor the original checker, judged them. Neither broke a promise.

| Checked | Seed 1 | Seed 2 |
|---|---|---|
| Faults | 14 | 13 |
| Stops | 306 | 214 |
| Steps during faults | 118 | 87 |
| Inspections with a dead or frozen node | 142 | 89 |
| Pairs of threads in a cut | 10,863 | 7,264 |
| Messages once and in order | 11,371 | 8,692 |
| Downloads of synced artifacts | 204 | 166 |
| Violations, original checker | **2** | 0 |
| Violations, corrected checker | 0 | 0 |
| Corruptions detected, corrected checker | 14 of 14 | 14 of 14 |

Both violations were of `dead_node_not_shown_stopped`, and the checker was wrong:

| Time in s | Event |
|---|---|
| 21.02 | Epoch 21 is complete, so node n9 has confirmed it. |
| 21.47 to 21.59 | The spot nodes are killed, n9 among them. |
| 23.06, 23.25 | Two native steps on n1 end in epochs 22 and 23, which show the two threads of n9 as `stopped`. |
| 23.35 | Revision 2 of epoch 23 shows them as `unreachable`, under 1.9 s after the kill. |

The checker took every step for a resume of the whole build. But a step that does not wait runs only its thread: `StepThread` directs only that thread's node, and the next epoch reuses the reports of the others.
These two steps ran lines without a system call, and the `timing` of each stop fits a single report, from n1. So n9 was never resumed, and the [2 s for a node that dies after it has confirmed](../docs/guarantees.md#no-thread-is-falsely-shown-as-stopped) applied.
Those 2 s can thus span several epochs, and they remain the documented exception to the requirement that an unreachable thread is never shown as stopped.

The corrected rule accepts such a thread only if the node died at most 2 s before the inspection, and every request to run since then was a native step:

- of a thread on another node,
- over one of four lines that make no system call, according to the workload's source,
- from a stop that showed the dead node's thread as `stopped`.

It accepts these two inspections and no other in either record. A Starlark step still counts as a resume, so it could cause the same false alarm.
Six changes of the first record each made the rule fail again: a continue in place of either step, a step on the dead node, a step from an unknown line, a death over 2 s earlier, and a thread that was `unconfirmed` before the step.
While no request to run follows the death, the checker allows the requirements' 5 s, as before, rather than the manual's 2 s.

## Not checked

- The 300 ms of a stop, storms of hundreds of hits, 40 sessions, and anything else that needs scale or a quiet host.
- Partitions, packet loss, power loss, old or full disks, five controllers, and failures beyond the guarantees.
- The signal freezer, accounts other than root, and several debuggers on one build.
- `allstop test`, Make, Bazel, real projects, the action cache, crashes, `shell`, `gdb`, dumps and reverse execution.
- Quotas, the yielding of slots, retention, backup and restore, upgrades and authorization.
- The line on which a step ends, except in the targeted cases. Threads are left out of the check of the cut once they have been restarted.
- Synced artifacts were downloaded in samples; a thread of the build read all of them at its end. The 5 s for a dead node are not checked while the client is suspended.
