# What was left of failures in groups

## Zones of controllers and routers

**Rule.** Once the nodes in service are in three zones, a change of the controllers is refused if it creates or enlarges a majority of three or more voters in one zone. A failed controller can always be removed.

[The first design](group-failures.md#decisions) refused nothing, because a replacement passes through a state with two of four voters in one zone. That is no majority, so this rule admits it, and refuses only the removal of the wrong one.
[A later rule](zone-enforcement.md) replaced the table's choices for a new pool and for routers.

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

**Review by an independent model.** core-15 holds. The two runs look alike to the node, and need different readings. The only safe side is a controller's answer to each reading, which breaks the promise that builds outlast an outage.
groups-1 does not hold. A sleep and a crash look alike only until the wake, and need different answers only after it, when the console already tells them apart. What prevents the fix is the rule for revisions, which is a choice. Its row was open again, until that rule turned out to be [part of the specified interface](bugs/groups-1.md).

## Measurements on a quiet host

Earlier runs missed 6 s in [3 of 21 recoveries](recovery-time.md#measurements), and had [2 to 13% of partial stops](handover.md#measurements) beside departures, at load averages of 150 to 590. The guess was a defect of the handover, or a wait after the verdict.
Neither was found, and no code of those paths was changed for these runs. Each row is six runs of 60 nodes as processes, on a virtual machine with 32 cores that ran two or four such pools on separate cores.

`go test ./test/recovery -run '^$' -bench GroupFailures -benchtime 1x`, on eight cores, with four routers. The group gets `SIGSTOP`. A zone includes two routers and the coordinator of the paused build.
Times are seconds from the fault, and include the polling by command line. A ring counts as running at the end of its second lap after the fault. All 120 ring builds and 30 Ninja builds succeeded, and the rings read all their synced artifacts.

| Group | Paused build complete | New stop complete | The later of two rings | At 814fc310 |
|---|---|---|---|---|
| Two nodes | 3.9 to 4.6 | 3.9 to 4.4 | 4.3 to 5.2 | Two of six failed a paused build |
| A zone of 4 | 4.3 to 5.0 | 4.1 to 4.3 | 4.5 to 5.9, and once 6.9 | 4 |
| A zone of 10 | 4.3 to 5.7 | 4.3 to 5.1 | 5.3 to 5.7 | 33 |
| A zone of 20 | 4.1 to 5.4 | 4.2 to 5.6 | 4.5 to 5.5 | 34 |
| 40 spot nodes | 4.1 to 4.4 | 4.0 to 4.2 | 4.5 to 5.5 | |

Stops were complete within 6 s in all 30 runs, and the rings in 29. During the run with 6.9 s, the machine's processors waited 77 s for their host, the most of any run.
In the logs of two runs on the shared host, 199 of 200 shards were recovered within 0.11 s of their verdict, and one after 0.8 s. Only a timeout below 4 s could gain a second, at the price of more live nodes that are declared dead. On that host, at a load average of 160, one zone of 20 took 7.7 s.

`-bench Departures`, with a new node for each that leaves:

| Fault | Cores, duration | Failed builds; Ninja builds | Partial stops | Stops with a `lost` thread | At 814fc310 |
|---|---|---|---|---|---|
| `SIGTERM` every 2 s | 16, 35 s | 0 of 92; 0 of 153 | 0 of 1,077 | 0 | 8 of 12 builds failed, and 61 of 61 stops were partial |
| `SIGTERM` for 10% every 5 s | 16, 35 s | 0 of 84; 0 of 136 | 0 of 1,061 | 0 | 26 of 30 builds failed |
| A drain every 2 s, during pauses of 8 s | 8, 25 s | 0 of 24; 0 of 73 | 2 of 72 | 0 | The drain waited for the resume |
| `SIGKILL` every 2 s | 8, 25 s | 0 of 29; 0 of 21 | 453 of 616 | 27 | 6 of 20 failed, and 68 of 69 stops were partial |

A departure took 0.4 to 0.9 s at the median, and at most 2.7 s. With a kill every 2 s and a verdict after 4 s, most stops must lack a node. The two partial stops beside drains were in runs whose processors waited 33 and 77 s for their host; their nodes were not recorded.
One more run of the second row, on eight shared cores at a load average of 130 to 220, had no partial stop in 132. The earlier ones therefore did not recur, and the host's load remains their likely, but unproved, cause.

Six later runs of d2ed3bd1, with three pools on the machine and departures for 20 s on 12 cores, add the last fault of the first measurements, a restart of 10% with `drain`:

| Fault | Failed builds; Ninja builds | Stops |
|---|---|---|
| 10% drained and replaced every 5 s | 0 of 47; 0 of 60 | 1 of 500 partial, none with a `lost` thread |
| `SIGTERM` every 2 s | 0 of 48; 0 of 68 | 0 of 490 partial |
| A zone of 20 | None | The paused build complete after 4.0 to 5.7 s, a new stop after 4.1 to 5.3 s, and the later ring after 4.6 to 5.9 s |

## Rows

| Row | End | Test |
|---|---|---|
| Zones of a new pool and of routers | [Enforced](zone-enforcement.md) | `TestNewPoolNeedsAMajorityOfControllersOutsideEachZone`, `TestSecondRouterOfAZoneWaitsForOneInAnotherZone` |
| Zones of controllers | Fixed for changes of members | `TestControllersCannotGatherInOneOfThreeZones`, `TestNoChangeOfControllersGivesAZoneALargerMajority` |
| Loss of all dedicated routers | No change | `TestDedicatedRoutersCarryMessagesAndMayFail` |
| Repair of a release's copies | No change | `TestReleasedArtifactsLeaveTheirOnlyFailureDomain` |
| Failover during the wait | Fixed | `TestNewCoordinatorContinuesTheWaitForALostLog` |
| Variables during a replay | Fixed | `TestQueryWaitsWhileAReplayAdvances` |
| `refresh` after the loss of all nodes | Fixed | `TestStopCanBeOpenedAfterAllNodesAreLost` |
| core-15 | Impossible, checked by an independent model | `TestTimeNeverDecreasesForAThreadThatRanThroughAStop` |
| groups-1 | No bug: the interface prescribes it | `TestRefreshCompletesAStopOnceItsClientHasWoken` |
