# stops-10: a thread that was recovered on a node that had stopped late timed out early

Ids: stops-10. Tier 1. Status: fixed

**Found by** an independent model that tested stops.

**Symptom.** A node was suspended for 2.7 s at a pause. Later in that stop it recovered the threads of a crashed node. A `receive_message` returned 2,943 ms before its deadline, and a sleep ended 2,109 ms early.

**Cause.** A node with threads kept the lead of its clock until the resume. A replay counted the lead as elapsed time.

**Fix.** A node drops the lead at each directive to stop or to step, and at a directive to run with a new epoch, even if a hit keeps its gate closed.

That alone would set back healthy nodes, because the directive for a hit has the hit's reading, which is old if the request was delayed. If the hit is more than 100 ms behind the coordinator's estimate, the directive now has the estimate.

**Test.** `TestLateStopDropsTheClockLead` in `internal/node/gate`, and `TestDelayedStopRequestDoesNotSetBackOtherClocks` in `internal/stop/epoch`.
`TestNodeThatMissedAStopReturnsToTheBuildClockUnlessAThreadCouldSeeThat` required that a directive to stop keeps the lead, which is this bug. It now requires that only of a repeated directive to run.

**Cost.** If a stop request is delayed by more than 100 ms, the other nodes run for up to 2 ms more.
