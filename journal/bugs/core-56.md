# core-56: a failover adopted the clock of a node that had stopped late

Ids: core-56. Tier 1. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** One of two nodes was suspended for 3 s at a pause, and the coordinator failed later in that stop. A `sleep_ms(50)` on the healthy node then spanned 2,950 ms of the build clock.

**Cause.** The successor took the upper median of the nodes' clocks, which for two nodes is the maximum. It did so even if it had the saved reading of the stop.

**Fix.** It takes the saved reading if no node has gone beyond that stop, or if the reports prove that nothing has run. Otherwise it takes the lower median, without the nodes that have missed a resume or wait at a hit, whose clocks are behind.

A first attempt used only the nodes with the newest directive. If a coordinator fails while it sends a stop, that sets back the clocks of all nodes that have rightly kept running.

**Test.** `TestSuccessorIgnoresTheClocksOfLateNodes` in `internal/stop/epoch`.

**Cost.** None.
