# A node's shortage never changes a result

## Problem

A command can hide a failed write and exit with 0. The node guessed at that from samples of its free space, 10 ms apart, and from the text of `ENOSPC` in the output.
A refused `fallocate` or a brief shortage left neither, so a truncated output was cached. Both guesses also repeated good commands.

**The rule:** a node's full disk, or another shortage of its own, can delay or move a command, but never changes its result.

## Options

Only the last two were built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| A quota, or a check of the free space before each write | The first moves the error, and the second races with other writers. |
| A preallocated image, FUSE, or a tracepoint on the results of system calls | Each needs a privilege or a device that an agent may lack. |
| seccomp stops at writes only | Every write to a pipe pays too. With `SECCOMP_RET_TRACE`, writes fail once a debugger or sanitizer takes a thread from the agent. |
| `PTRACE_SYSCALL`, reading each result | It sees errors, short writes and `SIGBUS`, at two stops for each call. Chosen for commands on the disk. Its cost is not measured. |
| A private tmpfs whose limit cannot be reached | No write fails, however it is made. Chosen as the default. A command that outgrows its memory starts again on the disk. |

`BenchmarkRun`, in ms for each `/bin/true`, alternating, on six cores of a machine with a load average of 69: 4.96, 4.38 and 4.88 with a tmpfs; 4.84, 6.19 and 4.93 with a directory on the disk, untraced.

Two properties of tmpfs needed care. It lists files by the order of creation, so inputs are now copied one after another. And an overlay across two file systems needs `xino=on` for one device number.

The wait for the end of a shortage is limited, because a local cluster on a disk that stays full would otherwise hang. The call then fails with the cause, and returns no exit code.

## The test, and breaking the rule

`TestDiskFilledAtRandomChangesNoOutput` takes all space or all inodes at seeded times, under eight kinds of hidden write errors, for root and an unprivileged agent.

| Deliberate fault | Result, in one run each |
|---|---|
| Commands on the disk are not traced | It fails: the outputs of `write`, `fallocate`, `mmap`, `mkdir` and `rename` differ. |
| Only `SIGBUS` is ignored | **It passes**, so it does not show that this detection works. The reason was not examined. |

## Rows

| Row | End | Test |
|---|---|---|
| operator-52 | Fixed, except for the first case below | The test above, `TestSilentWriteErrorThatLeavesFreeSpaceChangesNoOutput` |
| recheck-17 | Fixed, within the limit of the wait | `TestShortagesThatRefuseNoWriteRepeatNoCommand`, `TestCommandThatIgnoresAFullDiskYieldsNoTruncatedOutput` |
| storage-2 | Fixed | `TestCommandSucceedsDespiteAShortageThatNoCheckHasSeen` |
| recheck-18 | Fixed | `TestPassedNetworkTestThatOnlyPrintsNoSpaceRunsOnce` |

## What remained

Forks, kills for memory, host paths, untraceable threads and asynchronous I/O: see [watched-commands.md](watched-commands.md).

## Details beyond the manual

**Shortages.** A command's files are in a private tmpfs.
If they exceed 2 GiB, or what its processes leave of the memory of its slots, it starts again on the disk.
Without namespaces or before Linux 6.6, all commands run there. A node refuses to start with `vm.overcommit_memory=2`.
A command is slower, because the node traces its system calls, if it writes to any disk or uses inotify, or if its host is near its limit on threads or can reach `fs.file-max`. A refused write, fork, file, watch, terminal, key or signal, or a kill by the kernel for lack of memory, discards the run.
The node cannot check a thread that the command itself traces, so it does not cache such a run if that has written to a disk. On a host with its own seccomp listener, it checks only [recorded](../docs/commands.md#what-is-recorded) commands.
