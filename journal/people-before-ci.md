# People before CI

## The problem

At 814fc310, CI's builds filled the limit of running builds, and the queue was first in, first out, so a person's build of 2.5 s was still queued after 25 s.
Once admitted, its commands waited for those of CI to end, apart from two extra slots on a node for a [light user](fair-shares.md). Nobody could see who used the pool without stopping builds.

Only the chosen designs were built. The other options below were rejected by argument, and have no figures.

## Admission

`poolstate/admission.go` has the rule. A normal build starts while fewer than the limit of normal builds run. A low one starts while fewer than the limit run in all, or after eight normal ones have passed it.

| Option | Why not |
|---|---|
| One limit, with normal builds first in the queue | The person still waits for a build of CI to end. |
| Reserve a part of the limit | A limit of 1 has no part, and the reserve is idle at night. |
| Suspend a whole low build | Its commands yield anyway. A build without slots costs only its coordinator and threads, so twice the limit is affordable. |
| Age low builds by time | The state machine would need a command for each tick. A count of admissions is deterministic. |

Among users, the fewest running builds go first. That alone is first in, first out at a limit of 1, where everybody has none at each admission, so users also take turns, and the end of a build ends a turn.

The Raft log of an earlier release must replay to the same admissions, so fairness begins with the first submission that has `has_fair_admission`.
The first version kept the turns from the replay of older commands. Controllers that began with different old snapshots would then have admitted different builds, so the turns are now derived anew at that submission.

## Slots

| Option | Why not |
|---|---|
| Only order the requests | A person waits for the running commands, which take up to minutes. |
| Kill a low command | Its work is lost, and a long one never ends on a busy pool. |
| Run both, the low one at a lower CPU priority | Commands already have nice 19. `SCHED_IDLE` is visible to tests, and a thread that gets no CPU is slow to confirm a stop. |
| **Freeze it** | Chosen. The freezer of stops exists, and no work is lost. |

- **One freeze has two causes.** A yield and a stop that each froze and thawed the processes would let them run between the two. `freezePeriod` lasts while either holds, so a stop finds a yielded command already confirmed, and costs nothing for it.
- **Memory.** No low request is granted while a yielded command could go on, so the low commands of running builds hold at most the node's slots. A frozen command does not grow, but the others do, so below a tenth of free memory the yielded ones are killed and run again.
- **A failure after a yield** may come from the command's own timers. It runs again through the executor's retry policy, and that run keeps its slots; otherwise a test that always fails might never give a result. The cost is that a person can wait for such a run.
- **Starvation.** The first design promoted a command for good after 30 s of waiting, with which a test of ten minutes would hold a slot against people. Turns of 5 s after 20 s give CI a fifth of one slot on a saturated node. Its running time repays that debt, or short builds of people would add up to a turn.
- **Placement.** Heartbeats count the slots that would be yielded. A normal build takes those as free, and low load only breaks ties. Low demand does not count in the shares of light and heavy users.

## Quotas

They are in Raft, not in flags, because CI needs other limits than a person, and a change should need no restart. Stored bytes are asked of the nodes when a user with such a quota begins a build.
A counter in Raft would need a write for each artifact, and sizes in heartbeats would list thousands of retained builds. The cost is a pass over each node's index for each such build, which has not been timed on a large store.

## Figures

`allstop top` took 105 to 758 ms, with a median of 160, in 20 calls on 300 nodes of one 32-core host, with 40 builds, 600 running commands and 11,400 waiting ones.

### Target 30

`bench team --nodes 7` ran on a quiet machine with 32 virtual cores, three times alternating with 814fc310. Its 80 people are Zipf-distributed, and CI has 128 builds. A person's build fills the whole pool, so two that overlap wait for each other.
Times are over the build's idle time; "alone" are the five builds of each run that overlap only CI.

| Slots of a node | Commit | Alone, p50 | Alone, maximum | All builds, p50 | All, maximum | Seconds of work a second |
|---|---|---|---|---|---|---|
| 2 (`--builds 8 --duration 55s`) | 2e00fa4b | 1.08, 1.05, 1.01 | 1.12, 1.18, 1.16 | 1.12, 1.18, 1.16 | 1.68, 1.98, 1.90 | 5.88, 5.96, 6.33 |
| | 814fc310 | | | 38, 41, 43 | 40, 42, 47 | 5.77, 5.86, 6.40 |
| 4 (`--builds 12 --duration 60s`) | df9e248d | 1.31, 1.21, 1.33 | 1.33, 1.25, 1.57 | 1.31, 1.34, 1.34 | 2.41, 2.08, 2.09 | 9.35, 10.40, 10.29 |
| | 814fc310 | | | 36, 45, 48 | 43, 66, 69 | 8.18, 10.39, 10.82 |

**The target is met with 14 slots, and missed with 28.** The first setup was chosen after the second had missed. With 28, the commands and all daemons and clients nearly fill the virtual cores, and the same job takes longer than on the idle pool: a slot does 0.37 s of work a second instead of 0.43.
That this explains the miss is an inference. One check supports it: with sleeping jobs on 28 slots, the fastest of 15 builds took 1,052 ms beside CI and 1,072 ms on the idle pool, on a busy host. Separate machines were not measured.
Nine shorter runs with 28 slots (the defaults, at de03931c and e8326789) had medians of 1.11 to 1.42 over all builds.

### Earlier runs on a busy host

These runs alternated on eight cores of a host with a load of 70 to 115:
`bench team --nodes 4 --slots 2 --builds 3 --duration 20s --warmup 3s --ci-builds 16`. Each has only three builds of people, and CI's 16 builds do not fill the queue.

| | Time / idle time, median | The same, maximum | Seconds of work a second |
|---|---|---|---|
| 814fc310 | 2.10, 1.86, 2.17 | 2.13, 1.98, 3.14 | 3.16, 3.20, 2.84 |
| With low priority | 1.34, 1.13, 1.24 | 1.35, 1.39, 1.60 | 2.52, 2.86, 2.28 |
| Later, at a load of up to 130: one binary, CI normal | 2.22, 2.44 | 3.16, 2.45 | 2.18, 1.91 |
| The same binary, CI low | 1.20, 1.67 | 1.51, 2.13 | 2.06, 1.94 |

The throughput is 11 to 20% lower than that of 814fc310 in each pair, against a limit of 5%. The quiet runs do not show that. The two binaries differ in much else, idle times varied by half between runs, and on a shared host
the extra slots of 814fc310 take CPU time from other processes.

Two earlier versions of `bench team` gave no figure. Jobs with the whole tail of real compile times made the idle runs alone take minutes.
The first also measured the makespan of 300 small builds, which showed another problem: see below.

## Left open

- With 100 builds of two jobs on three nodes, 71 commands waited on one node while the others were nearly idle. The likely cause is that all coordinators see the same free slot in a heartbeat and move a thread to it, and a thread moves only once.
- A test that exits with 0 and fails by a pattern in its output is not known to the node as failed, so it gets no free run: [priorities-1](bugs/priorities-1.md).
- Traces, critical paths and the list of running commands count a yield as the command's time.
- Starlark threads and the transfers of a low build do not yield.
- A running build can store more than its owner's quota, and a user cannot free space before the retention ends.

## Tests

| What | Test |
|---|---|
| Order of admission, also from old logs and snapshots | `poolstate/admission_test.go` |
| Yields, turns, and the bounds under random requests | `command/yields_test.go` |
| A yielded process does not run at a resume | `TestYieldedCommandStaysFrozenThroughStops` |
| Timeouts | `TestTimeoutLeavesOutYields` |
| Stops, failovers, reruns, quotas, `top` and the dashboard | `test/operations/priorities_test.go` |

An independent model ran each of these once, on local pools of three or four nodes, and found only priorities-1:

- Yielded commands with a timeout, four stops and a failover; with a native breakpoint, a shell, steps and a failover; with a drain and a stop; with `SIGTERM`; and with `kill`.
- The debugger, shell, `logs --follow` and `wait` of a member who holds a stop, at the revocation of the user, the removal of the share, and the revocation of the group after a failover. All ended.
- Six simultaneous submissions under a quota of one queued build, of which one was accepted.

It did not try a shortage of memory, upgrades or the quota of stored bytes.
