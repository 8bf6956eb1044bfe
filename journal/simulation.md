# Deterministic simulation

## Problem

Nine schedules gave a falsely complete stop, or lost a stop's log lines ([epoch-protocol](epoch-protocol.md), [test-reliability](test-reliability.md)).
Reading and flaky tests found them. The simulations of the pure state machines could not, because the defects were in the code that
joins those machines. That code ran only in real time, where the fault suite injects about one fault a second on ten cores, and no run repeats.

## How to make the real daemons deterministic

Only the last option was built. The others were rejected by reading the product and the Go runtime.

| Option | Verdict |
|---|---|
| Inject a clock, network and disk everywhere | It touches every package, and gRPC, bbolt and goroutine order stay nondeterministic. |
| `testing/synctest` | It gives virtual time, but no order of goroutines. Its clock stands still while a goroutine waits for a mutex, and the debugger holds one across a request. It cannot pause one daemon. |
| Compile to WebAssembly | One thread and no preemption, but no `mmap` or `flock`, and still no way to pause a daemon. |
| Patch the runtime with `go build -overlay` | Chosen: a scheduler of 150 lines and about 40 one-line patches. The product has no code for it. |

Owning the scheduler gave more than determinism. A goroutine inherits its process, so `SIGSTOP`, a slow machine and a wrong clock are
each a field, and `net.Dial` knows who dials. The price is a second compilation of everything (140 s of processor time, then cached), and patches that may need work after an upgrade of Go.

| Source of nondeterminism | Treatment |
|---|---|
| Preemption, system calls | No monitor thread, so a goroutine keeps the processor through a system call. Files can therefore be real. |
| Maps whose keys are pointers | All such keys hash alike. Fixing the addresses instead would let every debugging statement change the schedule. |
| Garbage collection | It runs between goroutines, outside virtual time. The digest still depended on its frequency. My first guess, timers that fire during a collection, was wrong. Making weak pointers strong and heap metrics constant, in one change, removed the difference. |
| A clock that stands still | The first run spun in `consensus.sendRead`, which compares two readings with `>=`. Each reading now advances the clock by 1 ns. |

`TestSimulation/ReplaysExactly` runs a seed with and without logging, at two frequencies of collection, and compares a digest of every context switch and every byte sent.

## Ground truth

The workload passes each builtin's result through `observe`, which the simulator adds to Starlark's universe. No stop falls inside a statement,
so the simulator knows exactly what every copy of every thread has done, without reading any state of the product. `node` and `coordinator` were
restructured while this was written, and no check changed.

## Cost

All figures are from a 32-core host with a load average of 20 to 230. A schedule with only disturbances takes about 15 ms of processor time, and one with a failure 100 to 180 ms,
because the pool idles through the verdict and the repair. TLS handshakes took 21% of the first profile. Without their elliptic curves, and with larger initial stacks,
one seed went from 3.4 to 2.4 s. The rest of the profile is flat.

## The nine old defects

Fixes were reverted one at a time in 575ed13, with the simulator adapted to its interfaces. Counts are the schedules before the first find, in one search each.
Today `complete` ignores the thread table, so defects 2 to 6 can no longer be written one by one. The mutant `complete-from-thread-table` restores their common cause.

| | Defect | In 575ed13 | Today's mutant |
|---|---|---|---|
| 1 | A stop is published before `main` is placed | 3,439 | `stop-before-main-is-placed`: 306 |
| 2 | An answer to the probe overtakes the shard's state | 3,004, with the later fix of 4 reverted too, so the find may be defect 4 | `complete-from-thread-table`: 640. `stop-before-shard-state`: **not found** in 3,000 |
| 3 | A move is not announced by its source | Not found in 6,000, with an early set of faults | As 2 |
| 4 | The event of an acknowledged spawn is lost | 2,535 | As 2 |
| 5 | A thread is in transit from an unconfirmed node | 15 | As 2 |
| 6 | A refresh keeps the first listing | 5,193 | As 2 |
| 7 | A refresh admits a node that spawned on an added shard | 828 | `refresh-beside-added-shard`: 608 |
| 8 | Only the first term lists `main` | **Not found** in 5,000 | `main-listed-in-first-term`: **not found** in 30,000 |
| 9 | A report overtakes the state that repeats the log | Unclear: 575ed13 lost shown lines with the same seeds without the revert | None: a line is saved before a client reads it |

Defect 8 needs a failover in the milliseconds before `main` is placed, a pause, and an assignment that arrives after the directive. The check
reports it at once if the assignment is delayed and the defect applies to every term, so what is missing is the schedule.

Defects 4 and 6 survived their first 6,000 schedules. They were found after each connection got its own duration of stall, resets came in the middle of a stall,
and the user refreshed a partial stop repeatedly. Two of the fault suite's ten mutants also survived at first: the simulator had tolerated every failed
request, and rarely read the log twice in one partial stop. All ten are now found, within 2 to 1,701 schedules.

## What it found

| Defect | Change |
|---|---|
| After a reconnection, the session announced a late revision of an epoch that it had just resumed: a complete stop while the build ran | It skips that epoch. |
| A successor restored the epoch before a step that had run nothing. The session repeated the step, although the user was in a later stop, and the build ran | No request is repeated once another stop has followed it. |
| A refresh admitted a node with a thread in a shard that was added during the stop. The thread was omitted, and the resume consumed its hit | That node stays unconfirmed. |
| A coordinator that was cut off from half of the nodes failed its build after 30 s. One that lost all nodes with a label waited for ever | It hands the build over. Of 30 seeds with lasting random cuts, 4 failed after the first change, and 0 of 60 after the second. |
| A reader was cut off from a producer, and took its pool view from the one controller that had declared the producer dead. It asked for a regeneration on the direct route only, for ever | That call uses tunnels, and later reads use the tunnel that worked. Tunnels to every dead node would load the controllers after each failure. |
| A read could skip the only working tunnel for ever. This was my wrong guess at the previous defect, found by reading | It takes the tunnel that it has tried least. |

These remain:

- A hit was lost if its node died before a stop had shown it, because the log recorded the trap at once. A recovered thread also passed all further breakpoints up to its next call.
  The record now accompanies the report, and holds the hit's position. A report that is lost in flight still loses the hit. Recording it at the resume would close that gap, but every
  node that dies during a stop would then repeat hits that the user has seen.
- A lost envelope is sent again only after 1.2 s in which the build runs. With frequent stops, one spawn stayed in flight through 17 of them.
- A stop that a refresh has completed still holds back the late nodes' log lines. If a failover renumbers it, they appear. The check allows that, since the epoch is new.
- A drained node that has not heard of a stop can advance its peers' build clocks, by less than 250 ms at a time. This cause is from reading; the clock was 28 ms ahead.

## A million schedules

The long runs used `--schedules 500 --failure-interval 40 --parallel 10`, at the lowest priority, so one schedule in 40 had a failure.
Together they had 1,022,342 schedules, 2.2 million faults (34,298 of them failures), 1.8 million stops and 191,141 builds, in 8.7 virtual days and 7.6 hours of processor time.

| Commit | Seeds | Schedules | Failed seeds |
|---|---|---|---|
| 904e09f | 760, from 1 | 378,215 | Three defects of the product: seeds 160, 263 and 411. Five reports about the log, where the check required more than the guarantees. |
| 920baeb | 1,290, from 1001 | 644,127 | The consumed hit twice: seeds 1412 and 2105. Three reports where the simulator had not noted its own detach. |
| 74c1e01, with the default flags | 161, from 5001 | 16,100 | None |

No complete stop in these runs omitted a thread. The million was not repeated after the last fix. A fix changes the schedule, so a seed that then passes
proves little, and each fix has a unit test instead.

## A clock that ran through the stops

A later run at c8517b3, with `--seed 7001 --seeds 500 --failure-interval 2`, had 49,935 schedules and one failure: a sleep of under 100 ms took 55 s. A node that has lost its shards gets no directives, so its build clock ran on
through every stop. When the node joined again, its clock stood still until the others had caught up, and so did the sleeps and timeouts of its new threads. After a pause of 30 minutes that would look like a hang.

A node without threads now sets its clock back to the directive's. With a temporary check for a lead of more than 8 s, 12 of 40 seeds failed before that change and none after it. So the defect was common,
and only one seed in 500 reported it, because the simulation requires that timers do not fire early, and has no bound on how late they fire.
