# A frozen log, two clocks and one budget for a stop

Three rules replace the exceptions that had grown around stops:

1. From the announcement of a stop until a resume, step, kill or failure, the log does not change.
2. A sleep or timeout ends only once both the build clock and its node's running time have advanced by its duration.
3. All reports and delivery rounds of a stop share 230 ms.

| Row | End | Test |
|---|---|---|
| stops-16 | Fixed | `TestRefreshShowsLateLinesOnlyToSessions`, `TestSuccessorKeepsTheLogOfAPartialStopFrozen` |
| stops-13, -18, -23 | Fixed | `TestEachLateResumeOpensTheGateAtThePresentReading` and the rest of `late_directive_test.go` |
| stops-24 | Fixed | `TestSleepToADeadlineAfterALateResumeIsExact` |
| stops-8 | Fixed | `TestNodeThatFallsSilentInADeliveryRoundDoesNotDelayTheStop`, `TestSlowDeliveryRoundsEndWithTheBudget` |
| K36 | Fixed | `TestSimulation/FindsStopBeforeShardState`, `TestPauseBesideAControllerFaultGetsOnlyTheTimeOfTheFailover` |
| K14 | Fixed up to 32 MiB of messages, open beyond | `TestStopIsCompleteOnlyWithTheMessagesOfANodeWithoutThreads` |
| K1; K31 beside a silent node | Impossible | Their files give the two runs |
| K15, core-15; K31 for slow chains of messages | Open | Their files |

All figures are from six cores of a shared host with a load average of 40 to 230.

## The log

A refresh released a late node's lines, and so did a successor that renumbered the epoch. The fault suite and the simulation had an exemption for both.
The conflict was with "a complete stop has every line". That promise is to the debugger, so sessions now get those lines with the revision, and the log gets them after the resume.

A successor cannot tell which lines precede an announcement that its predecessor did not save.

| Option | Result |
|---|---|
| Compare each line's clock with the stop's | Failed earlier, see [stops-16](bugs/stops-16.md): a clock can lead. |
| Hold every unsaved line | Not built: after a complete stop, the log would lack its last lines. |
| Save before every announcement | Not built: it puts Raft on the path of every stop. |
| Save before a partial announcement, and before a read of a frozen log | Chosen. An unsaved stop was complete, so every line precedes it. A partial stop costs one more commit, or 25 ms and a round trip if Raft is slow. |

A step is not saved, so a saved stop may have ended. Nodes now report the last epoch that a directive ended. The epoch of their stop cannot tell, because each failover renumbers it.

## The clocks

The node used to defer a late resume, and to extend or restore alarms by skipped time. Now each alarm has a deadline on both clocks, and the reading starts at the directive's value plus its delay.
`sleep_until_ms` has no duration, so it needs only the reading. The costs:

- A delay that spans a stop ends late by the delay of its node's resume, also in `sleep_ms(deadline - get_time_ms())`.
- If the next stop has begun when a late resume arrives, the reading leads until that stop arrives, as on any node that has missed a stop.

Skipped time differs between nodes, so sleeps that are due together on the build clock no longer end together. A stop therefore waits up to 50 ms for those, while the reading stands still.
The first version waited for timeouts too, of which a busy build always has one.

| A stop waits for | Epochs for 10 storms of relative sleeps, four runs | Hit to `stopped`, p50 |
|---|---|---|
| Release 814fc310 | 10, 10, 10, 10 | 8.8, 6.4, 6.9 ms |
| Nothing | 10, 10, 11, 11 | 8.2 ms |
| Sleeps and timeouts | 10, 10, 10, 10 | 15.3, 15.0, 15.1 ms |
| Sleeps (chosen) | 10, 10, 10, 10 | 5.3, 5.1, 5.4 ms, alternating with 6.0, 5.0, 5.4 ms of the release |

The command was `bench storms --nodes 12 --threads 600 --rate 2000 --compilers 0 --storms 60`, with 30 storms for the second row. No storm in it split, and no stop was partial.

## The budget

`chooseWait` and `chooseOutcome` are pure functions of facts, and each state has one deadline. The acknowledgement of a stop's directive is gone, with the extensions for it and for rounds.
An earlier attempt at one deadline split 2 of 8 trees on two overloaded cores, see [stops-8](bugs/stops-8.md). This time, beside the release on the same six cores, neither split any of 12 trees or 90 flat storms.
Two cores were not measured. A tree whose messages need more than 230 ms in all does split.

## Messages of a node without threads

Its report now counts only once the coordinator has its messages, as a report already waits for log lines. If the node fails first, the stop is partial.
Beyond 32 MiB the report counts without them, since the stop could otherwise never complete.

## Breaking the rules on purpose

Random schedules had missed two mutants in 2,400 tries, so each seed now ends with three directed failovers. With `--seeds 24 --schedules 5`:

| Mutant | Seeds that fail | Violation |
|---|---|---|
| `stop-before-shard-state` | 24; none if only one node is silent, since its backups list the threads | P3 omitted thread |
| `main-listed-in-first-term` | 24 | P3 omitted thread |
| `refresh-logs-late-lines` | 1 | P1 log changed |
| `successor-logs-late-lines` | 2 | P1 log changed |
| `partial-stop-before-save` | 1 | P1 log changed |
| `sleep-ignores-running-time` | 3 | P1 early timeout |
| `stop-before-main-is-placed` | 15 | P1 falsely complete |

The budget has no mutant. Its test of a silent node in a round was an expected failure of the old code.

The fault suite gave a pause 15 s beside a controller's fault. It now gets 5 s from the end of the failover. 40 faults had no violation.
Tests on real processes still refresh a partial stop, because a loaded host can delay any node. The simulation has the strict check.

## Details beyond the manual

**The build clock.** A node starts its build clock at the reading in the directive to run, plus that directive's delay, which it knows from heartbeats. Directives and peers correct that reading, so sleeps also use the node's running time, which nothing corrects.

**Delays.** A delay has passed only once both the build clock and the time for which its node has run the build have advanced that far. A node that resumes late therefore ends a delay that spans the stop late by as much.
`sleep_until_ms` needs only the build clock. A node that has not yet heard of a stop counts it as build time, so a thread's `get_time_ms` there can stand still afterwards until the build clock has caught up.
