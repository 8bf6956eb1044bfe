# Keeping and entering a failed command

## Problem

When the debugger stopped at a failure, the command's directory was gone, and a command that had timed out was dead. A crash left an exit code.
Whatever fixed that had to be invisible to the build, and to work for an agent without privileges.

## Timeouts

The node does not know whether `check` is set, or whether a debugger will come. So a timeout always freezes the command instead of killing it, and reports the same result as before.
The question is when to kill it.

| Option | Verdict |
|---|---|
| At once, unless `check` is set | Loses `result = run_command(check = False)` followed by `fail`, which is what Ninja edges do. |
| At the thread's next command, or its end | A frozen server keeps its port while the thread tells another one to go on. 4,000 waiting threads keep 4,000 directories. |
| **Before the thread's next builtin that waits or that others can observe** | Chosen |

A thread that ends by a failure writes core files of its frozen processes first. Stacks alone would be smaller, but unwinding a large program delays the failure by an unknown time,
and GDB would have nothing. Above 256 MiB only the stacks are kept.

Kept commands are an index in the agent's memory, so they add no stored format and do not survive a restart. Each must drop its references to its build: the first draft kept the whole build
reachable through three closures. A Ninja edge still holds the index of its tree, which is why only two such builds are kept.

## Crashes

At first only the last option was built. The others were rejected for the reasons given, without measurement.

| Option | Verdict |
|---|---|
| Trace every command | LeakSanitizer refuses to run under a tracer, tests cannot use `strace` or GDB, and test frameworks change their behaviour when `TracerPid` is set. |
| Trace only while a debugger is attached | The same, but only when someone is looking. Nothing for a failure in CI. |
| A preloaded signal handler | Needs a C library of ours, and misses static programs. |
| Run a crashed command again under a tracer | Repeats its effects, and misses crashes that are not deterministic. |
| Sample the signal tracepoint with perf | Needs privilege, and has no heap. |
| **The kernel's core file** | Costs nothing until a crash. |

The price is `kernel.core_pattern`, which no namespace can override. With a pipe, as on Ubuntu and Fedora, there was no stack; [see below](#crashes-where-the-pattern-is-a-pipe).

With a plain name, the file appears in the working directory. The kernel would replace an input called `core`, so the agent writes the core files of such a command. Core files are moved out of
directory outputs and trees before those are stored. Name and ELF type alone would also remove a core file that a build copies on purpose, so the mode must be the kernel's 0600 too.

A core file names a file of an overlay by its path within the layer, such as `/0/test`. GDB showed `?? ()` for every crashed Ninja edge until those paths were translated.

## Crashes where the pattern is a pipe

| Option | Verdict |
|---|---|
| Set the pattern when the agent starts | Not built. It needs root, and takes the host's own crash reports away. |
| Fetch the file from `apport` or `systemd-coredump` | Not built. Each has its own rules for namespaces and accounts, and both would keep a user's memory on the host. |
| **Trace the commands, only on such hosts** | Chosen |

Two objections to tracing proved removable. `TracerPid` is translated into the PID namespace of the reader, and the agent is outside it, so test frameworks see 0. And a seccomp filter reports a
command's own call of `ptrace`, before which the agent detaches. GDB, `strace -f` and LeakSanitizer pass that way. GDB calls `ptrace` in the child of a `vfork`, whose parent cannot stop yet, so the detach does not wait for that.

The agent attaches to the supervisor's launcher thread, so the first process is traced from its birth. The same tracer serves freezes, and no handover leaves a gap.
At a fatal signal it stops the other threads, writes the core file as for a timeout, and then delivers the signal.

All tests of `internal/exec/command` ran under a pretended pipe. One failed: a process that had stopped itself showed the state `t` instead of `T`. Such a process is now detached.
No real handler was tested, because the pattern is global. The core size limit is 1 there, the one value at which the kernel does not start the pipe; 0 had let it.

`BenchmarkRun` gave 7.5, 6.2 and 6.0 ms before, 6.6, 5.5 and 9.1 ms without tracing, and 6.1, 8.7 and 4.9 ms with it. At a load average of 120 that shows only that the cost is below the noise.
The signal freezer's p50 over the nine cases of `BenchmarkFreeze` and three alternating runs was 2.2 to 6.1 ms before, and is 2.5 to 5.2 ms.

## Shell

| Option | Verdict |
|---|---|
| Enter the command's namespaces | The shell could signal the processes and change their files. Its reads would count as dependencies in the action cache. |
| Copy the directory | Takes time in proportion to the inputs. Used only where there are no namespaces. |
| **A second command whose directory is an overlay of the first** | Chosen. It gets the account, the hidden paths, the memory limit and the cleanup of any command. |

`allstop shell BUILD THREAD -- true` took 0.1 s, with its audit record in Raft.

## GDB

A read-only remote stub would start at once for a process of any size, and would use the engineer's own GDB. It would also need a register description for each architecture, and would send
every library to the client. A core file is read-only by construction, and serves crashed, timed-out and frozen processes alike. It needs `gdb` on the node, and time:
5.9 s for a process of 1 GiB with 201 threads, at a load average of 146. The writer skips untouched pages and mappings marked `MADV_DONTDUMP`.

## Core files as they work today

A crash leaves a core file in the command's directory, whatever the node's `kernel.core_pattern` is. The newest eight of a command are shown.

The kernel writes it if the pattern is in `/tmp` or `/var/tmp`, or is a plain name, such as Debian's `core`, that the working directory does not have.
Otherwise, as with Ubuntu's `apport` or Fedora's `systemd-coredump`, the agent follows the command with `ptrace` and writes the file in place of the host's handler. Then these things differ:

- When the command traces a process itself, as GDB, `strace` and LeakSanitizer do, the agent lets go of that process first. Its crashes then have no stack, nor do those of a process that has been stopped by a signal.
- A signal that a process ignores can interrupt a call such as `epoll_wait` with `EINTR`, as under `strace`.
- The command cannot create a seccomp listener.
- On a host without namespaces, the agent does not follow commands.

The debugger says why a stack is missing. To avoid all four differences, run `sysctl kernel.core_pattern=/tmp/core.%p` on the node.

Core files never become part of a directory output or a tree. The later steps of a command that survives a crash can see those that the kernel writes, unless it begins with `ulimit -c 0`.

## Sessions and exports as they work today

A shell goes on after a resume, and may then see some of the command's later changes. It ends with your connection, or when its controller fails.

At a limit on kept commands, the build with the most loses its oldest. The source of a native frame comes from the command's directory, or else from the submitted workspace.

| In DIR | Content |
|---|---|
| `inputs/` | The inputs as they were before the command. For a Ninja edge, the files that it has looked up, below their absolute paths. |
| `outputs/` | The declared outputs that exist so far. For a Ninja edge, all that it has written. |
| `stdout`, `stderr` | Its output so far |
| `rerun.sh` | Runs the command with its environment and your installed programs in `run/`, a fresh copy of `inputs/`. Arguments go in front of the command, as in `rerun.sh gdb --args`. |

## Details beyond the manual

**After `check = False`.** The same, until the thread calls a builtin that waits or that another thread can notice. `print`, `fail` and the builtins for artifacts do not count. So that they hold no ports or locks, timed-out processes become core files once the thread has run about a million instructions, or before it transfers an artifact between nodes.

**The export of an edge or test.** For a Ninja edge or a test it mounts the copy at the original paths, which needs Linux with user namespaces and an `unshare` with `--map-user`. The command has your uid and gid.
That copy has the declared inputs and the files that the command had read, with their permissions and times. The script hides the paths that the command found absent, and takes any other file from your machine, through an overlay that leaves it unchanged. That needs Linux 5.13, and a DIR that is not on an overlay or NFS.
