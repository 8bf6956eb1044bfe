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

## Review

A model that had written none of these changes, nor the older ones in this table, read them at 9395d7c5. A row with counts of runs used a deliberately broken binary. No slow host was simulated.

| Test | Verdict | Evidence or needed change |
|---|---|---|
| `TestShownVariableSurvivesTheLossOfAnIsolatedNode` (4543fb93) | **Weaker: it no longer detects its defect** | With an inspection that does not wait for the commit, the previous test failed 3 of 3 runs, and this one passed 5 of 5. The cut now lasts only about 0.2 s, so the kernel probably delivers the records in the killed node's sockets after the heal. Remove the restart and the `HealFaults` that follow the kill. It then fails 3 of 3 runs with the defect, and passes 3 of 3 without. |
| `TestNodeThatResumesLateReadsNoStaleClock` (4543fb93) | As strict | Without the estimate of a directive's delay, both versions failed 6 of 6 runs. The race with the end of the build is gone. As before, a partial stop skips the test. |
| `TestStopIsCompleteDuringReplayToACheckpoint` (4543fb93) | As strict for a defect that always shows; **a new exemption for an intermittent one, and a narrow race** | Both versions failed 1 of 1 run with `replay-passes-position`. A thread that ignores the pause and runs to its last line now only causes a retry. A correct pause between the checkpoint and the last line still fails the test. Accept any line after the checkpoint as a late pause only if the log had the new attempt's `counted` line by the first complete stop, and require that the log then stays the same. As at e8326789, `PauseBuild` refreshes, so the stop need not be complete when it is announced; 814fc310 allowed that failure too. |
| `TestRecoveredThreadIsStoppedAfterItsLastCall` (4543fb93) | Stricter, and the race is gone | The pause must succeed, and the label orders the recovery after it. With `replay-passes-position`, neither version had ended after 45 s, against 12 s without the defect. |
| `TestRecoveredThreadKeepsTheStackOfItsStop` (4543fb93) | As strict | No assertion has changed. |
| `TestRestartsAtFailureBreakpointsKeepPromises` (4543fb93) | As strict; **a smaller race remains** | The first build and all rules are unchanged. There is only one more build, whose cycles still wait only 3 s for a failure. Repeat that build until `hasRestartedFailure`, within the test's timeout. |
| `TestFailedTestsKeepTheirProcessesAndEnvironment` (4543fb93) | As strict | The timeout's length is not its subject. The program must still reach its deadlock in time, now within 10 s. |
| The two Meson tests in `HOST_TIMING_WORDS` (4543fb93) | As strict; **the race remains** | They are unchanged, and the second pass selects them. Their handlers still need to end within Meson's 0.5 s, and that pass runs three packages at once. |
| `TestStragglerIsRepeated` (376bce62) | Stricter, and the race is gone | The first run never ends by itself, and the harness's timeout replaces the equal bound on the duration. If both runs precede the first poll, the test may end the first one, and passes with less evidence. |
| `TestRepeatedStragglerBypassesTheCache` (376bce62, new) | Detects its defect | It failed 2 of 2 runs without the fix, and passes with it. A failed cache write in its first build would let it pass without evidence. |
| `TestRepeatedStragglerHitsItsBreakpointOnce` (376bce62) | As strict | Its lines moved into a function. |
| `TestCrashInTheMiddleOfAHandover` (37183037) | **Weaker**; 814fc310 had no handovers | The crash met a ring of messages while the successor's log was not ready. It now meets idle threads while the owner waits for a command. In the paused cases, the owner gives up that command after 2 s, so on a slow host the kill can follow the handover unnoticed. Let the threads pass the ring's messages while the command runs, and require that the handover had not ended before the kill, or repeat the case. Only the simulation and the fault suite now crash nodes in the earlier step, at random. |
| `TestLeavingNodeLetsARunningCommandFinish` (37183037) | Weaker by one case, which a unit test has restored | The short stop is gone; `TestHandoverGivesUpACommandOnlyAfterOneLongStop` checks it in virtual time. One run of the command implies the node that the result had named. |
| `TestUndoneDrainKeepsTheThreadsAndTheirCommands` (37183037) | **Weaker** | It no longer requires that the thread stays on its node, which its name promises. A handover after the end of the command would pass. Let the program return `get_node().name` for this test. |
| `TestCommandThatOutlastsTheLeaveTimeoutStartsAgain` (37183037) | As strict for its subject | It uses the default of 25 s in place of 8 s. It had no bound on the duration before either. The handover must still end within the last 10 s. |
| The simulation's stops beside departures (09fcbe26) | Stricter | Each seed has 20 more stops that must be complete. |
| The simulation's `checkHandover` (09fcbe26) | **Two new exemptions**, which the commit message omits; 814fc310 had no such check | One unreachable thread turns off the comparison for all threads of the revision. Compare the other threads. The check is also off for a schedule that begins while any node may be fenced. That is justified, since an eviction is a failure, and `TestSimulation` still requires compared revisions. |
| `TestCommandThatFillsTheDiskSparesOtherBuilds` (95a10ed4) | As strict | The neighbor's artifacts repeat after 500, but the store writes the content before it knows the digest, and each command writes 100 kB. No assertion has changed. |
| `TestChangesDuringRemoteEdges` (95a10ed4) | As strict; **the race remains** | The two cases only got their own cluster. The remote edge must still read its input within the trigger's `sleep 1`, and the edit must precede the end of its `sleep 3`. Let the test wait for the remote process, release the trigger, wait for the edit, and then end that process's `sleep`. |
| The VS Code test (95a10ed4) | Stricter | It requires one more row. |
| `RAPID_SEED=1` in `.ci/run` | As strict in one run; **weaker across runs** | At 814fc310 each run drew new cases. CI now repeats the same 100 for each property, so it finds no rare case by chance. Set `RAPID_CHECKS` to 1,000 or more beside it. |
| `TestStormThatATreeWakesIsOneEpoch` | Identical to that of 814fc310 | Its only build must show 63 hits. It still needs a host that delays no process for a stop's budget, and runs in the second pass. |
| `TestRefreshCompletesAStopOnceItsClientHasWoken` | An expected failure became the required behavior; accepted | The interface says that `revision` rises only when a thread becomes `unreachable` or `lost`, or on `refresh`. The refresh must still complete the stop. |
| Other changes since e8326789 in `.ci/run`, `spec` and the fault tests | No check is weaker | `spec` is unchanged. The differential simulation, the mutant `report-before-hit-commit`, a benchmark case and `TestStoppedRemoteEdgeDoesNotStartOnAClientThatLosesThePool` are additions. `lazy_hits_test.go` has a new comment. The earlier review or a row above covers every other changed line. |

What followed:

- The test of the isolated node keeps its cut. With the reviewer's patch it failed 3 of 3 runs with the defect. My version had passed with it, which I had not tried.
- After a late pause, the test of the replay requires that the thread and the log then stay unchanged. The fault suite repeats its extra build. Gates order `TestChangesDuringRemoteEdges`, and properties have 1,000 cases in CI.
- The two Meson tests still need a quiet host.

A full run at 7e2363ea, which is the code of the failed run, passed at load averages of up to 220. So CPU contention alone does not give those failures, and a stalled disk is the likelier cause.

## A second review

Another model read the later changes up to f58ce23b, and ran no test.

| Change | Verdict |
|---|---|
| `.ci/run` installs Valgrind, and runs 1,000 cases of each property test | Stricter. |
| The defect `restart-repeats-log-lines` removes the call of `addPrintedLines` | As strict: it is the same defect in the new code. |
| A lane that has restarted no failed thread runs further builds for up to 5 minutes, instead of one | Slightly weaker. Every build is still checked, but a failure breakpoint that stops only rarely now satisfies `TestRestartsAtFailureBreakpointsKeepPromises`. |
| The test of a full disk suspends the node while the disk is filled | As strict. It removes a race with the ballast, and keeps its assertions. |
| `TestNinjaFinishesAloneIfNoNodeReturns` expects a new message, and gains a case with one survivor | Stricter. |
| `TestUndoneDrainKeepsTheThreadsAndTheirCommands` checks the thread's node | Stricter. |
| `TestCrashInTheMiddleOfAHandover` has a ring of messages, and up to five attempts | Stricter. Each attempt must give the right result, and only a crash that missed the handover is repeated. |
| `TestShownVariableSurvivesTheLossOfAnIsolatedNode` neither heals the network nor restarts the node | Stricter: records in the sockets of the killed node can no longer hide the defect. |
| `TestStopIsCompleteDuringReplayToACheckpoint` repeats a pause at any line after the checkpoint | As strict. Such a thread and the log must now stay unchanged, and a line before the checkpoint still fails. |
| The simulation compares the reachable threads of a handover | Stricter. One unreachable thread used to exempt the whole revision. |
| The simulation allows no lost output after a failure of two nodes, and requires three copies of outputs | Stricter. |
| The differential simulation compares the hit of a step that has ended its thread | Stricter. |
| `differential.star` sleeps after each join, and all joins have `check = False` | Narrower. The sleep removes a difference that also arose without a fault, but the end of a stepping child no longer shares a stop with its parent's hit. Two children can now fail unnoticed if they do so in both sessions. |
| The new expected failures J21, stop-rounds, false-lag and K24 | They exempt no existing check, and each is a known issue. |
| `TestRulesAndLinksInAnExcludedDirectoryDoNotCount` is inverted | Stricter against leaks. |
| `TestLinkInAnExcludedDirectoryDoesNotOverrideANegation` and `TestLinkInAnExcludedDirectoryDoesNotExcludeAnExternalLibrary` are inverted | Weaker for their subject: they now require the behavior of files-49. That is the recorded cost of closing a leak, but the bug's entry still says "fixed". |
| `TestCheckoutInAnExcludedTreeWithRulesDoesNotExcludeTheProject` is deleted | Weaker, for the same reason: files-40 applies again, and its entry still says "fixed". |
| `TestEntriesOfVersion3NeverHit` shares its body with a test of version 4 | Stricter. |
| `TestUnloggedHitIsRecognizedByItsPosition` is deleted | Justified: its mechanism is gone, since every hit is logged. `TestReportWaitsForTheCommitOfHitsUntilItsDeadline` and the differential simulation cover the subject. |
| `TestHitFromBeforeAShardLeftIsNotShownAfterItsReturn` is replaced by `TestWithdrawnHitIsConsumedUnseenAfterItsShardHasReturned` | Stricter. It uses the coordinator instead of one function, and also requires that the hit is consumed. |
| `TestRetainSyncsWithoutSecondFailureDomain` is renamed, and loses its case "same zone" | Justified: that case now backs up instead of syncing. `TestCopiesOfGeneratedPoolsSurviveEveryToleratedFailure` requires that retained content survives every tolerated failure. |

The fault suite now runs at most three extra builds, and files-40 and files-49 are listed as open. The narrower workload of the differential simulation is unchanged, as is the missing expected failure for those two bugs.
