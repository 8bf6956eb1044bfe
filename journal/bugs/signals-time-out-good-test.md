# signals-time-out-good-test: the client's tracer makes a test time out

Ids: signals-time-out-good-test. Tier 1. Status: fixed

**Found by** a tester, during the fixes to e8326789.

**Symptom** A test with 400,000 handled signals took 0.74 s under `ctest`, and exceeded 3 s on a node and on the client.

**Cause** Both trace the test to record crashes, so each signal is a stop.

**Fix** After a timeout on a node, the run on the client has no tracer. In any other run there, the tracer has one stop for each millisecond of the test's timeout. It then releases each thread at its next signal, which includes the exit of a child, once any transfer that the signal has interrupted is complete. A process with breakpoints stays traced, and a released one can still get them.

| Other option | Why not |
|---|---|
| Leave the stops out of the timeout | The switches to the tracer and back cannot be measured, and an estimate that is too high lets a slow test pass. |
| Release the whole process at once | Tried first. A tester found that it shortened the blocked `write` and `recv` of the other threads: `TestReleaseForTheTimeoutShortensNoTransfer`. |
| Repeat the run without a tracer | The first run has already changed the user's machine. |
| A limit on the rate of signals | A Go or Java test with a long timeout would lose its stacks for nothing. |

**Test** `TestRunAfterATimeoutOnANodeHasNoTracer`, `TestTracerOfTheClientReleasesATestWithManySignals` (test/suites), `TestTracerReleasesAProcessBeforeItsStopsUseUpTheTimeout` and `TestBreakpointHitsInAProcessWithManySignals`. The first case, as a fixture with a timeout of 3 s, timed out in 3 of 3 runs before and passed in 3 of 3 after. That test depended on the host's speed, so those that count replace it.

**Cost** A crash of a released thread, or of its later children, leaves no stack and is no stop. A test that needs over nine tenths of its timeout can still exceed it.
