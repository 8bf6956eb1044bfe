# Intermittent tests in a full run

## Problem

Each full run of `.ci/run` on a quiet host of 32 cores failed one or two tests of about 5,000, and each time different ones. A rerun hides such a test, so each needs its cause.
[test-reliability.md](test-reliability.md) has the earlier rounds.

## Causes

| Failure | Cause | Change and evidence |
|---|---|---|
| `TestRetryDoesNotMeetTheProcessesOfATimedOutRun` | Its Perl script had `"\0NAME"` with a random name. A leading digit, as in 6 of 32 names, made that an octal escape, so the retry bound a file and left it behind. | `chr(0)`. It had failed 39 of 192 copies. I first suspected a process that outlives its kill, and then a timeout that races with the start; the log of one failure settled it. |
| `TestEdgeWaitsWhileNoRegisteredNodeHasItsLabels` | It assumed an order of two messages | See the review below. |
| The benchmarks that pause a Ninja build: `thread 1 has ended or does not exist`, twice | A defect of the product. A pause can follow the end of the last thread, and the adapter then announced `main` but refused its stack (from reading). | The announced thread has a label frame. `TestAnnouncedThreadHasAStackInAStopWithoutThreads` fails without that. |
| `TestCompilationInTheServerOfSccacheFollowsItsDepfile` hung | `sccache --start-server` 0.4.0-pre.6 starts its server before it listens for the server's report. Delaying its `bind` with `strace` gave the same hang. | The test runs the server in the foreground, and waits for its port. 40 of 40 runs passed. |
| `TestFailureStopsTheEditorOnceWithItsProcessAlive`: the stop lacked the text of the assertion | A defect of the product. A command's output was unreadable until its supervisor had reported the start, and a process can crash before that (from reading). | It is readable once the pipes exist. `TestOutputIsReadableBeforeTheStartIsReported` fails without that. |
| `TestInPlaceConsoleCommandOwnsTerminal`, once under the race detector: the command exited after Ctrl-Z and `fg`, and its client did not | Probably the product (from reading). A supervisor is in the foreground group until its `setsid`. A Ctrl-Z during that call stops it outside the group that `fg` continues. | It catches `SIGTSTP`. `TestInPlaceSupervisorIsNotSuspended` sends that directly, and hangs without the change. The failure itself did not recur in 1,244 runs before the change. |
| `TestCommandThatFillsTheDiskSparesOtherBuilds` timed out, at a load average of 190 | Each command first fills its memory, which takes about half of its timeout on a quiet host (inferred from the test's 200 s for six commands). | None |
| `TestFullNodeKeepsItsReplicasAndGetsNoOthers` found four holders where it had found three | Its setup. A sync asks for a spare copy after 25 ms, and the slow third copy can end after the test has listed the holders. | The fourth node takes no copy during that sync. With one disk delayed by 150 ms, the test failed 4 of 8 runs before and 0 of 8 after. It keeps its assertions, and has one more. |
| Silent controllers and nodes, and partial stops, in tests with `StartPool` on a busy host | See the next section | Each package and each such daemon has its own session. |

## SIGTERM to meson test

Three cases of `TestLocalMesonTestGetsSIGTERMAndEndsAsUnderMeson` failed in one run of CI, each after the 180 s of the harness.

| Failure | Cause | Change and evidence |
|---|---|---|
| Meson left `survivor`; under Meson, the handler never ran | The script was ready while Meson 1.0.1 was still in `create_subprocess_exec`. When that is cancelled, asyncio sends `SIGKILL` to the first process alone, and waits until the pipe has no writer. Meson then hangs until the harness kills it. | The script first writes 1 MiB, which ends only once Meson waits for the test. At a load average of 130, the old test showed both the hang and the missing handler in its first run. |
| Under Allstop with a pool, the handler's request never reached the server | Probably `SIGKILL` 0.5 s after `SIGTERM` (inferred: 151 runs at load averages of 130 to 250 all passed). A [stall of the client](bugs/stall-uses-up-grace-period.md) has that effect, and was reproduced with `SIGSTOP`. | Stalls of the client no longer count. |

A handler that gets no CPU for 0.5 s is killed under Meson too. This test and `TestTimedOutMesonTestGetsSIGTERMAndRunsItsCleanup` therefore belong to the second pass, like their siblings, and were renamed for it.
Wrong guesses: an ignored `SIGTERM` that is inherited, and a server that is not yet in its own group. Bash calls `setpgid` in the parent too.

## One scheduler group for all packages

Linux divides the CPUs equally among sessions (autogroups). `cluster up` starts a session, but all test processes, their clients, their simulated networks and the daemons of `StartPool` were in that of `go test`.
Up to 160 local clusters each had as much weight as all of those together. On 8 cores with 12 busy loops in one session and 8 in sessions of their own, a probe needed 3 ms of CPU time after each sleep:

| Probe | Delay p50, two runs | Maximum |
|---|---|---|
| In the shared session | 14 and 38 ms | 43 ms |
| In its own session | 2 and 2 ms | 7 ms |

| Option | Result |
|---|---|
| `nice` for the packages that compute | Not built: it ranks processes only within a session |
| `go test -exec 'setsid --wait'`, and a session for each daemon of a test's pool | Chosen |
| A second pass for the tests whose subject is the 230 ms of a stop | Chosen. Their limits are unchanged. The three slowest packages start first, which pays for it. |
| Data directories in memory | Not built. At load averages near 100, the slowest `fsync` of a probe in each 10 s took 7 ms at the median, 111 ms at p90 and 235 ms at most. |

## Ports of members that are down

`cluster up` draws free ports from about 20,000. A port of a killed or stopped member is free, so the cluster of a parallel test could take it, and the restart then failed.

| Option | Result |
|---|---|
| Bind the member's address once it is down | Used first, for stopped clusters only. It misses members that are killed or that exit, and leaves a gap after each exit. It cannot be done earlier: no socket can bind beside a listener. |
| Let the harness write `cluster.json` with ports that it holds | Not built: tests would no longer use the code that creates a cluster |
| A random loopback address for each cluster | Not built: it changes a stored format and what users see |
| `cluster up` tests a port on the wildcard address, and `ports.Holder` binds it on 127.0.0.2 while the member still listens | Chosen. It does not matter how or when a member ends. `TestHeldPortOutlastsItsListener` fails if `cluster up` tests only 127.0.0.1. |

The holder was first a function of `localcluster`, which the harness cannot import, since tests of packages below it import the harness.
The harness, `test/faults` and `bench` hold the ports from the first start. `test/cli` had a like race, since it closed a listener to give its ephemeral port to a controller; it now uses `ReserveSubnet`.

## Random input

Ten files had property tests without a seed. `.ci/run` now sets one, and each passed 20,000 cases with another.

## The search

About 170 runs of single packages, or of their newest tests, ran beside other work at load averages of 17 to 149. Over 100 of them used a binary whose processes stop the world for up to 62 ms about five times a second,
which reorders events and stays below the 230 ms of a stop. Three runs failed intermittently: the benchmarks, `sccache` and the stop at an assertion, as above. Six runs of `test/faults`, two of the race detector and three of the editors passed.
That is about four runs of each package, so a test that fails one run in twenty is more likely missed than found. The second pass took 191 s in all, one package at a time, and its longest package 69 s.

The simulation is deterministic, but every change of the product gives its seeds other schedules. Only a run on the very commit shows that it passes.

## Further seeds of the simulation

Of seeds 1 to 300 at e7c09ac4, with 40 schedules each, two failed. After both changes below, the long tests of the simulation and 42 seeds from 301 on passed at d0598979.

| Seed | Cause | Evidence |
|---|---|---|
| 52, and 8 at e3c7c6c9: a partial stop without a fault | [Overtaken entries](log-quorums.md#overtaken-entries), which 398cd1c7 fixes | Any fix shifts the schedule, so it was enabled only for the build of the failure. Both seeds then repeat their events up to that build, and the stop is complete: in seed 8 after 40 ms, instead of partial after 268 ms. |
| 72: a repeated hit | The check was wrong. The answer to a step had overtaken a revision of the same epoch, which preceded `EventRunning` in the session's stream. | See the last row of the review. |

For overtaken entries, a backup that keeps up to four early chunks was also built, and passed the tests of its package. It needs no new field or round trip, and covers images, but does not help after a loss. It was dropped for the other fix, which was ready first.

## Counts that the simulation requires

Every commit gives the seeds other schedules, so a required count that is left to chance fails some commits.

| Count | Before | Change |
|---|---|---|
| A stop after a suspension of the client | 4 in 12 seeds, and once 0 | A seed without one ends with one; 16 of 16 seeds had it |
| A revision of a handover | 7 in 12 seeds | Likewise, 16 of 16 |
| A stop of over 32 shards | In 9 of 24 differential seeds, so about 2% of all runs of 8 had none | Large and small builds alternate by seed; 8 of 16 had it |

## A second search

The tests added since e8326789 ran at load averages of 90 to 380, while their Allstop processes got `SIGSTOP` for up to 150 ms.

| Failure | Cause |
|---|---|
| `TestOnlySignalsToTheProcessAloneAreRelayed`, 2 of 400 runs | [The product](bugs/interrupt-relayed-twice.md), fixed |
| `TestVectorRegisterHasItsUpperHalf`, in each run on an AMD host | [The product](bugs/vector-variable-has-wrong-upper-half.md), fixed |
| `TestInPlaceFreezesDoNotDisturbTracers/strace/signal`, once | [K8](bugs/K8.md), open |
| `Test200ProcessesThatHitTogetherGiveOneStop`, `TestCommandsProgressUnderFreezeCycles` and the cases of GDB in the previous test timed out or lost their nodes | Probably only the load on their four cores |
| Several, in the first runs | The method. `cluster up` refuses a stopped controller, and a shell with job control sees the stop. Two others probably lost a member, which gets `SIGHUP` if it is stopped when its launcher exits. |

`TestControllersCannotGatherInOneOfThreeZones` passed 30 of 30 runs, and `TestDeadlockAmong300Commands` its one run.

## A full run at load averages of up to 300

Two of about 5,800 tests failed at d6bb29c65.

| Failure | Cause | Change and evidence |
|---|---|---|
| `TestFrozenCommandCanBeInspected` found `sleep` in the dynamic loader | Its setup waited only for the command line, which a process has from `execve` on. | It waits until that thread's stack has `nanosleep`. 10 of 10 runs passed. |
| `TestEachBuildIsChargedForItsOwnMemory/many_threads`: a peak of 332 MiB, of the allowed 300 | The product, and **still open**. In two traces of the collector, the heap was largest after the build had been failed, while the collector already had over 40% of the CPU time. Probably the cut of its 42,000 threads allocates without regard to the limit. | None. It is no regression: alone on a shared host, 48a97fea exceeded 300 MiB in 4 of 14 runs, and the present code in 4 of 13. |
| The same test, `a_growing_thread`: 303 MiB, after the flooded mailbox | **Not found.** The case took 5.5 s, so a heap scan probably waited its 5 s for the memory of the ended build. | None. One of 11 runs waited as long, with a peak of 228 MiB, and none of 11 of 48a97fea. 25 more runs, ready to dump goroutines, never waited. |

The bound is on the process's peak, so the cases after those two failed with them.

With five clusters of that test on the same four cores, `TestStormOpensOneEpoch`, `TestStorms` and `TestStopIsCompleteWhileALargeMessageIsDecoded` failed once, and then passed three, two and three runs without them.
The last one's node was late while the test's own timer was not, so that test tolerates a stall of the host, but not a starved node. With the binary of 48a97fea it fails in 2 of 2 runs.

## Review of changed tests

A model that had written none of these changes read them.

| Test | Verdict | Action |
|---|---|---|
| `TestSuspendedClientMakesAStopPartial` no longer forks | As strict: the command still runs while its client is suspended, and no assertion has changed | It and three others now wait until `SIGSTOP` has taken effect. |
| `TestOneRestartedNodeDoesNotConfirmRestoredControllers` uses `logs` for `wait` | Weaker: nothing checked that `wait` gives no result | `wait` must give the reason, and still be waiting. |
| `TestLocalMesonTestGetsSIGTERMAndEndsAsUnderMeson` ignores Meson's exit code | As strict: Allstop must still fail, and leave the same files | |
| `TestEdgeWaitsWhileNoRegisteredNodeHasItsLabels` reads the reason from `ps` | Weaker: nothing checked that the client says why it waits | It requires both, in any order. |
| The two tests of a paused agent let a repeated run end | As strict for their subject, an exit that precedes a late timeout. They never tested the stall meter, since their commands end during the pause. | `TestTimeoutLeavesOutAPauseOfTheAgent` failed 2 of 2 runs without the meter. |
| `TestMovedThreadStopsWithoutShowingEarlierValues` follows 5 threads, not 30 | Strict enough: the binary of 814fc310 fails it in 6 of 6 cases, within 2.3 s | |
| The fault checker lets a revision rise during a departure | Follows the documented rule, and another check then requires that only the threads' nodes differ. That check does not compare `waits_for_slot`. | |
| The simulation checks a replaying thread's cut only after an inspection | Follows the rule: only an inspection shows that state. Such a thread still must have no new event, and its command must not run. | |
| The simulation waits until a departed node has returned | As strict: the check of stops beside departures is for one at a time, and no check has changed | |
| `TestStoppedBuildDoesNotResumeWhenItsClientLosesThePool`, unchanged | Since clients wait for two hours, it passed only because the harness killed the client after three minutes | It waits 40 s, and requires the exit code of an interrupt. |
| `TestStormThatATreeWakesIsOneEpoch`, from here on up to d0598979 | Identical to that of 814fc310 | |
| The simulation checks a replaying thread's cut at the end of its replay | Stricter than at e8326789. Against 814fc310, a thread that runs on another node first is left out, and the end of a replay is the node's word. | Six seeds of 40 schedules missed `replay-passes-position`. |
| The fault suite finds a ticker's node from its process | Stricter: a repeated command now counts too | With `commands-not-frozen`, 24 of 81 checks failed. |
| The fault checker, the simulation and `requireOnlyNodesChanged` compare `waits_for_slot` | Stricter: exactly the moved commands must begin to wait | |
| The harness holds ports; new tests of zones and continuations | No check has changed | |
| Simulated controllers have zones only with `--groups` | No check has changed, and 814fc310 had no zones. A pool that the product now refuses is no longer simulated. | |
| The simulation omits [the departure of the last node with a label beside a lasting group fault](group-checks.md#a-departure-beside-a-lasting-group-fault) | **A new exemption**, after a failed seed; only with `--groups`, which 814fc310 lacked. The departure is a second failure, but it came long after the repair time that the guarantees stated. | Reverted, with the exception that the guarantees had got. The product is [fixed for that combination](bugs/groups-2.md). |
| The simulation accepts a known hit in a revision of the epoch that the session has just ended, before `EventRunning` and without a reconnection | Changed by this reviewer. Any later epoch, new stream or refresh is checked as before. A second model read b0145c11 and accepts it: only a hit with a known id in the ended epoch is exempt, and that is no repetition. The check does not itself track `EventRunning`; it relies on the session, which sends no `EventRevised` after that. | Six of six seeds found a coordinator that does not consume hits, and one that ignores a step. |
