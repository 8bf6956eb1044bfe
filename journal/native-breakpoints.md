# Breakpoints in native code

**Problem** Nearly all code that a build runs is native, and a breakpoint there was refused. A GDB for each command costs 275 ms, and fails tests that use LeakSanitizer or raise `SIGTRAP`.

**Rule** While a build has a native breakpoint, each of its commands is traced, and every process has a trap at each site. Without one, no process has a trap, though commands are [traced for their crashes](#the-cost-without-a-breakpoint).

## Design

| Part | Package | Job |
|---|---|---|
| Table | `exec/breakpoints` | The breakpoints of one build on one machine |
| Follower | the same | Runs on the command's one tracer thread, as a `tracing.Follower`. Follows forks, programs and `_dl_debug_state`. |
| Locator | `exec/backtrace` | Finds sites in the unprivileged helper process, once for each query and build id |
| Conditions | `exec/condition` | Compiled by the locator for each site, evaluated by the tracer |
| Hits | `node`, `client/clientagent` | `native_hits.go` holds the native thread until a directive consumes its hit |
| Variables | `debug/gdbmi` | GDB on a core file, through the session that `allstop gdb` uses, so a local process's memory stays on its machine |

| Question | Choice | Rejected |
|---|---|---|
| Kind of trap | `int3` | Debug registers: four addresses are too few for inlined code. Uprobes need root and cannot stop. |
| Passing a trap | A copy of the instruction runs in the padding of the vDSO, with signals blocked | Removing the trap for one step must stop all other threads. Mapping a page needs an injected system call. |
| State of a child | Derived from its mappings and compared with its memory | A copy of the parent's: the child can stop first, and traps can change between the fork and its event. |
| Attaching | During a brief freeze | Seizing running threads can miss one that is being created, which then dies at a trap. |
| Other tracers | Traps at `ptrace` and `exit`; a process with LeakSanitizer is released at its `clone(CLONE_UNTRACED)` | A seccomp filter cannot be added to a command that already runs. |
| Cache | Every command runs | Only a run shows which code a command loads. |
| Hit on the client | An epoch without coalescing | Its request has no reading of the build clock. |

One address can stand for statements of a caller and its inlined callees, so a hit carries the frames of its site.
GCC 12 at `-O2` marked no statement in an instance of a template, and GDB 13 moves such a breakpoint into the next function. In a sequence without marks, every row now counts.

## Measurements

`go test -bench . ./internal/exec/breakpoints`, on 6 shared cores of a virtual AMD EPYC with a load average of 55 to 100. No idle machine was measured.

| What | Three runs |
|---|---|
| A small C++ command without breakpoints | 3.2, 2.6, 3.1 ms |
| With one | 6.8, 4.9, 7.5 ms |
| A false condition | 192, 194, 248 µs |
| The same in GDB 13, run alternately | 425, 420, 412 µs |

On one core a false condition took 167 to 173 µs, and 66 µs in one later run. The aim of 100 µs is not shown to be met.
Before the agent cached the locator's answers for system libraries, a command took 15 to 18 ms against 4.5, at a load average of 115.
Polling for 100 µs after a trap gave 179 to 197 µs against 202 to 296, and nothing on one core. It was dropped.

## One stop for a false condition

The second stop only ended the displaced step. Now each site has a permanent slot in the vDSO's padding, 848 bytes or 20 slots here, with the instruction and a jump back.
A thread that stops within its slot gets its registers repaired then. Branches, and sites without a free slot, keep the displaced step.
A signal that arrives before the instruction must wait for it, or its handler returns to the trap: without that rule, a test counted 162 hits for 101 passes.

| A false condition, alternating, at a load average of 200 | Three runs |
|---|---|
| Before, on 8 shared cores | 1,442, 344, 283 µs; earlier, at a load of 110, 258 and 282 |
| After | 137, 150, 93 µs; earlier 145 and 136 |
| GDB 13 | 735, 803, 350 µs |
| After, with both processes on one core | 48, 53, 49 µs |
| GDB 13 on one core | 223, 233, 227 µs |

What remains is one stop, with two wakeups across virtual CPUs. Less needs the condition compiled into the process.
A breakpoint adds 5.4 to 6.0 ms to a small C++ command on one core. Slots for the loader's hook saved two of its stops, but no time that the noise let show, and were dropped.

[forced-sigtrap](forced-sigtrap.md) and [native-steps](native-steps.md) continue this entry, and close native-1, native-3 and native-4. [staged-sources](staged-sources.md) closes native-5.

## On an idle machine

The figures above mostly showed the load of their host. These are three alternating runs on 32 idle virtual cores. The first two changes were measured in the same runs, but neither acts in the other's benchmark.

| Change | Figure | Without | With |
|---|---|---|---|
| The tracer polls while traps follow within 200 µs | A false condition | 133, 130, 146 µs | 107, 91, 91 µs |
| Sites are cached by the build id, since each sandbox has another device | Time added to a test of one process | 3.8, 3.8, 4.8 ms | 3.3, 3.5, 2.9 ms |
| Threads that a freeze awaits get the agent's priority, rarer polls, and 100 ms in place of 50 | Split storms of 200 hits on 150 nodes, of 30 | 1, 0, 2 | 0, 0, 1 |

A false condition takes 35 µs on one core. The rest is the wakeup of two idle processors, of which polling saves one. On a busy host polling costs 4 to 11 µs, for the polls that fail.
The storm's change matters under load: with 50 nodes on 8 cores at a load average of 110 to 220, 13 and 17 of 20 storms split before, 10 with the priority and the rarer polls, and 2 with the longer wait too, in single runs. The commands had got no CPU time at all.
That last run also had two partial stops, against one and none before. The one split on the idle machine lacked one hit, without a timeout; [see below](#why-storms-split).

1,000 runs of a test of 1 s on 100 slots took 1.13, 1.14 and 1.23 times their bound there, with 22 to 25 ms of the daemons' CPU time for each. On 8 busy cores they took 1.22 to 1.46 times, and 1.47 to 1.52 while a node still copied each library for each test.

## Why storms split

A temporary patch logged the state and CPU time of each awaited thread at each poll. In six runs of 150 stops on 32 virtual cores, 8 to 43 stops had part of a storm, in the order of the 40 to 240 s for which the hypervisor had withheld processors. Each missing process that was read was one of these:

| The thread, during the wait | Cause | End |
|---|---|---|
| Runnable, and its CPU time rose by 1 to 10 ms in one step, for a path of some microseconds | The kernel charges the current thread for a stall of its virtual processor, so the wait took the thread for a busy one | Fixed: one rise counts for half the window at most. `TestOneRiseOfCPUTimeDoesNotEndTheWaitForAThread` |
| Still asleep, 2 to 16 ms after its deadline | The kernel had not delivered its timer | Kept. It has not hit together with the others, and looks like any sleeping thread. |
| Runnable without CPU time for a quarter of the interval | The benchmark's program then omits that storm | Kept |

A wrong guess: that a hit could slip between the tracer's poll and the read of `/proc`. Such a thread is in the state `t`, and was awaited.
In 23,000 waits that ignored CPU time, on a busy host, 11 threads were charged over 1 ms before their hit, each in a single step. A rule of two rises was chosen from that.
Each further rise delays the stop of a busy process with a breakpoint by a tick of the kernel, here 4 ms; that follows from the counter, and was not timed.

| `bench storms --native --nodes 150 --storms 110 --storm-interval-ms 300`, alternating, with that patch | e8326789 | 3b864c62 |
|---|---|---|
| Stops with part of a storm, of 110 | 47, 38, 6 | 2, 2, 2 |
| Time for which processors were withheld | 797, 345, 40 s | 143, 106, 75 s |

The host disturbed the two versions unequally, so those counts overstate the gain. The causes are the better evidence: before, the first missing process had a charged stall in 13 of the 32 storms that were read. After, one of five had, with two rises, and in the other four the process was asleep.
The aim of one stop for every storm is therefore not met on this host. Hits that have happened together always gave one stop, in `Test200ProcessesThatHitTogetherGiveOneStop`.

| Not built | Why |
|---|---|
| Reading the deadline of a sleeping thread from its system call | A relative timeout has none, and each kind of call needs its own code |
| Running on the last processor of each sleeping thread, which proves that its timers have fired | Every stop would wait for a time slice on each busy processor |
| Counting instructions | It needs the right to use `perf_event_open`, and counters that virtual machines often lack |

## The cost without a breakpoint

The aim was no cost. Breakpoints have none, but [the evidence of a crash](first-failure.md#tracing-on-the-client) needs a tracer for every command, and that entry lists the other designs. These are three runs of bc91a10b on 32 idle virtual cores.

| `go test -bench 'InPlaceTracer\|False\|Command' ./internal/exec/...` | Without | With |
|---|---|---|
| The tracer, for a local `sh -c :`, p50 | 1.80, 1.72, 1.80 ms | 2.66, 2.60, 2.66 ms |
| The tracer, for a local script of 100 processes, p50 | 81, 78, 77 ms | 131, 123, 131 ms |
| A breakpoint, for a small C++ command | 2.9, 2.5, 2.6 ms | 6.1, 5.8, 6.2 ms |
| A false condition | | 89, 91, 92 µs |

The limit is thus about 0.5 ms for each local process, which `ALLSTOP_TRACE_CRASHES=0` saves. On a node, [a version without the tracer](command-cost.md) was no faster.
e8326789, with the same code for a false condition, took 99, 87 and 95 µs between those runs. With the earlier 107, 91 and 91, eight of nine runs are below 100 µs.

In a profile of a false condition, at 80 µs, system calls are 82% of the tracer's time, and the wait for the next trap 42%. The expression itself is 6%.
Three calls that read or write the registers again could go, for an estimated 5 µs. That is less than the difference between two runs, and needs a cache that every path of a stop must keep right, so it was not built.

## The cost of the fixes after e8326789

These are three alternating runs of e8326789 and 0a31c0f0, on four virtual cores of a host with a load average of 130 to 200.

| Figure | e8326789 | 0a31c0f0 |
|---|---|---|
| A false condition (`go test -bench False`) | 97, 96, 93 µs | 120, 109, 79 µs |
| GDB 13 in the same runs | 427, 397, 335 µs | 436, 417, 298 µs |
| What a breakpoint adds to a local process (`-bench Command`) | 5.3, 4.5, 5.2 ms | 7.3, 4.8, 4.5 ms |
| To a process on a node, in one test (`bench/breakpoint-cost`) | 3.3, 3.0, 2.8 ms | 3.2, 3.3, 4.5 ms |
| The same, as a test | 2.7, -1.1, 0.1 ms | 3.4, 4.5, 5.5 ms |

A false condition still costs under a third of GDB's. The runs differ by more than the versions in the first four rows. In the last, all three runs are higher, but its negative figure shows its noise, and the tests themselves took 18 to 21 ms against 24 to 26.
The limits of 100 µs and 5 ms were each exceeded in some runs, which an idle host would have to settle.

Six more alternating runs of e8326789 and 391c131e had three virtual cores of the same 32, at a load average of 27 to 94. Compilations shared those cores during part of the first two pairs.

| Figure | e8326789 | 391c131e | Medians |
|---|---|---|---|
| A false condition, µs | 107, 82, 75, 81, 80, 69 | 61, 83, 73, 96, 78, 86 | 81 and 80 |
| GDB 13 in the same runs, µs | 301, 339, 295, 337, 374, 346 | 285, 355, 326, 357, 332, 370 | 338 and 344 |
| A local process without a breakpoint, ms | 4.8, 2.2, 2.4, 2.3, 2.6, 2.1 | 2.3, 2.1, 2.2, 2.7, 1.9, 2.2 | 2.4 and 2.2 |
| What a breakpoint adds to it, ms | 2.9, 3.4, 4.1, 2.3, 4.1, 3.2 | 3.7, 4.1, 3.4, 3.9, 3.1, 3.6 | 3.3 and 3.6 |
| To a process on a node, in one test, ms | 2.3, 3.6, 2.6, 3.0, 3.3, 3.3 | 3.3, 2.4, 3.3, 4.3, 3.3, 3.2 | 3.2 and 3.3 |
| The same, as a test, ms | 4.8, 5.3, 1.4, 4.5, 2.4, 2.7 | 3.2, 3.5, 4.2, 7.2, 3.6, 3.0 | 3.6 and 3.5 |

The medians differ by at most 0.3 ms for a process and 1 µs for a false condition, which is less than the runs of one version do. The higher cost as a test did not repeat.
The new version stayed below 100 µs and a third of GDB's time in all six runs, and below 5 ms in 17 of 18 figures. No idle host was measured.

## Open

- A program cannot gain privileges while a tracer without them follows it.

## Details beyond the manual

**Logpoints on the client.** A local process waits until the debugger has the message.
