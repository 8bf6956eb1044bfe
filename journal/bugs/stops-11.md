# stops-11: a step on a node that had stopped late skipped a sleep

Ids: stops-11. Tier 1. Status: fixed

**Found by** an independent model that tested stops.

**Symptom.** A node was suspended for 2.7 s at a pause. A step over `sleep_until_ms(2500)` on it returned at once, at about 120 ms of the build clock.

**Cause.** As in stops-10: the node kept the lead of its clock until the resume, and the sleep compared its deadline with that clock.

**Fix.** That of stops-10: the node drops the lead at the directive to stop or to step.

**Test.** `TestLateStopDropsTheClockLead` in `internal/node/gate`.

**Cost.** See stops-10.
