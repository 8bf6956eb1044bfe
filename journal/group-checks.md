# The checks of failures in groups

## Checks that had become weaker than at 814fc310

| Check | Was | Now | Result |
|---|---|---|---|
| `TestStormThatATreeWakesIsOneEpoch` | One of five builds had to be whole. A split needed only a cause, of which `clock` and `recovery` were not verified, and `time` needed 150 ms. | The test of 814fc310, unchanged: one build, and all 63 hits in one stop. CI runs it in its quiet pass. | 40 of 40 passed at a load average of 130 to 190. |
| The simulation's cut | A thread that was still replaying was left out, unless the user inspected it. | The stop's ground truth is kept, and the cut is checked just before the thread's first event outside its replay, also after the resume. Such an event during the stop is a violation. | No violation in 24 seeds. Of 2,744 such threads 2,575 were checked, against 1,062 by inspections; 163 ran on another node first. |
| The node of a ticker's command in the fault suite | From `get_node`, which a recovery replays. A repeated command had its earlier node, and its timestamps were ignored unless its result was printed. | The command asks the suite, which finds the node among the ancestors of its process. | No violation, as root and as `nobody` |
| A revision during a departure | `waits_for_slot` was not compared. | It must be set for a command that has moved, and otherwise stay the same. The simulation checks that too. | No violation |

`harness.RequireSplitCause` still takes `clock` and `recovery` on the product's word. Its three remaining callers use it beside their bounds on the number of splits, not in their place.

Inspecting every replaying thread before each resume was rejected on paper: no schedule would then resume a build during a replay.
The deferred check fires if a sent message is removed from the ground truth, in one of three seeds. It does not find the mutant `replay-passes-position` by itself, which changes only a stack; the checks of variables and of handovers do.

## A record by another checker

A load script and checker that were written outside this project, for 814fc310, record what two debuggers and `logs --follow` send and get back. They check the cut, pending messages, variables, the log and the result.
A model that had not written the recovery, the handover or the event log added group faults to it, and ran it. That model did write the [rules for zones](zone-enforcement.md), and the two changes of 16cdf842 and 398cd1c7.

The pool had three controllers, three routers and seven nodes in three zones, four of them spot nodes, each in its own network namespace. The debuggers paused, stepped, restarted threads and changed breakpoints throughout.
A group was killed, killed and wiped, suspended, or cut off, for 1 to 8 s. Most zones were the coordinator's.

| Code | Zone | Two nodes | All spot nodes | `SIGTERM` for one or two nodes | Stops | Checked cuts | Builds | Violations |
|---|---|---|---|---|---|---|---|---|
| With the change of 33645f89 | 10 | 3 | 8 | 6 | 519 | 355 | 5 | 0 |
| 28cc5db8 | 10 | 12 | 7 | 2 | 395 | 256 | 6 | 0 |

The project's own suite had no violation in 12 group faults, two clusters at a time, and none in 19 departures.
An earlier run of eight clusters with group faults, on eight shared cores at a load average of 190, had 39: late stops, late builds, and one download that timed out. Its controllers were silent for seconds before the first fault. It was not repeated under that load.

## A departure beside a lasting group fault

The simulation killed all spot nodes for 45 s, and sent `SIGTERM` to the only other node with a certain label. A shard that needed that label had no node to be recovered on, so it kept the leaving node as one of its two live backups.
The node exited at its timeout, and the build failed with the explicit error for a lost log. The first response was wrong: 28cc5db8 omitted that combination from the simulation, and 1157c107 added an exception to the guarantees. Both are reverted.
The leaving node now recovers such a shard, which copies its log to others. [groups-2](bugs/groups-2.md) has the fix, and the case that is still open.
