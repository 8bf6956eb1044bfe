# edited-breakpoint-loses-hit: a thread passed a breakpoint whose condition was being edited

Ids: edited-breakpoint-loses-hit. Tier 1. Status: fixed

**Found by** a tester of 503d40ad4. 48a97fea has it too.

**Symptom.** After an edit of a condition on a running build, a thread passed the breakpoint without a stop, although the old and the new condition were both true.
Without any fault, 121 edits in 586 stops left 70 threads with missing hits.

**Cause.** An edit gives the breakpoint a new id, and four checks took the old id for that of a removed breakpoint. The coordinator discarded an unpublished hit, and answered a pending
request for a hit count with "not satisfied". A native thread skipped a trap that had not been updated yet, and its hit was no longer checked against its hit condition.
A thread tests the breakpoints once in each pass, so the new form never saw that pass.

**Fix.** A request that removes a breakpoint and adds one at the same location is an edit. The new breakpoint lists the ids and hit conditions of its earlier forms, which are saved with the session and so survive a failover.
A pass that began under an earlier form completes under it, with that form's count, and its hit is published with the present id. The hit is still discarded if the breakpoint has been removed or has become a logpoint.
Event logs and replay are unchanged.

| Rejected on paper | Reason |
|---|---|
| Keep the id through an edit | The count of passes must restart, and the event logs number passes by id. |
| Test the present breakpoints again after a discarded hit | It needs a new record for replay and handover, and the other breakpoints on the line must not count or log the pass twice. Native threads would need a second mechanism. |

**Test.** `TestUnpublishedHitSurvivesAnEditOfItsBreakpoint`, `TestPassOfAnEarlierFormIsCountedUnderItsHitCondition`, `TestPassOfAnEarlierFormKeepsItsHitCondition` and `TestEarlierFormsAreBounded`.
In one run each of a C program with 2,000 passes and an edit every 100 ms, the tracer reported 1,969 hits without the earlier forms and 2,000 with them. That check is not in the test suite.

**Cost.** A new field in `Breakpoint`, of about 5 bytes for each edit. It keeps at most 256 forms, and the breakpoints of a session share 64 KiB for them equally. A hit that stays unpublished through more edits than that is still discarded.
A hit that precedes an edit is shown even if the new condition is false.
