# The epoch protocol

One hit must stop 4,000 threads on 300 nodes and yield one consistent snapshot within 300 ms, while nodes and the
coordinator itself may fail. `internal/stop/epoch` holds both state machines, `internal/stop/snapshot` the merge, and
`internal/control/debugserver` the sessions, timers and saved state around them.

## The protocol

The first stop request opens an epoch, and the coordinator sends every node a directive to stop. A closed node accepts,
acknowledges and releases nothing, so its one report is its state at the cut: no markers and no draining. The coordinator
publishes when the reachable nodes have reported, or after 230 ms. Directives are absolute, and each has a new sequence, so
repeating one repairs any loss and makes all earlier answers recognizable.

The following choices were made by reasoning and checked by tests. The alternatives were not built or timed.

| Question | Choice | Rejected, and why |
|---|---|---|
| All hits of a stop are stale | Resume, and give the unpublished number to the next epoch | Publishing it leaves a build stopped for no visible reason |
| The requester has not reported at the deadline, and nobody else has a hit | Wait for its report or its failure verdict (2 s) | Resuming repeats the same stop for as long as the node is slow. Publishing shows a stop with no cause |
| Step | Direct only the thread's node, and reuse all other reports: 2 directives and 1 report | Stopping all nodes again costs 300 reports, and 230 ms for each step beside a silent node |
| Clock at resume | The highest reported clock that is not above the coordinator's own estimate | With the plain maximum, a node that stopped 2 s late advances everyone by 2 s, in this epoch or the next |
| When a shard counts as moved | When its owner changes | By generation, replacing a dead backup would show healthy threads as lost |
| A node falls silent during a stop | Keep its report for thread ids and accepted counters | Without the counters, accepted spawns of threads that have ended reappear as in flight |
| Epoch numbers | Blocks of 1,000, reserved with the first session or hold and renewed at half | Reserving at every start costs each build a Raft write, and a first stop after a failover is not epoch 1 |

## Failover

Raft is never on the path from a hit to `stopped`, so the saved state lags, and a successor completes it with a probe. A node that was
told to run after epoch n proves that a user resumed n. A node stopped in a later epoch, or stepping, makes the successor stop everyone
in its own term. A node that has not answered is never told to run until it does, or a user resumes.

| Call | Waits for Raft | Because otherwise a successor would |
|---|---|---|
| First attach, pause without a session | Yes | Find nobody who holds the stop, and resume |
| Set breakpoints, start, detach | Yes | Undo the call |
| Resume | Yes, after sending the directives; the next stop ends the wait | Keep the build stopped |
| Step | No | Publish a stop either way |

A published revision is saved 20 ms later as a SHA-256 of its threads, stacks and hits and of each confirmed node's incarnation and run count.
A successor that computes the same digest keeps the epoch and revision. A failover inside those 20 ms, or after a breakpoint that was hit has
been removed, gives a fresh epoch, which shows the unconsumed hits again.

A wrong guess: stacks were first numbered in the order of the reports' threads. A node lists threads from a map, so two reports of the
same state could differ in digest. The simulation's nodes use slices and could not show it; reading the node's code did. Stacks are now sorted.

## From the last report to `stopped`

`go test ./internal/stop/epoch -run '^$' -bench Stop`: counters on every link, 5 messages in flight from each shard, 20 stacks, 200 hits.
Medians in ms, lowest and highest of three alternating runs, on one 32-core AMD EPYC shared with other work (load average about 80).
Encoding is on the same path, so the sum counts.

| Version | 4,000 threads, 300 shards: merge | encode | 40,000 threads, 1,000 shards: merge | encode |
|---|---|---|---|---|
| 1. Read the decoded reports in order of thread id (commit 86c09c9) | 1.5 to 1.9 | 0.8 to 1.1 | 10.9 to 12.9 | 12.9 to 15.0 |
| 2. Flatten each report on arrival; store threads in order of shard | 1.0 to 1.1 | 1.0 to 1.2 | 6.3 to 6.7 | 21.4 to 24.0 |
| 3. Flatten on arrival; store each thread beside its info, in order of id | 1.3 to 1.5 | 0.3 | 10.1 to 10.4 | 2.7 to 3.1 |
| 3 with a scan of all links in place of the checksum | 1.7 to 1.9 | 0.3 | 19.2 to 21.5 | 2.8 to 3.1 |
| 3 with `slices.SortFunc` in place of the radix sort | 1.7 to 1.9 | 0.3 | 15.8 to 20.9 | 2.7 to 3.3 |

The profile of version 1 showed cache misses, not computation. Version 2 was the wrong fix: it has the fastest merge, but moves the
misses into the encoder and is slower overall at 40,000 threads. Version 3 is in use. With sorted stacks, in a later run, it took 1.4 to 1.6 ms
and 10.5 to 14.0 ms. The work on arrival is 7 µs and 15 µs for each report, mostly outside the lock.

**The cut check** is quadratic by definition: `accepted <= sent` on every link. In a consistent cut, `sent - accepted` equals the link's
envelopes in flight. A weighted sum of these equations splits into one term for each report, computed on arrival, so the check at the end is
one addition for each shard and each envelope in flight. If the sum is not 0, as in most partial stops, the exact scan decides.

Not tried: merging in parallel, and encoding a snapshot once for all sessions. Each session now encodes the shared snapshot in its own goroutine.

## Simulation

`TestSimulation` runs the real `Coordinator` and `Participant` on 2 to 4 shards for 16 simulated seconds, under delay, duplication, reset, partition,
crash, shard moves and failover, with a deposed coordinator that still serves its user. 3,000 schedules take 4 s. 20,000 schedules passed, with
90,354 partial stops, 45,388 completed steps, 13,660 epochs kept across a failover and 8,726 stops by a deposed coordinator. It does not model
spawns, slow threads or the coalescing window; scenario tests cover the first two, and the window belongs to the node.

It passed at its first run, so twelve defects were seeded to see whether it can fail:

| Defect | First failing seed |
|---|---|
| Never consume hits | 1 |
| Always keep the epoch after a failover | 1 |
| Consume hits that were not published | 2 |
| Publish an unreserved epoch | 2 |
| No directive on a new node session | 5 |
| Abandon an inherited stop that has no hit | 6 |
| Trust the saved state without the probe | 7 |
| Ignore the loss of the stepping node | 12 |
| Accept a report for an earlier directive | 44 |
| Resume a node that has not answered the probe | None of 3,000; a scenario test fails |
| Keep the report of a node that fell silent before publication | None; a scenario test was added |
| Accept a shard report from an earlier ownership | None; a scenario test was added |

## Review: stops that are complete or omit a thread

After four defects of this kind that the fault suite had missed, a model that had not written the code searched for more, by reading.
The test edits of the two latest fixes only supply the new `HasThreadList`; no assertion changed. The simulation cannot find these defects:
it has no spawns, and its thread table is omniscient. Each defect below has a unit test that failed first; none was reproduced on a running pool.

The common cause: `complete` was computed from the listed threads, so it was only as right as the thread table, which is soft state.

| Schedule | Verdict |
|---|---|
| A spawn is acknowledged, its event is lost with the sender's generation, session or coordinator, and the receiver has not stopped | Fixed. Link counters must prove a shard without a report empty. The thread can still be omitted, from an incomplete stop |
| An unconfirmed node spawns on, or moves a thread to, a stopped one | Fixed. The table listed the thread only with the receiver, whose report replaces the table. It is now also listed with its sender until it starts |
| A late node spawns on an unconfirmed one, and a refresh admits it | Fixed. The refresh kept the first revision's listing |
| A late node spawns on a shard added during the stop, and a refresh admits it | Fixed. No revision can add a shard, so the node stays unconfirmed in that epoch |
| After a failover, a directive overtakes the assignment of a shard 0 that has never opened | Fixed. Only the first term listed `main` |
| Any other shard that is confirmed before it opens | Safe. It has acknowledged nothing, so its threads are in their senders' outboxes |
| Events that wait for a commit | Safe. A spawn or move waits for the same commit, so it is still in the outbox |
| A step reuses the other nodes' reports | Safe. Their gates stay closed, a stepping gate releases nothing, and a shard that has arrived since is `lost` |
| A revision is restored after a failover | Safe. It is merged from this term's reports; the digest only chooses its number |
| A drained node reports without its shard before the state machine has the new table | The threads show as `queued` until the next revision makes them `lost`. They cannot run: activation needs a later placement round |
| A regeneration runs on a node that has no threads and has not confirmed | Limit. The stop is complete |
| A fenced node that is cut off still runs its copy of a recovered thread | Limit. The stop covers the recovered thread only |

Rejected: making every stop incomplete beside a shard that has not stopped. It is simpler, and covers the regeneration, but leases open shards
ahead of their threads, so a silent node that never had one would make stops partial. The proof by counters errs only towards incomplete, as when
a result is in flight to an empty silent shard. It runs only if a shard has neither stopped nor reported, and no such shard has a known thread.

## A regeneration that outlived its shard

A stop directs only the owners of shards. It covers all commands only if a node without a shard runs none, and restating that argument showed an exception.
A regeneration had the lifetime of the build, so that it would survive a caller that cancels. After a drain had moved the producer's shard, the old node kept running the command with an open gate.
On real processes, `inspect` showed a complete stop while that process was not frozen. The simulation had not found this schedule.

A regeneration now ends with its shard's host, and its callers ask the new owner, as they already did after a failure. Directing former owners too would have needed a rule for
when they stop being members. `TestRegenerationLeavesTheNodeWithItsShard` has the schedule.

## The waits of a stop as they are today

A node may report before it has opened a new shard of its own. That shard counts as reported and empty, since it will open behind the closed gate.
A shard that the node is still recovering may have threads, so it counts as lost, and the stop is not complete.

The threads of a shard without a report come from the coordinator's table of where each was last seen. That table lags, so it never decides whether a stop is complete.

**A stop does not wait for messages in flight.** A sender keeps each envelope until it is acknowledged, and its report lists those. The receiver's report
says how many it has accepted. The rest are in flight.

**A stop waits for earlier log lines.** A report uses the control link, so it can overtake log lines on the bulk link. It therefore says how many lines each shard has
printed, and the coordinator holds it until they have all arrived.

**Concurrent hits share the epoch.** If 200 threads wake together and run into one breakpoint, the user should see one stop with 200 hits, not 200 stops.
The coordinator therefore opens an epoch for the first stop request and ignores the others, since every hit is in its node's report.
Before a node closes its gate, it also gives one time slice to each thread that wakes up to 2 ms after the first hit.

A broadcast can take longer than 2 ms to arrive. So if a message or result had woken the thread of the first hit, the nodes also wait for the sender's other envelopes.
The sender's node follows the last of those with a **marker**, which tells the other nodes that no more will come. A marker is sent at once, without batching or pacing, together with the envelopes before it.
The wait for the marker and the wait for the time slices each end after 50 ms at the latest.

**A slow thread or node cannot hold up the stop.** After 170 ms a node reports anyway, and lists the threads that have not stopped as unconfirmed. It reports again once they have.
After 230 ms the coordinator publishes the reports that it has, as a partial stop. When a user refreshes the stop, the late reports
form a new **revision** of the snapshot. Guarantees lists the few cases in which a stop waits longer.

While it waits, the coordinator pings the missing nodes every 50 ms, because TCP repeats a lost packet much sooner if another follows it.
It sends no pings if more than 24 nodes are missing, since the cause is then congestion.

**A lost directive is simply repeated.** A directive states the whole condition that the node must be in, not a change to it. Sending the current
one again is therefore always right, after a reconnect or a failover.

## Special cases of a stop

| Case | What happens |
|---|---|
| The only hit is on a node that has not reported | The stop waits up to 3 s for that node, and is then announced with a notice that names it. |
| A node dies or is cut off before it has reported its hit | The recovered thread hits again. Only if the report itself is lost with the node does the stop list that thread as not stopped, without its hit. |
| The coordinator has just failed | Its successor waits for every shard's list of threads, for up to 4.5 s from its start. That covers the recovery of a node that failed at the same time. If a list is still missing, a notice names the node, and a new revision adds its threads once they are recovered. |
| `main` has no node yet | A pause waits until it has one, and the times count from then. |
| A late node has spawned a thread, or runs one, in a shard that was added during the stop | `refresh` does not add the late node. The next stop does. |

## Revisions without a change of a thread

Besides `refresh` and a thread that becomes `unreachable` or `lost`, two events cause a new revision. One is the late list of threads after a failover, described above. The other concerns a node without threads, which can still hold a message in flight from a thread that has ended. If that node
fails, the message can no longer be shown, so a new revision leaves it out and is not `complete`. The message is still delivered after the recovery.

## Details beyond the manual

**Stops that wait longer.** A stop waits longer in three cases: up to 3 s if the only hit is on a node that has not reported, up to 4.5 s after a coordinator has failed, and up to 3 s if `main` has no node yet.
A new coordinator learns the threads from their nodes or from those nodes' backups. While all of those are silent, the stop is partial, can lack those threads, and names their node in `unlisted_nodes`.
