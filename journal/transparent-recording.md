# Recording that a command cannot notice

## Problem

A thread that waits for a seccomp listener sleeps interruptibly, which lets it freeze. But a signal handler without `SA_RESTART` then makes `stat` fail with `EINTR`.
Under a timer, Python's `os.path.exists` was false 30 times in 50,000, and that output was cached. The first repair forced `SA_RESTART` on `SIGCHLD`, and so hung a program that relies on it to interrupt `read`.
32-bit programs, directories beyond `PATH_MAX` and hosts with their own listener failed outright.

## Interruptions

| Option | Verdict |
|---|---|
| `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` | The call is still interruptible until the listener receives it, and afterwards no freezer can stop it. |
| `SA_RESTART` on every handler | `alarm` would no longer interrupt `read`. |
| `SECCOMP_RET_TRACE` for all calls | Exact, but a command could not run GDB or LeakSanitizer, and each call wakes two threads. It is the fallback below. |
| Block the signal until the call has ended, with `PTRACE_SETSIGMASK` | Portable, but an `open` of a FIFO that begins after the signal would block for ever. |
| Trace only the processes that install such a handler | Every shell does. It needs `sigaction` intercepted, and threads seized while they run. |
| **Trace every thread, and edit the result at the signal** | Chosen. Nodes with a piped `core_pattern` already did the tracing. |

At a signal's stop, the interrupted call holds `ERESTARTSYS`. The tracer replaces that with `ERESTARTNOINTR`, so the handler runs and the call is repeated, as if the signal had come just before it.
Only `connect` and the `open` of a FIFO can block by themselves. They keep their `EINTR` if the listener has already answered that very call.
The FIFO test must not look at a path that has not been answered, because the overlay would remember a file as absent before it is fetched.

Tracing adds a fault of its own: an ignored signal now wakes its thread, and `epoll_wait` returns `EINTR`. That result becomes `ERESTARTNOHAND`.

A second fault showed in 17 of GLib's tests. A traced child's pidfd becomes readable while only the tracer can reap it, so `waitid` with `WNOHANG` finds nothing, and GLib reports success for a child that has failed.
Each thread is therefore detached at `PTRACE_EVENT_EXIT`, even during a freeze. The tracer must not seize it again: `PTRACE_SEIZE` waits for an `execve`, which waits for the other threads at that very stop.

When a command attaches to a thread, the agent now releases only that thread. Before, it let go of all, which would have ended the protection of the surrounding shell script.

`TestObservationChangesNoResult` runs these cases as 64-bit and 32-bit programs, under both freezers. With the edit disabled, all four variants fail within 0.4 s.

## The other failures

| Failure | Change |
|---|---|
| 32-bit programs | A table maps each i386 call to the native one with the same arguments, and `socketcall` is unpacked. The view reads the interpreter of an ELF32 file. |
| A working directory beyond `PATH_MAX` | `/proc/PID/cwd` cannot be read then. The agent walks up through `..`, as `getcwd` does, until it can. |
| The host has a listener, so a second one gets `EBUSY` | The same filter returns `SECCOMP_RET_TRACE`, and the tracer hands each stop to the same decoder. Its speed was not measured. |
| No namespaces, no overlay, no seccomp or no `ptrace` | The error wraps `intercept.ErrUnavailable`. A Ninja edge then runs on the client. A tree cannot be shown at its paths without a mount. |

## Left open

- A process that the command itself traces can still get `EINTR`, because a thread has one tracer.
- An ignored signal can shorten a blocking `write` to a pipe, and restarts the timeout of `epoll_wait`.
- ARM64 decides on the restart before the tracer sees the signal, and lets go only if the program counter moves. The agent moves it back by one instruction where that loads the call's number. This is untested.

## Directories beyond `PATH_MAX`

The kernel reports no working directory of over 4,096 bytes, so the agent climbs to one that it does report, and searches each name in its parent. A `configure` script descends 600 levels to test `getcwd`, and each of its calls repeated that search: 58% of the nodes' CPU time.
The agent now remembers such paths by inode. A rename can outdate one, so it is used only if opening it, without links, leads to the same directory.
In three alternating runs at a load average of 135, the edge took 6.6, 6.9 and 6.7 s before, 2.8, 3.2 and 3.3 s afterwards, and 0.3 s without recording. What remains is linear in the depth for each call: that check, and the session's own walk.

Reading that walk showed a wrong answer. `readlink` fails beyond `PATH_MAX`, so a link that the command had created there counted as a plain file, and its target was never fetched and seemed absent. The agent now opens such a path in parts.
