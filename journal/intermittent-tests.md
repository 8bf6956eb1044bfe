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
| Silent controllers and nodes, and partial stops, in tests with `StartPool` on a busy host | See the next section | Each package and each such daemon has its own session. |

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

## Random input

Ten files had property tests without a seed. `.ci/run` now sets one, and each passed 20,000 cases with another.

## The search

About 170 runs of single packages, or of their newest tests, ran beside other work at load averages of 17 to 149. Over 100 of them used a binary whose processes stop the world for up to 62 ms about five times a second,
which reorders events and stays below the 230 ms of a stop. Three runs failed intermittently: the benchmarks, `sccache` and the stop at an assertion, as above. Six runs of `test/faults`, two of the race detector and three of the editors passed.
That is about four runs of each package, so a test that fails one run in twenty is more likely missed than found. The second pass took 191 s in all, one package at a time, and its longest package 69 s.

The simulation is deterministic, but every change of the product gives its seeds other schedules. Only a run on the very commit shows that it passes.

## Review of changed tests

A model that had written none of these changes read them.

| Test | Verdict | Action |
|---|---|---|
| `TestSuspendedClientMakesAStopPartial` no longer forks | As strict: the command still runs while its client is suspended, and no assertion has changed | It and three others now wait until `SIGSTOP` has taken effect. |
| `TestOneRestartedNodeDoesNotConfirmRestoredControllers` uses `logs` for `wait` | Weaker: nothing checked that `wait` gives no result | `wait` must give the reason, and still be waiting. |
| `TestLocalMesonTestEndsAsUnderMeson` ignores Meson's exit code | As strict: Allstop must still fail, and leave the same files | |
| `TestEdgeWaitsWhileNoRegisteredNodeHasItsLabels` reads the reason from `ps` | Weaker: nothing checked that the client says why it waits | It requires both, in any order. |
| The two tests of a paused agent let a repeated run end | As strict for their subject, an exit that precedes a late timeout. They never tested the stall meter, since their commands end during the pause. | `TestTimeoutLeavesOutAPauseOfTheAgent` failed 2 of 2 runs without the meter. |
| `TestMovedThreadStopsWithoutShowingEarlierValues` follows 5 threads, not 30 | Strict enough: the binary of 814fc310 fails it in 6 of 6 cases, within 2.3 s | |
| The fault checker lets a revision rise during a departure | Follows the documented rule, and another check then requires that only the threads' nodes differ. That check does not compare `waits_for_slot`. | |
| The simulation checks a replaying thread's cut only after an inspection | Follows the rule: only an inspection shows that state. Such a thread still must have no new event, and its command must not run. | |
| The simulation waits until a departed node has returned | As strict: the check of stops beside departures is for one at a time, and no check has changed | |
| `TestStoppedBuildDoesNotResumeWhenItsClientLosesThePool`, unchanged | Since clients wait for two hours, it passed only because the harness killed the client after three minutes | It waits 40 s, and requires the exit code of an interrupt. |
