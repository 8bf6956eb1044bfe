# The CPU time that a command costs

## Problem

The client and the daemons added 34 ms to a trivial compilation at 814fc310, and distcc 19. The target is 7 ms. The roofline is 1.6 ms: a process in new namespaces, a round trip and four small files.
`bench/command-cost` measures both in one run, and compares all objects with Ninja's. [Performance](../docs/performance.md#the-cost-of-a-command) has its figures. **The target is missed.**

## What each change gains

These are the samples of `perf` in the changed functions, in ms for each of 600 commands, before and after. Each is one run on a host with a load above 60, which inflates all of them.

| Change | Before | After |
|---|---|---|
| Large inputs are verified by their page table, read from `pagemap` | 6.8 | 1.3 |
| The same with `PAGEMAP_SCAN`, which touches no page descriptor | 1.3 | 0.45 |
| A compiler starts without `sh -c` if the shell would only split words. Its tracing and lookups go too, and were not timed apart. | 1.8 | 0 |
| The overlay covers the root, in place of `pivot_root` | 0.7 to 3.6 | Under 0.2 |
| A test's copies of its files, which have one link each, stay in their layer | 2.2 | Under 0.15 |
| A volume's files end with their tmpfs | 0.69 | 0.22 |
| The filter is a search tree | 0.68 | 0.31 |
| Core files are sought only after a crash signal | 0.38 | 0 |
| A supervisor waits for `SIGCHLD`, and reserves threads for four commands; timed together, in its scheduler | 1.5 | 0.8 to 1.3 |
| The listener needs no `poll` since Linux 6.11 | 1.36 | 1.23 |

Two costs belong to a build or a process. The client hashed every neighbor of a small library that had its extension, such as 116 MB of `libLLVM-15.so.1`; `strace` showed that, and the gain was not timed.
Two patterns took 2.4 ms at the start of each process, and so of each supervisor.

## Verifying an input

A node must notice that its copy of an input is damaged before the result is used or cached. The rejected options were judged by reasoning.

| Option | Verdict |
|---|---|
| The file's stamp alone | It misses a disk that returns other bytes. |
| One verification for several commands | It delays results, or lets a wrong one reach the client. |
| fs-verity | It needs a feature of the file system. |
| `mlock` | It needs a limit that accounts lack. |
| `mincore` | It cannot tell a page that has stayed from one that was read again. |
| **The stamp, and a mapping that nothing touches** | Chosen. An eviction removes the page from that mapping for good, so a complete page table proves that the disk was not read. |

Small files are still read. A bit that flips in memory, in the page cache as in the compiler, goes unnoticed.

## The root

`pivot_root` visits every thread of the host while it holds the lock of the task list. On a host with few threads that is cheap, so earlier profiles had missed it.
With many local nodes it also made forks, exits and `waitid` spin. `chroot` costs an agent of root one more capability, in a release that already asks for another.

## What is left

The profile is flat now. On the same loaded host, without the compiler's own share of the interception:

| Part | ms |
|---|---|
| About 240 reported calls | 4.0 |
| Go's scheduler, `sysmon`, stack growth and collection, in the node and the supervisor | 4.3 |
| The supervisor's namespaces, mounts, filter and fork | 2.6 |
| Tracing, with its thread | 1.3 |
| Storing the output and the cache entry; fetching the source | 1.9 |
| The rest of the node: messages, the log, the sandbox's directories | 5 |
| The client | 4.4 |
| The controller | 1.8 |

The interception and the tracing alone come close to the target, and the rules need both: a node learns what to fetch and what a result depends on from the first, and gets a crashed process alive from the second.

The guess that the tracer is a large part was wrong. A version without the `PTRACE_SEIZE` of `startWatcher` added 23, 28 and 31 ms on an idle host, beside 27 and 29 with it, and 42 in a disturbed run.
It was dropped: a crash then leaves no stack where `core_pattern` is a pipe, and a signal fails a reported call with `EINTR`.

| Idea | Why it was not built |
|---|---|
| Letting `fstat` pass, which is a fifth of the calls | The C library makes it as `newfstatat` with an empty path, and a filter cannot see that the path is empty. |
| Following a local program with AddressSanitizer only from its `exit` | It needs the traps of native breakpoints, which cost more than the 230 calls of a short test. |

## Local builds are still slower than at 814fc310

json-c without a pool, in seconds of CPU time, in two alternating runs at a load of about 100:

| | Cold | One edit |
|---|---|---|
| `ninja` | 3.7, 4.0 | 0.94, 0.96 |
| 814fc310 | 4.0, 3.9 | 0.94, 1.00 |
| Before these changes | 5.9, 5.9 | 1.80, 1.70 |
| After them | 5.7, 5.2 | 1.95, 1.45 |

On an idle host, a trivial local compilation costs 13 to 21 ms more than under Ninja, and cost nothing more at 814fc310. Half of the client's share serves the reported calls.
A link makes 560 reported calls, half of them distinct, so a memo would save little. That is the price of [observing local commands](local-observation.md).

## A real project

libarchive without its tests, as CPU time over Ninja's, in three alternating runs at loads of 70 to 180: 1.48, 1.20 and 1.20 before these changes, and 1.31, 1.18 and 1.21 after them. That shows no gain beyond the noise.

## A trap in measuring

`perf record` without `-N` adds a hard link to each profiled program. That changes its ctime, and sends a test that uses it to the client.

## The wait for `SIGCHLD` is reverted

In a run of the quick tests on two cores, as a user other than root, a supervisor outlived its killed agent. Its first process was a zombie, and a `SIGCHLD` sent by hand ended the supervisor at once.
Where the signal was lost is unknown; the agent was that process's tracer. The supervisor blocks in `wait4` again, so a command's cost is up to 0.7 ms above the figures here. `TestExitIsSeenWithoutASignal` uses a child without an exit signal.

## An independent test

Two changes gave other results than 814fc310. Both are fixed, each with a test.

- **Without its shell, a compiler was another program** if `PATH` had `link/../bin` or `missing/../bin`, because the node removed `x/..` from the text. The classifier did the same, and so took a wrapper in that directory for a known tool. Both now resolve it as the kernel does.
- **A core file became an output** if a seccomp filter had killed the process, since the tracer sees no signal then. The status at the exit now counts too.

Eighteen other compilations equalled Ninja's: relative, empty, unexecutable and broken entries of `PATH`, a script without `#!`, a missing program, an error, an assignment, `exec`, a comment, and a build directory behind a link.
No wrong result or cache entry followed from a large header that was damaged through a mapping with its time restored, or in the disk image below the page cache and then evicted, nor from a damaged copy in a test's layer.
Tests that call `unshare` ran on the client and passed, and `..` did not leave the new root. A test of bubblewrap ran on the client for another reason, so it showed nothing.

## Beside the peers

The table in the manual is from `bench/command-cost ALLSTOP --rounds 1 --rows ninja distcc icecc allstop allstop-warm ccache ccache-warm allstop-local`, with `--files 600`, and with `--project` and `-DCMAKE_BUILD_TYPE=Release -DBUILD_TESTING=OFF` for libuv.
In the third run of 19e78280 the machine waited 55 s for its host, and that run has most of the upper bounds. For libuv, Allstop added 93, 125 and 108 ms to each object, distcc 37, 20 and 36, Icecream 80, 66 and 67, and 814fc310 126, 142 and 103. So a real file, with its headers, gains less than a trivial one.

The rows of Bazel (`allstop-bazel` and `other-bazel`, at 514f9cea) ran on a host with a load of about 40, on which `ninja` alone took 21.7, 19.1 and 10.7 s of CPU time. Against the `ninja` of the same round, Allstop added 49, 48 and 49 ms, and Buildbarn 18, 9 and 17.
Buildbarn (bb-remote-execution 13313e6) had three workers with two slots each, and neither TLS, a sandbox nor a record of the files outside the input root. It refuses Bazel 7, so both rows used Bazel 9.0.0.
