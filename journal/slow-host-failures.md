# Fourteen failures of one full run

## Problem

One run of `.ci/run` took 2,371 s instead of about 1,330, and failed 14 tests and subtests. Its logs show a very slow host: pauses of 1.27 s, links that were silent for 2 s, two elections in 10 s, and tests of 5 s that took 40 to 81 s.
What slowed the host is unknown. That does not excuse a failure, so each was traced from its message.

## Causes

| Test | The failed assertion | Cause | Change |
|---|---|---|---|
| `TestEdgeThatStoppedAtBreakpointBypassesCache` | The session with the breakpoint lacked `"cached": 0` | **The product:** [a repeated straggler used the cache](bugs/straggler-uses-cache.md). I had expected a missed cache hit in the session before. | Fixed; the test is unchanged. |
| `TestRestartsAtFailureBreakpointsKeepPromises` | No restart at a failure happened; no rule was violated | Its random stops need a coin toss, and a failure within 3 s. | If they have all missed, one more build waits for a failure in each cycle. The random draws of the first build are unchanged. |
| `TestStragglerIsRepeated` | No second run | The command hung only if it started within 1.9 s. | Each run hangs, and the test ends the second. The first therefore never ends by itself. |
| `TestNodeThatResumesLateReadsNoStaleClock` | The build had ended before the pause | A race with 3.6 s of sleeps | The sender waits for a file that the test creates during the stop. |
| `TestShownVariableSurvivesTheLossOfAnIsolatedNode` | The build had ended before the attach | A race with 2 s of sleeps | Files order the cut, the command and the pause. The shown value is now always from after the cut, which de03931c had given up. |
| `TestRecoveredThreadIsStoppedAfterItsLastCall` | The thread was one line further | The recovery and the replay preceded the pause. | No other node has the thread's label until the pause has succeeded. |
| `TestStopIsCompleteDuringReplayToACheckpoint` | The thread was at its last line | The replay ended before the pause. Its work was 2 s of clock time, so a starved thread had little to replay. | The work is a number of steps. A pause that finds the thread at its last line repeats the restart; any other line but the checkpoint fails. |
| `TestFailedTestsKeepTheirProcessesAndEnvironment` | Not in the log | Probably a timeout of 1 s before the program had reached its deadlock | 10 s. CTest's timeout cannot count from a signal, and its length is not the subject. |
| `TestInterruptedMesonTestGetsSIGTERM`, `TestMesonTimeoutOnANodeInstallsOnlyFinishedChanges` | Not in the log | Probably a handler that needed over the 0.5 s after which Meson, and so Allstop, sends `SIGKILL`. Exactly the cases that need a handler to finish had failed. | Unchanged, but run in the second pass, on the quiet host |
| `TestLongCommandFreezesWithItsDescendants/signal` | Not in the log | **Unknown.** A node that is falsely declared dead runs the command again, which adds lines. | None |
