# A Ninja or test build after any loss of nodes

## Problem

A shard whose owner and too many backups had failed ended its build after 30 s, with "cannot be proved complete". That is right for a Starlark program, whose threads have state.
The threads of a Ninja or test build have none that matters: the client has the plan, the accepted results and the local commands, and each thread only asks it for the next step.

## Rule

Such a build does not wait for a shard that cannot be recovered. The coordinator retires all its shards in one write, and starts `main` again in a new one. The client gives each unfinished edge or test a new thread.
A stopped build does this after the resume. A local command goes on, and moves to its new thread.

## Options

These were compared on paper, and only the last was built.

| Option | Verdict |
|---|---|
| The client submits a second build | Debuggers, `wait`, `logs`, sharing and the audit log would all have to follow a change of id. |
| Abandon only the lost shards | It saves the commands on the surviving nodes. But threads move, so cancellations, joins and results pass through shards that may be gone; every survivor must drop its links by a logged record; and a new `main` has no handle of the surviving threads. After a failover nobody knows which threads were lost. |
| Start the lost shard empty under its old id | The same, and its lines, spans, hit counts and envelopes need a second sequence number. |
| **Retire all shards** | Chosen. New ids make every old envelope, log and lease harmless, and the client needs no list of the lost threads. |

The cost is one wave of remote commands, also those on healthy nodes. Accepted results that have arrived, and the cache, are kept. A test under `--label` that has used a node's network is not repeated, and fails as it does when its own node dies.
It only follows a failure beyond those that the logs tolerate.

## Details

- **The client learns of it from the new `main`.** Its calls are numbered from its shard's id times 2³², so they supersede those of the old one without a new frame or an acknowledgement.
- **Failures are the client's to keep.** The coordinator forgets the failed threads, because it cannot tell a collected failure from a real one once `main` is gone. The new `main` fails with their texts.
- **A retired shard takes part in stops as an empty shard of the client.** A member that has never opened a shard already reports it as empty, so the epoch protocol is unchanged.
  I first gave those shards to the owner of `main`. A handover of `main` during a stop would then have shown them as lost.
- **The table of targets is uploaded again,** since a later debugger reads it from the nodes. The new `main` waits for that: an upload in the background lost the race with the end of a short build. Segments of a long log and of the trace cannot be recomputed, and stay lost. At first `wait` then exited with 3 for a build that had succeeded; a watcher now reports the gap and goes on (`TestLostPartOfTheLogHidesNeitherTheResultNorTheOtherLines`).
- **Only commands count as the cause of crashes.** `main` and the threads of local commands run Allstop's own code, so the limit of five crashes in a row is checked before a command, not before the thread. The edge then runs on the client (`TestEdgeWhoseNodesKeepCrashingRunsOnTheClient`). For `main` only a unit test reaches the limit, because each wait resets its count.
- **A lost history counts too.** A long history of `main` is in synced artifacts. A node that cannot read or store one reports that as a loss, which restarts the threads. Only a unit test of the coordinator covers this.
- **The client asks for this in the build's options.** At first any build with a client agent was restarted, which the simulation showed to be wrong for programs that have state of their own.
- **Labels wait.** A node that leaves takes its labels out of the registry, which used to fail each new thread. The client has checked them at the start.
- **An edge hits its breakpoint again** if its lost thread had not yet called the client.

If no node returns, nothing can start `main`. A Ninja build then finishes on the client after 30 s, under the conditions of [absent-clients](absent-clients.md). Any other waits, and says why.

## Results

| Row | End | Test in `test/outages` |
|---|---|---|
| All nodes are replaced, twice, and the coordinator fails | Fixed | `TestLocalCommandRunsOnceThroughRepeatedLossesOfAllNodes` |
| All nodes are replaced at a breakpoint | Fixed | `TestDebuggerKeepsItsBuildWhenAllNodesAreLostDuringAStop` |
| Four to six of six nodes, four times, with their inputs and outputs | Equal to Ninja | `TestOutputsEqualThoseOfNinjaAfterLossesOfNodes` |
| The whole pool restarts; no node returns; no node has the labels | Fixed | `TestBuildsOutlastARestartOfTheWholePool`, `TestNinjaFinishesAloneIfNoNodeReturns`, `TestEdgeWaitsWhileNoRegisteredNodeHasItsLabels` |
| A failed edge is lost | Fixed | `TestFailureOfAnEdgeOutlastsTheLossOfItsThread` |

In one run of the third test, at a load average of 280, the client had its new `main` 3.9, 4.0, 3.7 and 3.8 s after the four kills. That is the time in which a node is declared dead.
