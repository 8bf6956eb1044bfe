# Commands that run in place, and still freeze

## Problem

Most Ninja edges that are not compilations now run on the user's machine, exactly as under Ninja. They must still freeze with confirmation, show their stacks,
and die with a client that is killed, without a namespace, without privileges and often without a cgroup. A start should cost about what it costs Ninja.

All figures are from one shared 32-core virtual machine with Linux 7.3, at load averages from 100 to 150.

## Who is the parent

| Option | Verdict |
|---|---|
| The client forks, and a cgroup holds each command | Not built. Over SSH and in containers, a user seldom has a delegated cgroup. Nothing would kill a frozen cgroup after `kill -9` of the client. |
| The client or one helper is the subreaper of all commands | Not built. An orphan that has called `setsid` could not be told from the daemon of an edge that has ended. |
| **The node's pool of supervisors, without their sandbox** | Chosen. Each running command has its own subreaper, so both freezers and all inspections work unchanged. |

What had to differ from a node:

- **The socket is the helper's stdin.** It was descriptor 3, which is where a jobserver's pipe usually is.
- **The end** is the exit of the first process and the end of the pipe. The supervisor holds the reading end only to poll it for `POLLHUP`. A message from the client instead could arrive after a kill, and end the next command.
  Sandboxed commands can ask for the same end, which keeps the output of `cat in > >(sort >out)` whole.
- **Daemons stay.** A supervisor that still has children moves them out of its cgroup and exits. The tracer must detach them first, or `PTRACE_O_EXITKILL` kills one that a freeze has just seized.
- **A console command joins the client's process group,** so the terminal sends it Ctrl-C and Ctrl-Z. The supervisor has a group of its own, so that it survives `kill -9 %1` and can clean up.

## The cost of a start

`BenchmarkRun` in `internal/exec/command` times the whole life of `/bin/true`, in ms, in three alternating runs:

| Version | `os/exec` | In place, cgroup | In place, `ptrace` |
|---|---|---|---|
| As on a node: a preparation, a start, and a new launcher thread for each command | 2.84, 2.68, 3.45 | 4.62, 4.56, 4.94 | 4.77, 4.18, 5.50 |
| **One message, and one launcher thread** | 2.66, 2.57, 3.44 | 3.73, 3.73, 3.83 | 3.63, 4.11, 3.56 |

The two changes were not measured apart. A new supervisor also costs the start of the Go program, about 20 ms of CPU time, once for each concurrent command and again after a daemon or 10 idle seconds.
A build without a pool uses none of this.

## Edges that use ptrace themselves

The cgroup freezer is invisible to them. The other one failed twice, in a test that freezes in a loop.

| Failure | Cause | Change |
|---|---|---|
| `gdb -batch -ex run` never reported a normal exit | A traced process cannot be seized, so it got `SIGSTOP`, at which GDB stops. | A traced thread waits for its tracer at any signal. Once that tracer is frozen, the thread gets `SIGURG`, which it ignores and GDB passes on in silence. |
| LeakSanitizer had a fatal error in 6 of 8 runs of 20 programs, with a freeze every millisecond | It clones a child that attaches to its parent. The freezer had seized the parent, and not yet the child. | A process with terabytes of address space gets `SIGSTOP` instead: 0 of 8. |
| A longer run still had 9 fatal errors in 960 programs | The first guess was the order of the thaw, and fixing that left 9. The size was read at the listing, and the tracer's thread seized the process milliseconds later, after its `execve`. | The tracer reads the size just before each seizure: 0 in 800. |

In 3 of those 800, LeakSanitizer attached but did not report the program's only leak. The likely cause is a stale pointer on a stack that it had suspended at an unusual point; 1,200 runs without freezes did not show it. The test now leaks 100 blocks.

Seizing such a child first would only narrow the window, because the child can appear after the listing. On a node, a filter announces each attach, but an in-place command must have no filter.

`SIGSTOP` has its own hole: after Ctrl-Z, the shell's `fg` sends `SIGCONT` to a console command that is meant to be frozen. Once nothing runs, such processes are therefore seized as well.

## Left open

- Without a cgroup, any other program that attaches to a process in the moment between two seizes still fails. 320 runs of `strace -f` and 24 of GDB did not hit that.
- Without a cgroup, a process that `sudo` has started can be neither traced nor signalled, so the stop stays partial.
- The Go runtime resets the signals that the client inherits as ignored, and Ninja would pass on all but three. A stop interrupts `epoll_wait` with `EINTR`, as Ctrl-Z does.
