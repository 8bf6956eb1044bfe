# Isolating commands

## Problem

A command ran in a random directory under the agent's data directory, with the agent's umask and signal state, beside
all other commands of one account. On a running cluster, `cc -g` recorded that directory, so a lost object could not be
regenerated. One user's command replaced another's output through `/proc/*/cwd`. `TMPDIR` was too long for a socket,
`make -q` depended on the order in which inputs were copied, and a stop left `script` stopped for good.

The budget was 3 ms more for each start, and nothing more for a freeze. All figures are from one shared 32-core virtual
machine with Linux 7.3, with the released and the new test binary run alternately.

## Namespaces

| Option | Verdict |
|---|---|
| bubblewrap or nsjail | Not built. It is one more program to install on every node, and more processes in each start that a freeze waits for. |
| An account for each slot | Not built. It needs root, and gives no fixed path. |
| A PID namespace for each command, with the command as init | Not built. Init ignores signals without a handler, so `kill $$` and `abort` change their meaning. A Go init for each command costs the 17 ms that supervisors are reused to avoid. |
| **The reused supervisor is init; a disposable thread unshares the rest** | Chosen |

The supervisor pivots once into a tmpfs that mirrors the host's root, which gives it `/allstop` as a mount point. For each
command, a new thread unshares the mount, IPC and UTS namespaces, mounts the private directories, covers the hidden
ones and forks. Nothing is unmounted on the way, because that waits for an RCU grace period. The start has two steps, and
a freeze waits only for the second, which is the fork.

`BenchmarkRun`, in ms for the whole life of `/bin/true`, five runs at a load average near 10:

| | Released | Isolated |
|---|---|---|
| Root, cgroup | 2.55, 3.51, 2.91, 2.92, 3.64 | 3.75, 3.55, 4.03, 4.03, 3.58 |
| Root, signal | 2.61, 3.01, 2.68, 2.88, 4.69 | 3.82, 3.95, 4.05, 4.39, 3.74 |
| Unprivileged, signal | 2.55, 2.78, 2.84, 2.91, 3.42 | 3.62, 3.47, 4.08, 4.04, 4.64 |

The first version did everything on request. It added 0.3 to 2.6 ms at a load average of 33, but up to 5.7 ms on a busier
host. The thread, its namespaces and its capabilities are now prepared when the previous command ends, and the
hidden directories share one tmpfs. What each of those gains by itself was not measured, because the load changed between
the runs. Nor was the start of a new supervisor.

A later check timed 750 calls of `run_command(["true"])` on running clusters, alternating with the release. The mean rose from 3.3 to 4.8 ms for root, and from
3.6 to 5.2 ms for another user. That hides work in the background: processor time rose by 3.3 and 4.1 ms for each command. At a load average of 200, with no idle core
to do that work, the mean rose by 8 and 10 ms, so the budget holds only on a node that is not overloaded.

**`/tmp`.** A shared one leaks the files of every tool that ignores `TMPDIR`. An empty one breaks each program that passes
a path under `/tmp`, as nearly all of this project's tests do. Binding all of the host's entries costs a mount each. So a command
sees the existing entries that its arguments name.

**Credentials.** A mount over the file disappears when `credentials renew` replaces it. Its directory is therefore mirrored
without it. Doing that for commands of root too was a wrong guess: it protects nothing from them, and two tests failed because they
create files beside the credentials.

**Without namespaces**, `PWD=/proc/self/cwd` would fix `cc -g`, but gives wrong paths to a script that changes
directory. The directory's real path derives from the build, the thread and the command instead. Without the first two, builds would have
equal digests, but two concurrent builds would compete for a path, and the loser could not regenerate its output.

## Memory

A cgroup limit is exact, but an unprivileged agent often has none, and the test host has no memory controller in cgroup v2.
`RLIMIT_AS` is for one process, breaks runtimes that reserve address space, and cannot be told from other failures. The supervisor
samples `/proc` instead: resident sizes first, and proportional sizes only if those exceed the limit, because forks share pages. A command
can overshoot by what it allocates in one interval. `memory.max` as a second line is worth adding where it can be tested.

## Freezing without signals

`SIGSTOP` sends the parent a `SIGCHLD` with `CLD_STOPPED`, in whatever order the tree is stopped, and `script` answers
that by stopping itself. `PTRACE_SEIZE` and `PTRACE_INTERRUPT` tell nobody. The tracer is a thread that exits at the thaw, which
detaches threads in any state and keeps their pending signals. It runs beside the polling loop, because an `execve` waits
for the tracer to reap the other threads while `PTRACE_SEIZE` waits for the `execve`.

`BenchmarkFreeze` with four other commands on one core, 150 rounds, three runs, in ms, under heavy and changing load:

| | Released p50 | New p50 | Released p99 | New p99 |
|---|---|---|---|---|
| Root, cgroup, long | 1.4, 1.5, 1.6 | 1.6, 1.6, 1.1 | 6, 8, 8 | 12, 9, 6 |
| Root, cgroup, short | 1.4, 1.4, 1.2 | 1.5, 1.4, 1.3 | 11, 11, 10 | 9, 16, 8 |
| Root, signal, long | 3.1, 4.6, 3.2 | 3.0, 3.5, 2.7 | 9, 12, 13 | 13, 19, 7 |
| Root, signal, deep | 12.7, 11.5, 8.0 | 8.1, 7.8, 4.2 | 44, 29, 18 | 40, 24, 11 |
| Unprivileged, long | 14.0, 13.1, 12.9 | 12.4, 12.5, 13.4 | 59, 41, 79 | 48, 56, 55 |
| Unprivileged, short | 16.9, 11.8, 14.1 | 14.6, 14.4, 12.0 | 58, 40, 40 | 82, 41, 36 |
| Unprivileged, deep | 26.2, 22.6, 23.4 | 16.2, 21.2, 18.4 | 186, 69, 71 | 59, 77, 59 |

Deep trees gain, because children no longer wait for their parents. The rest is within the noise.

The fault suite later found what `SIGSTOP` had given for free. A killed agent's tracer exits too, so a frozen command ran again until its supervisor
killed it: 22 ms after the kill, on an overloaded host. The first fix set `PTRACE_O_EXITKILL` at the confirmation and cleared it at the thaw. Options can be changed only on
a stopped thread, so that missed a parent that waits in `vfork`, which is what a shell does for most of a command's start.

The option is now set with `PTRACE_SEIZE`, and the tracer lasts as long as its command. It collects each stop, and after the thaw detaches the thread with its
pending signal. A thread that has not stopped yet simply stays traced until it has. The first version let a new freeze keep the stops that were not yet released.
A test that thaws and freezes at once then made no progress at all, so a freeze now waits for the previous release.

## Room for later work

- **A directory at a chosen path.** `prepareRequest.WorkPath` is separate from the directory, and `mirrorDirectory` creates a
  mount point at any path without writing to the host.
- **Entering a command.** Its namespaces belong to the launcher thread, not to its processes. A job that keeps the thread after a failure can fork a
  shell from it. GDB needs a process handed over from the tracer: send it `SIGSTOP`, then detach it.

## What a command sees today

| Path | The command sees |
|---|---|
| `/proc` | Its own processes and their supervisor, which it can neither trace nor kill |
| `/tmp`, `/var/tmp`, `/run/lock` | One private directory on the disk of the node's data directory |
| `/dev/shm`, `/dev/pts` | Private file systems |
| The node's data directory, each `--hide PATH`, `/sys/fs/cgroup`, `/run/user`, `/dev/mqueue` | An empty directory, or a file that cannot be opened |
| The node's credentials | Nothing readable. Under an agent that is not root, the command cannot add entries to the directory of that file. |
| A local cluster's directory | Only `cluster.json` |

A file or directory that already exists directly in the host's `/tmp`, `/var/tmp`, `/run/lock` or `/dev/shm` is visible if
the command's `argv` or `env` names it, or a path below it. So `--param tools=/tmp/tools` works on a local cluster.
No command can create such an entry on the host.

Without namespaces, commands run below `/tmp/allstop-commands-UID`, at a path that derives from the pool, the build, the thread and the
command. A lost output is therefore regenerated with the same digest, but two builds may differ in recorded paths.

## Details beyond the manual

**Hidden paths.** For that, the directory of a hidden path keeps the entries that it had when the command started, and the command cannot add or remove any. The same holds for its ancestors, up to one that contains the data directory.
