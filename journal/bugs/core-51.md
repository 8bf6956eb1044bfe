# core-51: a node that joined a build during a stop had the build clock 0

Ids: core-51. Tier 1. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** A thread that was recovered during a stop woke from a sleep 6.8 s early, and a step over `get_time_ms` returned 0 after 11 s.

**Cause.** A node took the reading of a directive only when its gate opened. A replay and a step read the clock before that.

**Fix.** A closed or stepping gate moves its clock forward to the reading of each directive. That also covers a node that has missed a resume. As at a resume, the skipped time counts against no timeout.

**Test.** `TestClosedGateAdoptsTheBuildClock` in `internal/node/gate`.

**Cost.** None.
