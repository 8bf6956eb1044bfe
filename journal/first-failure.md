# The first failure is the evidence

**Problem** A crash on the client had a stack only under `ulimit -c`, or in a second run, which passed in 11 of 12 flaky cases. A crash on a node was dropped once a retry
or the run on the client passed. A debugger saw a crash only after the process had died, or not at all. A sanitizer's report left nothing, since it ends with an exit code.

**Rule** Every command has a tracer. When a signal or a sanitizer is about to end a process, the tracer shows it to the debuggers, and then writes its core file.
The first such command of a thread is kept whatever follows. This replaces the decisions of [local-crashes](local-crashes.md), and the kernel's core files of [failed-commands](failed-commands.md).

## What counts

| Event | How the tracer knows |
|---|---|
| A crash or `assert` | A signal that dumps core, and has no handler. A handler that raises it again gets there too, with the first fault on its stack. |
| A fatal sanitizer report | An exit with a code other than 0, whose system call is in a sanitizer's runtime and not in the C library. `PTRACE_EVENT_EXIT` still has all memory, so no trap is needed. |
| A leak report | The same. LeakSanitizer traces its own process first, so the agent lends the threads to that tracer, follows the tracer, and takes them back at its exit. |
| A report after which the process goes on | Traps at `__tsan_on_report` and `__ubsan_on_report`. Only a command that executes a program with those runtimes gets them, and only under a debugger. Without one, ThreadSanitizer's core file is that of its exit. |

`SIGKILL` does not end a thread that waits at its exit, so each kill first releases that hold.

Whether a crash was expected is known only when the command ends, and then the process is dead. The debugger therefore stops unless one of these says so: `check = False`, `WILL_FAIL` or `should_fail`, or a parent
that runs the same program, as in a death test. If such a command fails anyway, the stop for the failure has the core files; of those in death tests only the first eight are written.
A script that expects the crash of another program stops the debugger. In GoogleTest's own 63 tests, the death tests gave no stop, and two Python scripts gave nine. Waiting for the verdict would lose the live process in every wrapped test, such as one under `timeout`.

One failure gave three stops at first: the crash on a node, the same on the client, and the failure of the thread. The later two are now skipped.

## Tracing on the client

| Option | Verdict |
|---|---|
| Raise `RLIMIT_CORE` | Replaces a file named `core`, prints "(core dumped)", and gives nothing with a pipe as the pattern or for a sanitizer |
| The seccomp filter of the nodes, which announces each `ptrace` | Needs `no_new_privs`, so `sudo` fails |
| The traps of native breakpoints at `ptrace` and `exit` | 2 to 4.5 ms for each process, and changes the code of every program |
| Stop at every system call | Two stops for each call, in the tests that run here because they make many |
| **Decide at each `execve`** | Chosen |

- A program that may gain privileges has lost them by the time of that event. It is made to repeat its `execve` at its first system call, and is detached. An unreadable one, such as Fedora's `sudo`, hides its arguments until an injected `prctl` makes it dumpable.
- A program whose file, arguments or `LD_PRELOAD` mention `ptrace`, `TracerPid` or a leak checker stops at its first 100,000 system calls. It is released just before it attaches a tracer or opens a status file in `/proc`. doctest would otherwise raise `SIGTRAP` at a failed check.
- A console edge is not traced, because Ctrl-Z stops the tracer too. Other commands then wait at their next fork or exit, so the client's clock leaves its own suspensions out of their timeouts.

**Left open (crashes-1)** A program that calls `ptrace` by its number or from a library, or reads `TracerPid` without that word in its file or arguments, notices the tracer. So does a GDB that the user attaches from outside. `ALLSTOP_TRACE_CRASHES=0` turns it off.
Linux offers no way to see a crash that a program cannot observe: each of a tracer, a handler and a core limit is visible.

## Keeping it

The node hides the first crashed or timed-out command while its thread goes on, and shows it again at the thread's end. It keeps the thread's recording from that command in memory, and says so in its events, so even a build that succeeds takes a cut.
Failing the thread and running the retry in a new one was simpler for tests, but does not serve `retries` in Starlark. Nothing is logged, since the core file is lost with the node too.

## Repeating a test

A run on a node has private files, so the runs of `--repeat` need no lock. Only the deciding run installs its changes: the first that fails, or the one that completes the count. Letting the last run start alone would have added one run's time.
A run that needs the client is returned to the scheduler, which starts it once no other is in progress. If none has passed on a node by then, all remaining runs are local.
`--rerun-failed` shares the file of `ctest`. Its JSON listing has no test numbers, so a second listing of all tests supplies them after a failure.

## Measurements

All are from 8 shared cores of a virtual AMD EPYC with a load average of 150 to 280. No idle machine was measured.

| `--repeat until-fail:1000` of `sleep` | Time | Bound | Ratio; the target is 1.25 |
|---|---|---|---|
| 1 s, 5 nodes with 4 slots, one run | 58.3 s | 50 s | 1.17 |
| 5 s, 10 nodes with 10 slots, one run | 62.6 s | 50 s | 1.25 |
| 1 s, 10 nodes with 10 slots | 23.0, 28.1, 28.3 s | 10 s | 2.3 to 2.8 |

In the last row the daemons took 47 to 62 ms of CPU time for each run and the client 5 ms. The target needs over four cores for that, which other work was using. It is not shown to be met at 100 runs a second.

| `go test -bench InPlaceTracer ./internal/exec/command`, three alternating medians | Untraced | Traced |
|---|---|---|
| `sh -c :` | 6.7, 4.5, 4.3 ms | 6.7, 8.0, 5.1 ms |
| A script that starts 100 processes | 299, 267, 254 ms | 601, 431, 395 ms |

A process stops about five times, and on busy cores each stop waits for the scheduler twice. Local scripts with many short processes therefore lose 1.4 to 3 ms for each, also without a debugger.
Tests that start hundreds of processes with AddressSanitizer, whose system calls are followed, took 2.0 and 2.5 times as long on the client as under `ctest`, and 0.8 and 1.1 times on a node.

Breakpoints and variables were also tried in the terminal and VS Code in GoogleTest's own suite, and in `glib-compile-resources` during GLib's build. `protoc` was not tried.

## Rows

| Row | End | Test |
|---|---|---|
| A flaky local crash has no stack | Fixed | `TestFailureKeepsItsCoreFileWithoutASecondRun` |
| A retried crash keeps nothing | Fixed | `TestCrashIsKeptAlthoughARetryPasses` |
| The debugger misses a crash on a node | Fixed | `TestFailureStopsTheEditorOnceWithItsProcessAlive` |
| A race or an overflow stops in its frame | New | `TestFirstReportOfARecoveringSanitizerStopsInItsFrame` |
| K33, `timeout` and two crashes | Fixed | `TestLocalCrashUnderTimeoutHasStack`, `TestInPlaceCrashesHaveCoreFilesOnlyIfRecorded` |
| K33, freezing `sudo` | Open | |
| crashes-1 | Open | `TestInPlaceProgramThatCallsPtraceByItsNumber` |
| Filters | Equal to `ctest` and `meson test` | `TestFiltersSelectWhatCTestSelects`, `TestEitherToolRerunsTheFailuresOfTheOther`, `TestSuitesSelectWhatMesonSelects` |
