# stops-15: a partial stop in a healthy pool after a step over `spawn_thread`

Ids: stops-15. Tier 3. Status: fixed

**Found by** an independent model that tested the build clock.

**Symptom.** A step over a `spawn_thread` whose child was the build's first thread on its node gave a partial stop after 14 to 57 ms, without the wait of 230 ms, in 8 of 20 steps.

**Cause.** The node joined during the step and got a directive to stop then. `openEpoch` awaited only the nodes whose mode changed, and so treated this one like a node that had missed the previous deadline.

**Fix.** The stop after a step also awaits each node in contact whose directive to stop dates from that step, unless it has already reported.

**Test.** `TestStopAwaitsANodeThatJoinedDuringTheStep` in `internal/stop/epoch`. On real processes, 7 of 20 steps gave such a stop before the fix, and 0 of 100 after it.

**Cost.** If the node that has joined is silent, that one stop takes 230 ms longer.
