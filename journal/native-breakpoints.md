# Breakpoints in native code

**Problem** Nearly all code that a build runs is native, and a breakpoint there was refused. A GDB for each command costs 275 ms, and fails tests that use LeakSanitizer or raise `SIGTRAP`.

**Rule** While a build has a native breakpoint, each of its commands is traced, and every process has a trap at each site. Without one, nothing is traced for this purpose.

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
That last run also had two partial stops, against one and none before. The one split on the idle machine lacked one hit, without a timeout; its cause is unknown.

1,000 runs of a test of 1 s on 100 slots took 1.13, 1.14 and 1.23 times their bound there, with 22 to 25 ms of the daemons' CPU time for each. On 8 busy cores they took 1.22 to 1.46 times, and 1.47 to 1.52 while a node still copied each library for each test.

## Open

- A program cannot gain privileges while a tracer without them follows it.

## Details beyond the manual

**Logpoints on the client.** A local process waits until the debugger has the message.
