# Ordinary programs under the watch, and a review of what was called impossible

## Problem

Every command had become [watched](watched-commands.md), and nobody but the author had tried that. A model that wrote none of it ran 40 scripts with 814fc310 and with this version:
as commands, as commands that first write to a host path, and as CTest tests. They use sanitizers, GDB, strace, Valgrind, Node.js, Python, Go, rustc, Java, make, tar and single system calls.

| Difference | Cause | End |
|---|---|---|
| Node.js failed after 17 runs and two minutes if it was traced, and other commands were repeated meanwhile. | `pkey_alloc` returns `ENOSPC` on a processor without protection keys. `sigreturn` returns any register. | Fixed: `TestResultThatOnlyResemblesAFullDiskIsNoShortage` |
| So did a `write` from a buffer that ends in an unmapped page. | It is short without a shortage. | Fixed, with the same test |
| A first write to a host path gave other threads `EINTR` and short writes. | `PTRACE_INTERRUPT` | Fixed: `TestStartOfTracingInterruptsNoCall` |
| A child's exit cut its parent's write to a pipe from 1 MiB to 64 KiB. | An ignored signal wakes a traced thread. | Fixed for `write` and `writev` on x86-64: `TestWriteOfAWatchedCommandEndsAsWithoutATracer` |
| `strace --seccomp-bpf` misses the calls that the agent intercepts, and `SECCOMP_MODE_STRICT` is refused. | A listener takes precedence, and strict mode excludes a filter. | Open, in [K13](bugs/K13.md): `TestWatchedCommandCanFilterItsOwnCalls` |
| `FALLOC_FL_ZERO_RANGE` fails with `EOPNOTSUPP`. | tmpfs lacks it, as some disks do. | Left |
| An attribute of 60 KB on an ext4 path of the host counts as a shortage. | ext4 returns `ENOSPC` for it, as for a full disk. | Left on the safe side |

## Options

These were judged by reasoning.

- **A list of the calls that can need space** would be the more exact rule. But a call that it lacks hides a full disk, whereas one that the list of other calls lacks fails a command with a message.
- **Interrupting only the threads that share the new descriptor** would miss a descriptor that is passed over a socket.
- **Continuing a write** changes registers, so the tracer restores them before anything else sees a stop. A thread that is followed for breakpoints, held for a stop or about to be detached keeps its short count.

## The arguments

| Argument | Verdict |
|---|---|
| K14 | It holds: no stop can show a value that only a dead node has, and the revision says so. |
| K15 | It holds for the storing of a copy, and not for its download, which was [then fixed](published-artifacts.md): `TestSyncCancelledBetweenCheckAndCommitStoresAnIntactCopy`. |
| operator-11, in the migration | It holds for a directory without traces. With traces the runs can differ in their times, which 814fc310 used. The rule that identity is declared withdraws that inference, and the path in a local cluster is the declaration. |
| operator-52, with a second tracer | It holds. The agent could perform the `write` calls of such a thread itself, but not its stores to a mapping. The result is kept out of the cache and still returned, since discarding it would fail every sanitized program on a disk. |
| A copy of an excluded file without a record | It holds for `cp`. For `file(READ)`, withholding the whole build directory would be a safe side, but the manifest's inputs count as its depfile, and an incomplete depfile is equally invisible. |
| clients-30, -38 and -43 | Only detection is impossible, since a node could return the client's values. Open as clients-43: `TestValueOfANodeMakesNoFailingTestPass`. |

## Remainders that had no row

**shortages-1.** The kernel counts no refusal by `fs.file-max` or by the account's inotify limits. A command is now traced from its first `inotify_init`, and from its start if the host's memory could hold `fs.file-max` files, which systemd's setting rules out.
Samples of `fs.file-nr` were rejected, because no counter bounds the opens between two. The cost on such a host is not measured. `TestLimitOfTheHostIsAShortage` injects the errors with a filter, since the limits belong to the whole host.
Strict overcommit, terminals, keys and pending signals are fixed too: see [shared quotas](watched-commands.md#shared-quotas).

**rebuilds-5.** A local compilation behind `ccache` is now observed, without the paths that `ccache --show-config` names. A hit shows the files that the cache hashes, such as specs, and `.incbin` is never a hit.
The depfile and the include path still count, since a hit searches nothing. Ignoring all calls of the cache's own process was rejected, because a hit would then show nothing.
In Jansson, a clean build had 31 hits of 31, and clearing the cache rebuilt nothing. The test is `TestLocalCompilationBehindCcacheRunsOnlyAfterAChangeOfItsOwnFiles`.
Other caches, and commands that move the cache themselves, [were ended later](compiler-launchers.md).

**clients-43** was not attempted. The node would have to answer `stat`, `fstat` and `getdents` itself with the client's inode numbers, link counts and owners, which no file report carries yet.

## Changed tests

`TestStormThatATreeWakesIsOneEpoch` accepted every split after a used budget, and so any defect that always uses it up. It now also requires one build of five without a split.
`TestCommandSucceedsDespiteAShortageThatNoCheckHasSeen` still makes the write fail on a disk without the tmpfs, by reading.
The tests that had waited for `TracerPid`, and the changes to `removalAfterNinja`, `TestFirstControllerWithAnOldDiskAcceptsNoBuildAlone` and `TestExcludedSourceReachesNeitherGDBNorAReport`, were read too, and assert as much as before.

## Reproductions that expect something else

`k2_refreshed_stop_withholds_lines.py` expects a late node's lines in the log during a stop, which the frozen log withdraws. `k31_storm_splits_after_stall.py` is the impossible part of K31, and `max_nodes_exceeded.py` is programs-14.
