# The stack of a local edge that crashes

## Problem

At 0962a31 every edge ran on a node, which keeps a core file of each crash. An edge now runs on the client unless it is understood, "exactly as under Ninja, and without interception".
Stacks of frozen local commands worked, but a generator that crashed left only the exit code 139. The first version declared that a limit.

## Why the default cannot have both

Between a fatal signal and the release of a process's memory, Linux runs only a tracer, a handler in the process, or the core dump. A command can observe each of them.
The first two rows were built for nodes ([failed-commands](failed-commands.md)), and the verdicts on the client come from reading, not from measurement.

| Option | What differs from Ninja |
|---|---|
| Trace every local command | Without a PID namespace, `TracerPid` shows the client. `sudo` gains no privileges. GDB, `strace` and LeakSanitizer fail, unless a seccomp filter announces them, and that needs `no_new_privs` and outlives the build in daemons. |
| Raise `RLIMIT_CORE` | The kernel replaces a file named `core` in the working directory of the process, which may be an output or the user's. Each crash that a `configure` script expects leaves a file. With a pipe as the pattern it gives us nothing. |
| Preload a handler | It changes the environment, precedes AddressSanitizer's runtime, which must come first, and misses static programs. |
| Sample the signal with `perf_event_open` | Tracepoints need privileges. |
| Run the edge again under a tracer, automatically | A local command may append, install or send mail, and runs once. |
| Trace while a debugger is attached | The build would behave differently just when someone examines it. |

## What was built

Both ways leave the first run as it is under Ninja.

- **The user's own core files.** If the client's `ulimit -c` is not 0, the kernel writes a file in any case. After a failed command the client searches the build directory, or the pattern's absolute directory, and links what it finds into its own.
  Commands run side by side in one directory, so a name and a time do not tell whose file it is. The core's `prpsinfo` has the process group, and each command has its own.
  The stack is then in the stop, in the failure cut, and in `allstop gdb` for a day. It also works if `make` turns the crash into the exit code 2.
- **A restart after a crash is traced,** by the recorder of the nodes. The user has asked for that run, and it works with any pattern. The launcher thread of an in-place supervisor serves all its commands, so a supervisor that was traced is not reused.

Without either, the debugger's notice names both.

## Left open

- A process that has left its group, as under `timeout`, is not matched with its core file.
- Where the pattern is a pipe, `coredumpctl` or Apport has the file, and Allstop does not fetch it. The pattern is global, so no test could set it.
- The traced run has no filter, so a repaired program with LeakSanitizer fails in it. The next restart is not traced.

## Details beyond the manual

**Tracing of local commands.** On amd64 local commands are followed too, except for console edges. A process is released when it gains privileges, as `sudo` does, or uses `ptrace` or reads its `TracerPid`.
While the client is suspended, they wait at their next fork or exit, and so do their timeouts. `ALLSTOP_TRACE_CRASHES=0` leaves them all alone, so that you can attach your own GDB. An untraced crash has a stack only if the kernel puts its core file in the build directory or a fixed one.

**Failed local commands.** They are kept in `allstop/failures` in the user's cache directory, with a copy of the programs and libraries. `gdb` opens one that left a core file or timed out.
