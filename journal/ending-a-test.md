# One routine ends a test

## The problem

Three pieces of code ended a test: one for a node, one for the client with a pool, and one without a pool. Each had its own signals, groups and delays.
A node sent only SIGKILL. The client with a pool sent SIGTERM to every process group, and killed everything 5 s later. Every fix for one script broke another:
signals-4 killed the processes that Meson leaves, signals-7 therefore warned them first, and that gave signals-12 and signals-13.

## The rule

A test gets the signals of its own tool, at the same groups and after the same delays. On the client, a process that the tool leaves running is left running.

| Command | Cause | First | Then |
|---|---|---|---|
| Meson test | Any | SIGTERM to its first group | After 0.5 s, SIGKILL to that group if the first process still exists |
| CTest test | Timeout | SIGKILL | |
| CTest test, Ninja edge | A signal to Allstop | That signal to its group | Allstop waits for the first process, and kills nothing |
| CTest test, Ninja edge | The build is aborted, as when its debugger quits | SIGTERM to its group | SIGKILL after 5 s. The tools have no such case. |

`selectTermination` is this table, and `Command.EndProcesses` carries it out in all three places. Tests without a pool now run under the same supervisor as those with one.
The delay is measured in the command's own running time: it leaves out freezes and the waits for the user's files.

## Options

| Option | Outcome |
|---|---|
| Keep 5 s between SIGTERM and SIGKILL for Meson | Rejected. A test that ignores SIGTERM would leave files that it does not leave under `meson test`. |
| Signal the other groups after the first, with a second delay | Rejected. It is one more guess at what a server needs, and Meson never signals them. |
| Let processes outlive a test on a node | Impossible, since its PID namespace ends. If the node has to kill a process, it cannot know whether a cleanup was cut off, so none of the test's changes are installed. Otherwise all are. This replaces the rule about which paths a change may touch. |
| Put a CTest test into Allstop's own process group, as `ctest` does | At first rejected, and now done if there is a terminal: see below. |

One difference remains on purpose. At a timeout `ctest` kills the descendants that it finds by their parents, and so misses orphans. Allstop kills those too.

## The process group of a CTest test

Under `ctest`, a test has the process group, terminal and stdin of `ctest` itself. Under Allstop it had a background group without a leader, so job control stopped it at `stty`, and the group ended when the test left it.

| Where | Group | Terminal |
|---|---|---|
| The client, with a controlling terminal | Allstop's own. `kill 0` reaches Allstop, as it reaches `ctest`. | Allstop's, also as stdin |
| The client without one, or under a debugger | A new one. Its leader is an idle shell that the client starts, so it is neither a zombie nor a process of the command. | None |
| A node | A new one without a leader. A test that names it in `setpgid` or `getsid` runs on the client. | None. A test that fails or skips itself for that runs on the client, like any other. |

**A wrong guess:** a first version moved each test that opened `/dev/tty` on a node. Bash does that at every start, so from a terminal no Bash test stayed on a node; running the project's own tests in a terminal showed it.

**A test that fails only with a terminal,** such as `! test -t 0`, thus passes on a node. An independent model reported that. It equals the oracle only in the sense that [a pid](values-of-the-client.md#rows) does: `ctest` gives it either verdict, depending on how it is started,
and the node gives the one of CI. `TestTestThatPassesWithoutATerminalStaysOnItsNode` shows all three runs. Such a test needs nothing that a node lacks, so no rule moves it.
The call cannot move it either: Bash and Python examine stdin at each start, and ignore the answer. A private pseudo-terminal on the node would give the other verdict. It was not built, since a test that reads it would hang there instead of moving.

Timeouts and stops never needed the group, since the supervisor is a subreaper. The shared group brought three problems:

- **An interrupt must arrive once.** Ctrl-C reaches the test by itself, and a signal to Allstop alone does not. An idle member of the group tells the two apart, as [for Make](make.md). It starts after the test, so a test that starts just after a Ctrl-C still gets the signal.
- **Ctrl-C ended the tests before the last stop,** so the cut had no stack of a test that hangs. The first version had this regression. The tracer now holds a thread at the terminal's `SIGINT` until Allstop has taken the cut. A signal that `kill` sends to the group is not held.
- **A supervisor that leaves the session cannot be reused.** It must leave only if the group is orphaned, as under `ssh -t`, and not in a job of an interactive shell.

Jansson's 213 tests, without a pool and with `-j4`, on eight cores of a host with a load of about 80, in three alternating runs:

| | Before, in s | After, in s |
|---|---|---|
| No terminal | 1.11, 0.78, 0.54 | 1.16, 0.71, 0.62 |
| A job of a shell | 0.89, 0.93, 0.88 | 1.16, 0.86, 1.09 |
| The leader of a terminal's session, with a new supervisor for each test | 2.02, 0.73, 0.54 | 4.68, 2.83, 2.09 |

In the shared group, a core file that the kernel has written counts only if it is the first process's, because the group no longer tells concurrent tests apart. That concerns only untraced processes.

| Option, judged by reasoning | Why not |
|---|---|
| Share the group without a terminal too | It gains nothing, and a CI job is an orphaned group, so each test would need a new supervisor. |
| Make the test's own group the foreground group at its first `SIGTTOU` | Two tests would take the terminal from each other, and Ctrl-C would miss Allstop. |
| Let the supervisor lead the group | `kill -STOP 0` would stop it, and its commands would share one id in their core files. |

## Rows

| Row | End | Test |
|---|---|---|
| signals-1 | Fixed | `TestMesonTimeoutOnANodeInstallsOnlyFinishedChanges` |
| signals-12, signals-13 | Fixed | `TestLocalMesonTestGetsSIGTERMAndEndsAsUnderMeson`, which compares the files with those under `meson test` |
| signals-4 | Withdrawn: `meson test` leaves that process too | The same |
| clients-57 | Fixed | `TestInterruptedTestRunsItsCleanup`, `TestConsoleCommandSurvivesTerminationOfTheBuild` |
| clients-56, for Meson | Fixed | `TestMesonTestOnANodeLeadsASession` |
| clients-56, for CTest | Fixed | `TestCTestTestCanConfigureTheTerminal`, which compares with `ctest` |
| recheck-5 | Fixed | `TestCTestTestCanReturnToItsProcessGroup`, likewise |

## Details beyond the manual

**Timeouts and interrupts.** A test ends as under its own tool. At a timeout or an interrupt, the process group of a Meson test gets SIGTERM, and SIGKILL 0.5 s later unless its first process has exited. A CTest test is killed at its timeout, and gets the signal of an interrupt, after which Allstop waits for it. A second Ctrl-C ends Allstop at once. If a node has to kill a process of a Meson test, the changes of that test are discarded, and its output says so.
