# Limits on a command's processes and disk

## Problem

Only memory was limited. A fork loop took every pid of its node: other commands failed with `EAGAIN`, and a Go program such as the agent dies when it cannot create a thread.
A command that filled the disk failed every neighbor that could not move, and then moved on to fill three more disks.

## Processes

| Option | Verdict |
|---|---|
| `pids.max` of a cgroup for each command | Not built. An unprivileged agent often has no cgroup, and the agent would have to leave its own before it could enable the controller. |
| `RLIMIT_NPROC` alone | It counts an account, so it separates commands only where each supervisor has a user namespace. It does not apply to root. |
| `pid_max` of the PID namespace alone | Exact, but before Linux 6.14 the same file sets the limit of the host. |
| A kernel limit without a kill | Not built. A fork loop would stay at its limit, and its runnable processes would starve the agent. |
| **The supervisor counts and kills; the two kernel limits cover the time between samples** | Chosen |

The limit is a share for each slot, so that a node whose slots all run the same broken test still has a third of its ids. With the kernel's default of 1,024 ids for each CPU, that is 682 threads.
With systemd's `pid_max` it is usually the maximum of 4,096. The nodes of a local cluster each assume the whole host, as they do for memory.

A sample reads the namespace's `/proc` and the link count of each `task` directory. The listing for memory opens three files for each thread, which is too slow for a supervisor that competes with a fork loop.
For the same reason, the kill now precedes that listing. `dash` exits at its first failed fork, before any sample, so the supervisor also counts when the first process fails.

The time between samples was at first the time in which 20,000 forks a second reach the limit: 10 ms on a node with 100 slots. In a profile of 300 idle commands, counting threads took three times as long as
measuring memory, and the supervisors together took 2.4 of six contended cores, at the agent's priority. `TestDeadlockAmong300Commands` timed out in three of three runs on five or six shared cores.
Where a kernel limit applies, the interval is now 250 ms, and that test took 14 and 27 s on three cores. Without a kernel limit the short interval and its cost remain.

## Disk

| Option | Verdict |
|---|---|
| Project quotas, or an image for each command | Not built. Both need root, and quotas need a prepared file system. |
| `RLIMIT_FSIZE` | Not built. It covers one file. |
| A share for each slot, sampled all the time | Not built. Walking directories costs every command, and one large link step may rightly use most of an empty disk. |
| **Measure only when the disk is short, and kill within the build that holds too much** | Chosen, as for [the heap](flat-memory.md) |

Below a quarter of the disk, a build is not the cause, and its threads move as before. Above it, the kill comes before the node reports an impairment, so the runaway command visits no other node.

The disk can be full for a moment anyway, since `fallocate` takes no time. So a command that failed while another was killed runs again, and the store repeats its writes.

The test, on a tmpfs of 128 MiB beside a build that cannot move, found two errors in the first version. A command that ended by `ENOSPC` was judged only after its result was made, so it
counted as a bystander of its own kill, and ran for ever. And the store repeated `write` but not `open`, which is what fails when the inodes are used up.

An audit then filled a disk with deleted files that were only mapped. Reading the code for other uncounted space found two more cases: paths beyond `PATH_MAX`, and deleted files in a tree, whose overlay has its own device number.
Only root may examine `/proc/PID/map_files`, so another agent estimates from the mappings. That overcounts a sparse file, and undercounts one that is mapped in part.

## What remains

- Some space is still not counted: a deleted file that only a socket, an `io_uring` or one thread's private descriptor table holds, and a directory that an unprivileged agent may not read. The node then reports a full disk, and its threads move if they can.
- A command that fills the disk and deletes its files again between two checks, 10 ms apart, is not noticed. A neighbor is then repeated once if its output has the English text of `ENOSPC`, and otherwise fails.
- Artifacts have [a limit of the same kind](bugs/J39.md), which several builds in a row can circumvent.

## The rules as they are today

| Resource | A command is killed when |
|---|---|
| Processes and threads | It has more than 4,096 for each of its CPU slots, or more than its slots' share of two thirds of what the node can have. The node's capacity is the least of `kernel.pid_max`, `kernel.threads-max`, and the `pids.max` and `RLIMIT_NPROC` of the agent. |
| Disk space and inodes | The node's disk is nearly full, the commands of its build take more than a quarter of that disk or more than 32 GiB, and it is the largest of them. Deleted files that are still open or mapped count. An agent that is not root takes the end of a mapping for the size of its file. |

The supervisor samples the number of threads. From Linux 6.14 on, and from 5.14 for an agent that is not root, the kernel also refuses a command's forks just above its limit.
Under a separate account, all commands together cannot take the agent's part on any kernel.

The files of a command that is killed for its disk use are removed at once. A command of any build that has failed meanwhile runs again, and so does a write of an artifact.

## Details beyond the manual

**Descriptors.** It has fewer unless its `RLIMIT_NOFILE` allows 256 descriptors, and 16 for each slot.

**A node that is too small.** A thread that a failure or a drain has left on too small a node does not fail. It waits until its whole shard has moved to a larger one.
