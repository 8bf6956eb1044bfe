# Showing a command its trees, and recording what it uses

## Problem

A Ninja edge does not declare its headers, and names files by the user's absolute paths. Copying every header of a project
cost 0.5 s a command. A cache that is never stale also needs every path that a command used, on the node too, and every lookup that failed.
The budget for all of it was 5% of a cold build. It had to work without root, and a command that waits for a file had to freeze at once.

All figures are from one 32-core virtual machine with Linux 7.3 that was shared, at load averages from 120 to 170. The benchmark had a raised scheduling weight.
They show ratios at best, and should be repeated on an idle machine.

## Options

`BenchmarkCompile` in `internal/exec/fileview` runs each compiler command of a real project in every variant in turn. These are 30 commands of libgit2 with gcc,
in ms for each, from three concurrent runs. Commit 904e09f has the FUSE variants, which use hanwen/go-fuse. They are lower bounds: they have no sandbox, and neither record nor fetch.

| Variant | ms | Records the node's files |
|---|---|---|
| No sandbox | 292, 264, 267 | |
| The sandbox alone | 286, 287, 280 | |
| FUSE for the trees | 320, 332, 339 | No |
| FUSE for everything | 377, 372, 380 | Yes |
| FUSE as an empty top layer of an overlay, which sees each lookup once and no read | 330, 357, 337 | Yes, but cannot tell `stat` from `open` |
| **Overlay, filled from seccomp user notifications**, in the sandbox | 366, 370, 384 | Yes |

FUSE is not faster by much once it records everything, and fails two requirements. This host gives `/dev/fuse` to root only. And a request that the server has read
is a sleep that only a fatal signal ends, so neither freezer could confirm a stop during a fetch. A seccomp notification is an interruptible sleep, and the call restarts after the thaw.

| Not built | Why |
|---|---|
| `ptrace` | A process has one tracer. The signal freezer, GDB and LeakSanitizer need it. |
| `LD_PRELOAD` alone | It misses static programs and calls inside libc, and so gives stale hits. |
| fanotify, eBPF | The first reports no failed lookup. The second needs root, and cannot make a command wait. |
| Hard links without an overlay | A write would change the file for other commands, and each command would pay for a link and an unlink of each header. |

## The budget is missed for short compilations

| Project | No sandbox | Sandbox | View | View / no sandbox |
|---|---|---|---|---|
| libgit2, C | 292, 264, 267 | 286, 287, 280 | 366, 370, 384 | 1.36 |
| Ninja itself, C++, 16 commands | 1036, 1104, 1133 | 991, 1018, 1128 | 1048, 1092, 1161 | 1.01; 1.05 times the sandbox |

The guess was 3,000 calls at 6 µs. For one file of libgit2, gcc makes 6,600: 3,098 `openat`, of which 2,642 fail in the include path, 2,955 `readlink` to shorten
the names of system headers, and 547 `newfstatat`. They name about 860 different paths. An intercepted `stat` takes 13 to 15 µs (`BenchmarkCall`), and a plain one 2.7.

The floor is two context switches, for which `perf bench sched pipe` measures 6.0 to 6.6 µs here. That alone is 40 ms, or 15% of such a command. No change to the handler helps:

| Change, in µs for a call, three alternating runs | Before | After |
|---|---|---|
| `RawSyscall` for the requests that do not wait | 13.7, 15.0, 13.9 | 15.3, 14.5, 14.2 |
| That, and a blocking receive without `poll` | the same | 13.3, 14.1, 13.9 |
| A blocking receive on a `SCHED_FIFO` thread | the same | 13.8, 14.3, 16.2 |
| Slices of 100 ms, in case each switch reprograms a timer | 15.9, 14.8, 15.0 | 14.9, 15.1, 14.9 |
| A handler that does nothing, not even read the path | the same | 10.7, 10.9, 10.4 |

None was kept. Only fewer switches can close the gap. The candidate is code inside the process that repeats a known lookup with a marker that
the filter lets pass, and leaves all else to the notification. That would turn 6,600 switches into about 900, but needs machine code in every command.

## What else mattered

- **Two lower layers.** The first manifest is equal for all commands of a build, so its files are created once for each node. Only outputs of earlier edges cost a hard link for each command.
- **Layers of a tree** are copy-on-write B-trees. A chain of 2,000 layers with 32,000 entries allocates 1.8 KB for each entry.
- **`EINTR`.** A signal ends the wait for a notification, and dash handles `SIGCHLD` without `SA_RESTART`. `test -f` then fails for a file that exists: `TestExitsOfChildrenInterruptNoCall` failed
  10 times in 10. The agent now adds the flag to actions for `SIGCHLD`. Doing that for every signal would keep `alarm` from interrupting a read, and `WAIT_KILLABLE_RECV` leaves a window and blocks the freezers.
- **The first `execve`** is the one call that a freeze waits for, so its program and interpreter are fetched before the start.
- **A lost input** needs a CPU slot for its regeneration, which the waiting command may hold. The command is killed, and begins again once the file is back.
- **File times** are the user's. With one fixed time, Python would accept the `.pyc` of an edited file of the same size.
- **The agent sees more than the command.** The first version recorded paths below directories that the command's account cannot search, and accepted a root at `/proc`, where the supervisor writes.
- A test that runs random scripts in a view and in a real directory found one bug: a directory of the first layer that had become a file.

## Left open

- Listing a directory fetches all its files, and `stat` fetches the content. [Cold builds](cold-builds.md) adds the prediction of undeclared files.
- A root that the node lacks costs one bind mount for each entry of its deepest existing ancestor. With one root below `/` and one below `/usr`, `/bin/true` takes 7.7 to 9.3 ms (`BenchmarkStart`).

## Details beyond the manual

**Commands that cannot be recorded.**

| The command | Result |
|---|---|
| Uses a system call newer than Linux 6.10 | The call fails with `ENOSYS`, as on an older kernel. |
| Mounts a file system or changes its root; runs a 32-bit program on ARM64; uses `ptrace` on a host that has its own seccomp listener, as WSL 2 can | A Ninja edge runs on your machine, a command with a tree fails with the reason, and any other is not cached. |
