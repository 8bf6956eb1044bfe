# What a pool or a stop cannot know

Seven bugs each had a part that was called impossible. A model that had written none of those arguments checked them, fixed what they did not cover, and kept the rest.
All options here were judged by reasoning and by the tests below, not by measurement.

| Row | End | Test |
|---|---|---|
| operator-11 | Fixed, except in one migration | `TestLocalClusterAdoptsNoForeignDirectory`, `TestLocalClusterWithoutPoolRecordsOpensWhole`, `TestLocalClusterWithDamagedPoolRecordsOpensWhole` |
| operator-21 | Fixed for a client that has seen the growth, otherwise impossible | `TestClientRefusesTheOldDiskOfAPoolThatItHasSeenGrow`, `TestFirstControllerWithAnOldDiskAcceptsNoBuildAlone` |
| operator-22 | Fixed after a first contact, otherwise impossible | `TestClientRefusesARevokedControllerAtItsOnlyAddress`, `TestControllersOfDifferentPoolsDoNotConfirmEachOther` |
| K1 | Impossible for the newest threads; older ones were [fixed later](bugs/K1.md#the-saved-list) | `TestSuccessorNamesANodeWhoseThreadsNobodyLists` |
| K14 | Impossible beyond 32 MiB | `TestMessageStaysPendingIfItsNodeFailsBeforeItIsFetched` |
| K15 | Impossible | `TestSyncCancelledBetweenCheckAndCommitStoresAnIntactCopy` |
| K31 | The limit of ten levels is gone; the rest is impossible | `TestDeliveryRoundsCoverEveryLevelWithinTheBudget`, `TestHitOfASilentNodeIsShownInTheNextStop` |

## Directories of a local cluster

`cluster up` adopted every directory without a pool id, for the sake of old releases and of damaged files. The id is now in the name of a file, which damage to contents cannot reach.
Adoption happens once, for a cluster in which no node has ever recorded a pool. Later, `cluster up` fails after 3 s and names `allstop node adopt`.

In that one migration, a directory that was exchanged before it looks like the cluster's own, as [operator-11](bugs/operator-11.md) shows. Refusing both would fail the upgrade of any cluster with more nodes than copies of traces.
Inode numbers and file times were rejected, because a copy of the cluster changes them. Comparing pins between nodes was rejected, because unsynced pins have one copy.

## A controller that answers alone

A revoked controller can answer only as a pool of one: a new one, or its own from before the growth. A client with one address now records the pool id and a log index when it first sees several controllers, and refuses a pool of one that does not continue them.
That costs such a client one round trip. Refusing any new pool id would break a pool that is bootstrapped anew with its credentials, and remembering addresses would break a reduction to one.

At a first contact, and for a node with an empty directory, the two runs of [the declared history](declared-pool-history.md) remain. A pool id in certificates does not separate them: the first credentials precede the pool, and an old disk has the same id.
Refusing reads until a node has joined is no safe side either. A node that was off during the growth confirms the old state, and `ps` must say why a pool without nodes waits.

## Stops

**K1.** Two runs differ in one spawn that only silent nodes know. A Raft commit before each spawn would separate them, but would put the controllers' disks on the path of every thread, and stop all spawns without a majority. The case needs several failures at once, and the stop is partial and names the node.

**K14.** Two runs differ in the value of a message that has not left its node when that node dies, just after its report. A pool can hold 16 MiB of messages for each node, so no stop can fetch all of them in 300 ms.
Waiting for them would only make the first revision partial too, with the same values missing. The safe side is a partial revision that lists each message, says that its value is unavailable, and has it after the recovery.

**K15.** A replica has checked that its request is not cancelled, and is then paused before its rename. In one run the writer still owns its shard, and the sync needs the copy. In the other the shard is sealed and the build stopped meanwhile.
No message can reach the replica between the two steps, and a recovery that waited for it would hang beside any silent node. The safe side is that no thread, log line or debugger gets the handle, which is what publishes an artifact.
A user who knows the digest can download the copy, as also that of a `write_artifact` which a stop has overtaken. Hiding those would need the writer's generation in each pin, and a question to the shard's owner in each download. That is possible, and was [built later](published-artifacts.md).

**K31.** Rounds that add hits ended after ten, although the budget was not used up. They now go on. Beyond the budget, a slow chain looks like a dead node.
A message to a thread in other code may or may not lead to a hit, and only running that thread can tell. Such rounds keep their 60 ms, since every busy build has such messages and would otherwise spend the whole budget on each storm.
`TestStormThatATreeWakesIsOneEpoch` had failed once in CI. In 300 runs on new clusters, at a load average of 230 to 270, 7 split, and each of those stops had used its whole budget; none split in 100 runs on one cluster.
The test was thus a timing target. It now accepts a split only from a stop that has used its budget, and then requires every hit exactly once in the later stops.

## Fault checks that had become looser

| Check | Repair |
|---|---|
| Each failover extended a pause's bound | The total of 15 s applies again. |
| The simulation did not require a complete log if the session might have missed a partial stop | It takes that fact from the debug server. After a partial announcement it requires the lines of all stopped threads, and once the stop is complete, all lines in the log or among the held ones. |

The stricter simulation found no violation in 100 seeds of 20 schedules, which made 70 checks of held lines. The other changes to the fault suite, the simulation and the recovery tests were read, and none is looser:
the deleted recovery tests are those of the withdrawn late rewind, and of lines that a retry prints from another checkpoint or caller.
