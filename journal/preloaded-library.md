# A library inside the compiler: built, and removed

## Problem

A cold build of libgit2 takes 1.8 times as long as with `ninja`, and the target is 1.05. Each system call that names a path costs two context switches.
[Command views](command-views.md) and [cold builds](cold-builds.md) found that no change to the handler helps, and named one way out: code inside the command that spares it the switches.

## What was built

Commit 50fd492 preloaded a C library of about 100 lines into compilers, and 5d98e5f extended it to gcc's driver and to `ld`.

- The agent prepared the paths that the node's last compilers had used, and put them into a hash table in shared memory.
- The library replaced `open`, `stat`, `fstat`, `access` and `realpath`. For a path in the table, it set a flag there. It then returned `ENOENT`, or made the call with a marker that the seccomp filter let pass.
- Every other call was intercepted as before. A wrong prediction or a static program cost time, and lost no dependency.

## What it gained

These are alternating cold builds of libgit2's `git2_cli`, on six cores that also ran three controllers and three nodes. The 32-core host was shared, at a load average of about 120.

| Version | Time | CPU time in the kernel | CPU time of the agents |
|---|---|---|---|
| `ninja -j6` | 8.6, 9.0, 7.7 s | 6.5–7.4 s | |
| With the library: the parent of 559538d | 12.9, 12.0, 12.7 s | 15.8–17.2 s | 10.6–11.4 s |
| Without it: 559538d | 14.9, 14.3, 16.1 s | 26.2–28.0 s | 18.7–20.7 s |

The guess was that the switches are nearly the whole gap. The library closed a third of it: from 1.7 times `ninja` to 1.5.

## Why it was removed

Commit 559538d removed it.

- Accesses were recorded twice, once in Go and once in C, with the table's layout and hash function in both. A difference between the two would be a stale hit.
- It needed a committed binary, because `go build` must work without a C compiler.
- It served only x86-64 with glibc.
- The target was still missed by far.

## What remains

`perf record` covered the six cores during a whole cold build without the library: 46 s, against 27 s for `ninja`.

| Share of the six cores | |
|---|---|
| The commands, with their side of each switch | 64% |
| The seccomp listener | 13% |
| The rest of agents, controllers and client; no part is above 2% | 12% |
| Supervisors | 2% |
| Idle | 8% |

An intercepted `stat` takes 14.6 µs. `perf stat` counts 2.1 switches for each, and one migration in 370 calls, so the kernel already hands the processor over directly.
The two switches alone take 6.0 µs in `perf bench sched pipe`. For 6,600 calls that is 40 ms, or 15% of a compilation, so no design with a notification for each call reaches 1.05 on this machine.

The idle time looked like a lack of CPU slots. Nine slots in place of six cut it from 13–15 s to 9–10 s for `git2_cli`, but the build took 17.5, 17.3 and 16.7 s against 16.9, 17.3 and 17.8.

The kernel can record paths without a switch only through eBPF. That needs root and cannot make a command wait, so the whole tree would have to be on the node before the command starts.
It is the next thing to try for pools whose agents run as root, and would again be a second recorder.
