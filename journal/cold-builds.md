# Cold Ninja builds

Cold builds missed their target twice. LLVM's 1,033 edges took 208 s on 100 real one-core machines, although their commands add up to 58 s for each machine.
On one host, libgit2 took 1.6 to 1.9 times as long as with `ninja`.

The diagnosis of the first comes from that build's trace. **All gains below were measured on one shared 32-core host, at load averages from 40 to 220, with simulated links.**

## What the trace showed

The guess was that headers, which arrived one round trip after another, were the main cost. They were the smallest of three. For about 130 of 200 s, fewer than ten commands ran.

| Finding | Cause | Change |
|---|---|---|
| Five compilations queued on one node for up to 99 s. For the last 50 s of that, over 90 nodes were idle. | A job stopped counting against its node's free slots after 50 ms. A node that took 2 s to prepare a job therefore kept attracting threads, and a thread moves only once. | A job counts until its inputs have arrived. An edge that has moved ranks before those that still can. |
| Archive steps took 3.4 to 6.5 s each, and about a dozen follow one another. | Each ran on another node, and fetched CMake with over 70 MB of libraries. One that ran on a node which had them took 0.6 s. | A result names the large uploaded programs and libraries that it read. Once two edges have named one, each later edge makes its node fetch it in the background. |
| Undeclared files arrive one by one. | The compiler looks them up in turn. | The node prefetches the siblings of used files, and the dependencies of an outdated cache entry, 16 at a time. |

Reading the code found a fourth: an edge of the critical path that became ready waited behind those already queued, and ties between nodes' queues always went to the first shard.
Commands now have a priority, which orders each queue and the moves.

A prediction only fills the node's artifact store. Layers and dependencies still follow the command's own calls, so it cannot cause a stale hit.

## Gains

**Siblings.** `BenchmarkColdNode` in `internal/exec/fileview` preprocesses files of `llvm-tblgen`, with a round trip of 3 ms, 10 ms for the first contact with each of 100 peers, and 20 MB/s.
It does not simulate the CPU time of a transfer.

| On an empty node | Wait for files, before | After | Fetched before | After |
|---|---|---|---|---|
| The first command | 1,114; 1,161; 1,102 ms | 260; 227; 219 ms | 85 files, 1.3 MB | 338 files, 3.6 MB |
| The first ten | 1,381; 1,355; 1,356 ms | 370; 337; 301 ms | 117 files, 1.7 MB | 358 files, 3.8 MB |

The trigger is one command's second file with the same directory and extension. With the first, each source file would fetch all its neighbors. The prediction from a cache entry was not timed.

**Priorities.** A chain of 30 edges of 0.1 s ran among 500 that sleep for log-normal times, on 40 nodes with one slot:

| Order of moves | Total wait of the chain | Longest wait |
|---|---|---|
| Longest queue, six runs | 6.4 to 11.8 s | 0.95 to 1.83 s |
| Longest queue, then earliest spawn; dropped | 6.5, 6.9, 5.9 s | 0.40, 0.43, 0.41 s |
| **Priority, then longest queue** | 3.4, 3.7, 3.5 s | 0.24 s each time |

The whole build took about 16 s either way, because that chain was not its longest path. Before an edge has run once, its priority rests on the size of its input.

**Together.** `TestColdBuildOverSlowLinks` in `test/ninja` has LLVM's shape, on 20 nodes with a round trip of 3 ms and 40 Mbit/s for each pair. The last column has one archive step and a tiny tool.

| Version | Whole graph | Without the archive chain |
|---|---|---|
| Before | 37.7, 43.4, 34.5 s | |
| With priorities | 29.9, 34.3, 66.9 s | 19.4, 14.2, 9.3 s |
| And slow jobs counted | 36.7, 43.2, 35.2 s | 14.2, 14.1, 16.1 s |
| And tools prefetched, and moved edges first | 19.6, 25.1, 27.6 s | 12.2, 11.8, 19.1 s |

Only the gain of the tools exceeds the noise. The counting of slow jobs rests on the trace and on a unit test; this experiment does not show its gain.
The price of the tools is one transfer to every node, up to 512 MiB. Running all archive steps on one node would avoid that, but threads are placed before their files are known.

## On the same cores: not improved

`perf record` covered six cores during a cold build of libgit2's `git2_cli`, 180 edges. It took 17.2 s; `ninja` took 7.6 s, with 43 s of CPU time.

| Share of the 98 s of the six cores | |
|---|---|
| `cc1` in user mode | 43% |
| `cc1` in the kernel; all commands together have 5.6 s of that under `ninja` | 12% |
| The seccomp listener: `poll` 3.1, `ioctl` 2.6, reading the path 2.6, resolving and fetching it 2.2 | 11% |
| Storing and syncing replicas of the uploads and outputs | 7% |
| The rest of nodes, controllers and client, with Go's scheduler | 10% |
| Other programs, and the commands' supervisors | 6% |
| Idle | 12% |

| Tried | CPU time of the three nodes | Result |
|---|---|---|
| Nothing | 27.4, 32.2, 29.5 s | `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP` was already set. |
| Prefetching of siblings | 29.3, 33.5, 29.3 s | Kept, for pools |
| That, and `RawSyscall` for the listener's requests | 30.7, 29.3, 28.7 s | No gain |
| That, and a blocking receive without `poll` | 35.4, 27.7, 29.1 s | No gain. In `BenchmarkCall`, 16 to 22 µs against 15 to 18. |
| Not intercepting `readlink`, which is 45% of the calls, to find an upper bound | | The build fails. It would also lose dependencies. |

| Not built | Why |
|---|---|
| Answering a known `ENOENT` or `EINVAL` without the kernel's lookup | `readlink` and the overlay's lookups are 1% of the profile, and both context switches remain. |
| Letting `newfstatat` with `AT_EMPTY_PATH` pass, up to 8% of the calls | The filter cannot see the path, and the kernel looks up one that is not empty despite the flag. |

A filter sees only registers, so it cannot know that a call repeats an earlier one. The target of 1.05 needs [code inside the command](command-views.md#the-budget-is-missed-for-short-compilations),
and an upload that overlaps the first commands. Such code was [built and removed](preloaded-library.md).
