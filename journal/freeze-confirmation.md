# Confirming that native commands are frozen

## Problem

A stop counts only when the kernel reports every process of the build as stopped. Neither `SIGSTOP` nor the
cgroup freezer stops a runnable process: each sets a flag that the process acts on when it is next scheduled. On a
saturated core that is a round of the run queue, and an epoch waits for the slowest of 300 nodes.

The floor is one context switch for each thread, plus a few system calls: well under a millisecond.

## Method

`BenchmarkFreeze` in `internal/exec/command`, with `GOMAXPROCS=2 taskset -c N`, so that the agent and all commands share
one core. It freezes 2 commands (a shell and its busy child each) beside 4 of another group, 300 times. Times are in
milliseconds from `Freeze` to the closed channel. The machine was a 32-core virtual one with Linux 7.3 (EEVDF,
`HZ=250`), shared with other work; variants ran at the same time on different cores. With 300 rounds, p99 is rough:
the same variant gave 8.0, 8.4 and 6.7 in three runs.

Commit `bb675ef` has every variant behind `EXPERIMENT_*` variables.

## Each change alone

The baseline runs commands at nice 19 and polls every 100 µs.

| Change | Privilege | cgroup p50 | p99 | signal p50 | p99 |
|---|---|---|---|---|---|
| Baseline | no | 10.1 | 31.2 | 17.1 | 142 |
| Poll every 1 ms | no | 8.3 | 32.2 | 12.6 | 37.7 |
| `SCHED_IDLE` | no | 10.1 | 83.1 | 14.7 | 55.6 |
| Commands have a 100 µs slice (`sched_runtime`) | no | 6.9 | 23.3 | 9.6 | 28.5 |
| Commands have a 500 µs slice | no | 8.1 | 23.4 | 9.5 | 23.7 |
| 100 µs slice only for the threads that must stop | no | 8.0 | 32.1 | 16.0 | 42.5 |
| Freeze the other group too, until confirmed | no | 4.2 | 11.6 | 16.0 | 28.0 |
| **Nice -20 for the threads that must stop** | yes | 1.0 | 8.0 | 2.1 | 9.2 |
| The same with a 100 µs slice | yes | 1.2 | 7.9 | 2.0 | 9.1 |
| `SCHED_FIFO` for the threads that must stop | yes | 1.0 | 8.6 | 1.8 | 9.3 |

The baseline's 142 is probably interference: later runs gave 47 to 74.

## A busy process of normal priority

An agent that interprets Starlark for another build is such a process, and so is anything else on a laptop. With one
on the core, beside 2 other commands (100 rounds):

| Commands | cgroup p50 | p99 | signal p50 | p99 |
|---|---|---|---|---|
| Nice 19 | did not finish in 19 s | | 362 (30 rounds) | 672 |
| Nice 10 | 45 | 88 | 55 | 88 |
| Nice 10, 100 µs slice | 33 | 50 | 43 | 68 |
| Nice 5 | 13 | 44 | 20 | 52 |
| Nice 19, raised to -20 | 0.9 | 8.4 | 2.4 | 13.2 |

Without the boost, nice 19 misses the epoch's deadline every time, and healthy threads would be shown as unconfirmed.

A lower priority was meant to let the agent preempt commands. It makes little difference to how late the agent wakes
from a timer (cgroup freezer, with the boost):

| Commands | Late by, p50 | p99 |
|---|---|---|
| Nice 19 | 2.3 | 6.3 |
| Nice 10 | 2.3 | 6.7 |
| Nice 19, 500 µs slice | 1.0 | 8.0 |
| Nice 10, 500 µs slice | 0.9 | 7.8 |
| `SCHED_IDLE` | 0.3 | 9.1 |

## Choice

Commands run at nice 10 with a 500 µs slice, and an agent that may do so raises the threads that must stop to nice -20
until they have. They execute no user code at that priority. The threads of the agent that freeze them were [raised later](saturated-agent.md#on-a-saturated-core). Three runs, each on its own core:

| | Baseline p50 | p99 | Chosen p50 | p99 | Maximum |
|---|---|---|---|---|---|
| Root, cgroup | 11.8, 9.9, 10.8 | 38.6, 28.1, 30.1 | 1.1, 1.0, 1.1 | 5.4, 5.7, 7.6 | 9.6 |
| Unprivileged, signal | 16.8, 14.5, 15.9 | 46.6, 53.8, 74.0 | 10.2, 10.8, 10.4 | 26.2, 28.4, 27.8 | 32.5 |

These baseline runs met a burst of other load (load average 300), and the chosen design ran after it, so the first table
is the fairer baseline. In that burst, two unboosted freezes at nice 19 took 8 and 14 seconds.

Root with signals takes 2.2 at p50 and 5.9 at p99. If commands start and exit every 30 ms of processor time, p99 is 9.1
with the cgroup freezer, 9.2 with signals and 37 without privilege. Unprivileged beside a busy process of normal priority,
p50 is 44 and the worst of 30 rounds was 468. Production nodes should have `CAP_SYS_NICE`.

Rejected:

- **`SCHED_IDLE`** was the first guess. It wakes the agent soonest at p50, but its weight is a fifth of nice 19's, and
  it had the worst tails: with the boost, p99 was 12.8 against 8.4 in the same run.
- **`SCHED_FIFO`** gains nothing over nice -20, and needs a real-time budget in the agent's cgroup.
- **Freezing other builds for a moment** is the best way without privilege, but only with the cgroup freezer, and an
  operator who can delegate a cgroup can grant `CAP_SYS_NICE` as well. With signals it gains little, and other builds'
  commands would see `SIGSTOP` and `EINTR` because of a breakpoint that is not theirs.
- **Nice 5** leaves the agent too small a share beside several commands. This is a judgement; its cost was not measured.
- **Taking a pending signal as confirmation** would cost nothing, but a thread preempted inside `write` would complete
  the call after the stop was reported. Not built.

The remaining tail comes in steps of the 4 ms tick, and is as large as the agent's own lateness from a timer, so it is
probably the agent that waits and no longer the commands. A run with the agent under `SCHED_FIFO`, meant to check that,
produced no result within its 19 s limit. Untried: one scheduling entity for all commands (`cpu.weight`), because this
machine's cgroup v2 hierarchy has no `cpu` controller. The cost of the short slice in compiler throughput is unmeasured.

## Starting commands

Commands must die with an agent that receives `SIGKILL`, and without cgroups only a subreaper can find a double-forked
descendant. So each command needs a helper process. Executing the 33 MB `allstop` binary takes 17 ms (`allstop version`,
50 runs), ten times the start of a command, so supervisors are reused and exit after 10 idle seconds. `BenchmarkRun`
measures the whole life of `/bin/true`, with its three directories:

| | Three runs, ms |
|---|---|
| `os/exec`, no directories | 1.72, 1.66, 1.69 |
| Reused supervisor, signal freezer | 3.64, 3.70, 3.39 |
| Reused supervisor, cgroup freezer | 4.08, 4.08, 4.48 |

Each supervisor keeps one cgroup for all its commands and forks into it with `CLONE_INTO_CGROUP`. It stays in the agent's
session, because `setsid` creates a scheduler autogroup, which competes with the agent as an equal.

## One command that does not confirm

On a stalled disk, a stop of the tutorial's build had 99 unconfirmed threads on two nodes. A node had one flag for all commands of a build, so one process in
uninterruptible sleep also marked the threads that only waited for a CPU slot. Each thread now depends on its own command.

The same flag hid a worse case. A regeneration's command has no thread, so if no other thread of the node was in `run_command`, the report named nothing and the stop
counted as complete. The node now sends no report until that command has confirmed. A field for it in the report was not built: a debugger shows only threads.
If the node has no thread at all, the stop still counts as complete, as it does with a silent node without threads.

## Details beyond the manual

**Signals.** Neither method sends a signal, with one exception. Without a cgroup, a process that has a sanitizer or cannot be traced gets
`SIGSTOP` and `SIGCONT`, and one under the command's own debugger gets `SIGURG`.
