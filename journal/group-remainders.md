# What was left of failures in groups

## Zones of controllers and routers

**Rule.** Once the nodes in service are in three zones, a change of the controllers is refused if it creates or enlarges a majority of three or more voters in one zone. A failed controller can always be removed.

[The first design](group-failures.md#decisions) refused nothing, because a replacement passes through a state with two of four voters in one zone. That is no majority, so this rule admits it, and refuses only the removal of the wrong one.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| A pool that starts or restarts with a bad placement | It runs, `nodes` names the zone, and every change that reduces that majority is accepted. | Refusing the start: it causes the outage that the rule is to prevent, and a new pool has no nodes whose zones it could count. |
| Repair of controllers | By the operator, since it takes another machine | Demoting voters: with three it cannot help, and with five it gives up the loss of two. |
| Routers | Nothing to refuse. A build has no routers of its own: each node has a link to every router and controller, and uses the first that answers. The routers that a build can use therefore span the zones of the controllers. | Ignoring dedicated routers that share one zone: the controllers would always carry the traffic that they otherwise get only after the loss of that zone. |
| Stored copies | [Repaired](group-failures.md#decisions), now shown on the data directories of 814fc310 | |

## Waits

| Problem | Chosen | Rejected, on paper |
|---|---|---|
| A new coordinator began the 30 s for a lost log again. | They count from the last death among the log's nodes, which every controller has observed. Only a controller that has itself restarted or lost its quorum counts anew. | A time in Raft: it would depend on two wall clocks. |
| Variables timed out after 15 s of a replay. | The replay's own goroutine reports progress once a second, and the timeout counts from there. A thread that had computed for 35 s answered after 32 s. | A longer timeout: a replay takes as long as its thread has run. |
| A stopped Ninja build that had lost all nodes could not be opened, since its client uploaded the table of targets again only after the resume. | The client repeats the upload when it sees a node gone during a stop, within 14 s, and a debugger waits for that. | The table in Raft: it has an entry for each edge. |

## Two cases that cannot be decided

**core-15.** A node hears no controller for 30 s, and a thread reads `get_time_ms`. In one run the controllers are down, the build goes on, and the reading must be 30 s later. In the other the build has been stopped, and its clock has not moved.
The node sees the same, so the thread gets the same reading, which in the second run leads by 30 s. Afterwards its readings cannot both never decrease and be the build clock.
Standing still is the least deviation: every other nondecreasing sequence is further from the build clock at each moment. Blocking `get_time_ms` without a controller would halt every such build in an outage.

**groups-1.** Three promises together exclude a stop that completes by itself after a sleep. A silent client may be dead, and its commands killed, so its threads must become `unreachable`: a sleep and a crash look alike until the wake.
A revision never changes. And a new one needs a failure, a handover or a `refresh`, which programs rely on when they inspect twice. The console says when a refresh will help.

## Rows

| Row | End | Test |
|---|---|---|
| Zones of controllers | Fixed for changes of members | `TestControllersCannotGatherInOneOfThreeZones`, `TestNoChangeOfControllersGivesAZoneALargerMajority` |
| Loss of all dedicated routers | No change | `TestDedicatedRoutersCarryMessagesAndMayFail` |
| Repair of a release's copies | No change | `TestReleasedArtifactsLeaveTheirOnlyFailureDomain` |
| Failover during the wait | Fixed | `TestNewCoordinatorContinuesTheWaitForALostLog` |
| Variables during a replay | Fixed | `TestQueryWaitsWhileAReplayAdvances` |
| `refresh` after the loss of all nodes | Fixed | `TestStopCanBeOpenedAfterAllNodesAreLost` |
| core-15 | Impossible | `TestTimeNeverDecreasesForAThreadThatRanThroughAStop` |
| groups-1 | Impossible under the rule for revisions | `TestRefreshCompletesAStopOnceItsClientHasWoken` |
