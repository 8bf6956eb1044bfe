# stall-uses-up-grace-period: a stall of the client cut off the cleanup of a test

Tier 2. Status: fixed

**Found by** reading, after a failure in CI. See [intermittent-tests](../intermittent-tests.md#sigterm-to-meson-test).

**Symptom** If the client did not run for 0.5 s after its `SIGTERM` to a Meson test, the test got `SIGKILL` before its handler had run. Under `meson test`, the handler runs meanwhile.

**Cause** A traced command waits for its tracer at each signal and each fork, but the grace period was measured on the wall clock. Nodes had the same mistake.

**Fix** The grace period is counted in samples of 20 ms, and a late sample counts as one.

**Test** `TestMesonTestGetsSIGTERMAndItsGracePeriodAfterAStallOfTheClient` in `test/suites`. It failed 3 of 3 runs before.

**Cost** 50 wakeups a second for each command in its grace period. A stall of the supervisor alone, or of the tracer's thread alone, still counts.
