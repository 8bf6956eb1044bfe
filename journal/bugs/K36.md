# K36: checks with exemptions that hide bugs

Ids: K36. Tier 1. Status: fixed

**Found by** the project's own journal.

**Symptom.** The simulation looked for omitted threads only in `main` once a node had failed, and for missed breakpoints only in threads that had never moved. It checked no hit count, logpoint, outcome of a step or message to a moved thread.
A pause had no bound beside a controller's fault, two mutants were not found, and about 15 tests refresh until a stop is complete.

**Cause.** The first exemption covered K1. The others date from before hits were durable.

**Fix.**

| Check | Now |
|---|---|
| Omitted threads | Only a stop that names its unlisted nodes is exempt. |
| `breakpoint()` | Each one is shown, also across moves, drains and recoveries. No hit is shown again after a resume, unless its thread was recovered before an expression had been evaluated in it. |
| Hit counts and logpoints | A third of the builds have one of each from their start. One in five passes must hit, and each must be logged once. |
| Steps | The next stop completes or cancels each confirmed step. |
| The cut | It includes numbered messages to threads that move. |
| A pause beside a controller's fault | The simulation allows 5 s from the end of the time that it grants for a failover. The fault suite allows 15 s: 5 s each for the failover, the thread lists and the stop. |
| The log after a partial stop | It may gain only lines of threads that the earlier revision did not show as stopped, also if a failover has renumbered the epoch. |
| A silent node beside a controller's fault | It is checked every 250 ms. No thread may be shown as stopped on it 5 s after its last contact and the last start or end of that fault. |
| Stops without a refresh | Each seed ends with 20 pauses of a healthy pool, some beside a stalled disk. Each must be complete when it is announced, within 300 ms, unless a thread computes for 150 ms without a safe point. |

The first six showed [stops-5](stops-5.md), [stops-6](stops-6.md) and [stops-7](stops-7.md). With those fixed, 12,000 schedules passed, with 782 drains, 13,412 passes and 8,231 steps.

One of 200 seeds with a failure in every second schedule failed its build with "cannot be proved complete". A node had lost power while the coordinator was cut off from some members for 45 s.
Probably one of those was the owner of a log that this node backed up, which makes two failed nodes. It was not traced further.

The simulation still finds neither mutant in 2,400 schedules with a failure each. Unit tests do: `TestSuccessorWaitsForThreadsOfLiveNode` and two others fail with `stop-before-shard-state`,
and `TestMainIsListedBeforeItsShardOpensInEveryTerm` with `main-listed-in-first-term`.

The last three were added after an independent check, and showed no bug in 140 seeds of 40 schedules with a failure in every second one.
Two first versions of the last check were wrong: a command cannot freeze while it waits for a stalled disk, and a hit can open the epoch before the pause.

Tests on real processes still refresh or repeat a partial stop, `TestStopIsCompleteDuringAStalledWrite` among them, because a loaded host can make any stop partial.
The strict check is in virtual time instead. It finds the mutant `report-after-deadline`, which delays one report in four.

**Test.** `hit_checks.go`, `stop_checks.go`, `inspections.go` and `fault_free_stops.go` in the simulation.
What is left: `TestSimulation/FindsStopBeforeShardState`, an expected failure, runs 20 schedules with a failure each on that mutant. The other remainders have no such test.

**Cost.** That test builds the simulator a second time.

**Closed.** Fixed: directed failovers find both mutants, and a pause in the fault suite gets 5 s from the end of the failover. See [the decision](../frozen-log-and-two-clocks.md).
