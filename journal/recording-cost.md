# The cost of recording, and of an edge

## Problem

Recording may add 25% to the CPU time of a C compilation, and added 52%. An edge may cost the daemons 15 ms.
A [library inside the compiler](preloaded-library.md) had been removed, because it was a second recorder, in C, with a committed binary.

## The roofline

A reported call costs two context switches: 7.4 µs in `perf bench sched pipe` on one core of this virtual machine. With the listener's system calls and Go's scheduler, it is about 20 µs.
A file of libgit2 takes about 330 ms. GCC makes 6,000 calls for it, so the switches alone are 13%, and the rest is no cheaper after [many attempts](cold-builds.md#on-the-same-cores-not-improved). Only fewer reports help.

| Calls of `cc` for `tag.c` | Made | With distinct names |
|---|---|---|
| `readlink`, to shorten the names of system headers | 2,986 | 311 |
| `openat` | 2,457 | 2,346 |
| `newfstatat`, mostly of a descriptor | 486 | 80 |

The guess was that remembering names is enough. It would remove only half, because nearly all opens differ. But most of them fail at a directory, such as `src/util/bits/`, that an earlier one has found absent.

## Options

| Option | Verdict |
|---|---|
| Let `readlink` pass | GCC would not find an unfetched header, and write its longer name into the output. |
| FUSE, whose dentry cache is such a memo | It had measured 1.28, needs `/dev/fuse`, and its waits cannot be frozen. |
| eBPF | It needs root and cannot make a command wait, so it would be a second recorder. |
| A `SIGSYS` handler | It had measured 1.15, but must own each process's signal mask and actions. |
| Injecting the memo with `ptrace` | Single steps would have to agree with both freezers. |
| **A memo that only the agent writes, behind patched calls** | Chosen |

After 24 reports from one place in the C library, the agent replaces the `mov` before that `syscall` with a jump, through `/proc/PID/mem`, while the process waits for its answer. The target is Go assembly,
copied into the zeros that pad the library's code to a page. It hashes the name, and probes a table for each directory and for the whole name.
On a hit it sets a marker in the unused upper half of an `int` argument, and jumps back. The filter lets a marked call pass, and the kernel performs it as always.

- **There is still one recorder.** The table holds only hashes of what the handler has been told. If the two hash functions differed, calls would merely be reported.
- **The original instruction makes the call,** so native stacks stay whole, unless a stop falls into the hash loop itself.
- **A new directory, link or rename empties the table,** because an old name may then lead elsewhere.
- **Only `cc1` and its siblings are patched.** The routine would crash on an invalid pointer where the kernel returns `EFAULT`, and another program might have threads, or a filter of its own.

## Gain

Reports fell from 5,114 to 1,092 for the mean of 24 files. `TestRecordingCost` in `test/userfiles` runs 16 files of libgit2 alternately on one of three nodes and directly, and subtracts the daemons' idle time.
These are three alternating runs of e851165 on an otherwise idle 32-core virtual machine, in their second round:

| | Without the memo | With it |
|---|---|---|
| The agent, in ms | 123, 122, 125 | 60, 64, 82 |
| All CPU time, over that of the direct run | 1.46, 1.54, 1.56 | 1.36, 1.30, 1.30 |
| The same, without what an empty edge costs the daemons | 1.40, 1.49, 1.51 | **1.30, 1.24, 1.25** |
| That in the first round, which also fetches the compiler | 1.69, 1.63, 1.62 | 1.39, 1.38, 1.36 |

So recording is at its limit, and not safely below it. The last two rows include storing the object and its cache entry. The absent directories were not timed apart from the names.

## An empty edge: missed

In the same runs, `/bin/true` cost the agent 10.2, 11.2 and 11.9 ms, its supervisor 5.8, 6.6 and 6.6, and the controller 1.0 to 1.1. That is 17 to 20 ms against 15. The shell and `true` themselves take 2.4 to 2.8 ms there.
A profile at a load average of 46, where the two took 26 ms, shows no part worth a redesign:

| Part | ms |
|---|---|
| Go's scheduler and `sysmon`, in both processes | 6.1 |
| Mounts: the new namespace, the overlay, and their end | 3.0 |
| Messages between nodes, and the log | 3 to 4 |
| Creating and removing eight directories | 2.3 |
| The calls of the shell and the dynamic linker | 1.5 |
| Tracing | 1.1 |
| Installing the filter | 0.7 |

| Tried | Result |
|---|---|
| Remembering the ids of a supervisor's threads; an upper bound of the memory from `sysinfo` before the exact walk | Kept. They replace 0.5 ms for each edge, and 0.8 ms for each sample, four times a second. Their gains were not measured apart. |
| `GOMAXPROCS=1` for supervisors | 8.3 and 8.2 ms against 8.9 and 8.7. Dropped: each reply would wait for `sysmon` to take the processor from a blocked call. |
| A timer slack of 1 ms for the agent's `sysmon` | 26.5 ms against 29.5 for a trivial compilation. Dropped: the threads that `sysmon` starts inherit it, and a freeze polls every 0.1 ms. |
| Reusing the directories | Not built. Another user's command could leave attributes on them. |

## Left open

- The memo needs x86-64, and a `mov` of the call's number directly before the `syscall`. A C library that opens files through a shared cancellation routine gets only part of the gain.
- A supervisor that is not a Go program, or none at all, would save most of its 6 ms.
