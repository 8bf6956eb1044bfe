# Every command is watched for shortages

## Problem

[A private tmpfs](command-volumes.md) kept a full disk out of a command's own files. A refused fork, a kill for the node's lack of memory, and a refused write to a path of the host still changed results.
Reading the result of every system call shows all three, but costs two stops for each call.

**The rule:** a command runs without that tracing only while the kernel shows in another way that nothing was refused.

| Shortage | The kernel's fact | Test |
|---|---|---|
| A write to a host path | A seccomp filter reports each call that may need space. Unless its path is on the command's tmpfs, tracing begins, and the call is restarted under it. | `TestFullHostPathChangesNoResult`, `TestOnlyAWriteToTheHostBeginsTracing` |
| `SIGBUS` from a mapped file | As before. The seeded test had passed without this detection; this one waits for exactly that cause. | `TestFullHostPathChangesNoResult/mapped_file` |
| A process that `SIGSTOP` had detached | It stays traced. | `TestFullHostPathChangesNoResult/after_SIGSTOP` |
| Asynchronous I/O | `io_setup` and `io_uring_setup` fail with `ENOSYS`. | `TestWatchedCommandHasNoAsynchronousWrites` |
| A fork that a cgroup refuses | `pids.events` has changed. | `TestForkThatACgroupRefusesChangesNoResult` |
| A fork that another limit refuses | It cannot have happened while the host's threads at one sample, plus its forks until the next, are below the limit. Otherwise the run is discarded and the next is traced. | `TestRunIsDiscardedIfTheHostMayHaveReachedItsThreadLimit`, `TestForkThatTheAccountsLimitRefusesChangesNoResult` |
| A kill for lack of memory | A process gets `SIGKILL`, and `oom_kill` of the agent's cgroup has risen. | `TestKillCountsAsAShortageOnlyIfTheKernelHasCountedIt`, with a file in place of the counter |

## Options that were rejected, by reasoning

| Option | Why |
|---|---|
| `SECCOMP_RET_TRACE` for forks | They would fail with `ENOSYS` in a thread that a debugger or sanitizer has taken. |
| A notification for each fork, with a check of the free ids | It races with other processes, and every fork pays. |
| Discarding all commands when `oom_kill` rises | One runaway command would repeat its neighbors until they fail. |
| A listener without a tracer | A signal during the wait would make `open` or `mkdir` fail with `EINTR`. |
| Tracing the commands that name a host path | A script can compute the path. |

A wrong guess: a call that is answered right after `PTRACE_INTERRUPT` would be traced. By the kernel's code it can run before the stop, so the answer is `ERESTARTNOINTR`.

## Cost

`BenchmarkRun`, in ms for each `/bin/true`, alternating, on eight cores with a load average of 270: 19.0, 22.3 and 37.5 unwatched; 30.9, 24.7 and 52.5 watched. Ninja edges, tests and cached commands were watched before, as were all commands on a host that pipes its core files.
A stalled agent now holds up its commands, so their timeouts leave out its stalls; two tests of paused agents had shown that.
A command that writes to a host path is traced from then on. So are all commands of a host that has about as many threads as the agent's `RLIMIT_NPROC`; the node logs that. No command can create a seccomp listener of its own any more.

## What is impossible

A thread has one tracer. In two runs a command traces its own thread, which ignores the result of a write to a disk, or of a fork near the host's limit. The call succeeds in one run and fails in the other, and the kernel counts neither.
Refusing `ptrace` would fail every debugger and LeakSanitizer. The safe side is not to cache a result with such writes: `TestCommandOnTheDiskThatTracesItselfIsNotCached`.

**A host with its own seccomp listener,** such as WSL 2, was also listed here, since the kernel allows only one and an unobserved command was not watched there. That was not impossible: the tracer that sees such a command's crashes now reads the result of every call.
A filter without a listener still refuses asynchronous I/O. `SECCOMP_RET_TRACE`, as for observed commands, was rejected because it fails debuggers and sanitizers. The cost is two stops for each call, and was not measured.
LeakSanitizer, GDB, `strace -f` and `SIGSTOP` worked there in one run each. The test is `TestHostWithListenerWatchesUnobservedCommands`. That tracer exists only on x86-64.

## Shared quotas

Four more limits are shared with the rest of the host (shortages-1). The options were judged by reasoning.

| Limit | End | Rejected | Test |
|---|---|---|---|
| `vm.overcommit_memory=2` | The node refuses to start, and discards a run at whose end the host has that mode. | Counting each `ENOMEM`: a runtime that probes for its largest reservation gets one in every run. | `TestStrictOvercommitDiscardsARun` |
| `kernel.pty.max` | The result of an open of a ptmx device is read. | A private devpts: each command has one, but the kernel counts all instances together. | `TestLimitOnTerminalsIsAShortage` |
| Keys | The results of the three key calls are read. | `ENOSYS`, which would fail programs that work today | `TestLimitOnKeysIsAShortage` |
| Pending signals | The results of `timer_create` and of the calls that send a real-time signal are read. A full queue after such a call, or at a signal that has no sender, counts too. | A limit for each command: the count belongs to the account. | `TestLimitOnPendingSignalsIsAShortage` |

Only that one call is traced. Tracing from then on, as for inotify, would slow down everything below `timeout`, which creates a timer.
A signal that loses its sender, or that `kill` merges with an earlier one, leaves no error. The node reads the count at the next stop, so it misses a queue that has room again by then.
The result of an open of a ptmx device for reading alone is not read. Such an edge or test runs on the client, and such a command is not cached: [shortages-2](bugs/shortages-2.md).
