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
| Put a CTest test into Allstop's own process group, as `ctest` does | Not done. A supervisor that has joined another group cannot be reused, and `kill 0` in a test would end the suite. So recheck-5 and the CTest half of clients-56 stay open. |

One difference remains on purpose. At a timeout `ctest` kills the descendants that it finds by their parents, and so misses orphans. Allstop kills those too.

## Rows

| Row | End | Test |
|---|---|---|
| signals-1 | Fixed | `TestMesonTimeoutOnANodeInstallsOnlyFinishedChanges` |
| signals-12, signals-13 | Fixed | `TestLocalMesonTestEndsAsUnderMeson`, which compares the files with those under `meson test` |
| signals-4 | Withdrawn: `meson test` leaves that process too | The same |
| clients-57 | Fixed | `TestInterruptedTestRunsItsCleanup`, `TestConsoleCommandSurvivesTerminationOfTheBuild` |
| clients-56, for Meson | Fixed | `TestMesonTestOnANodeLeadsASession` |

## Details beyond the manual

**Timeouts and interrupts.** A test ends as under its own tool. At a timeout or an interrupt, the process group of a Meson test gets SIGTERM, and SIGKILL 0.5 s later unless its first process has exited. A CTest test is killed at its timeout, and gets the signal of an interrupt, after which Allstop waits for it. A second Ctrl-C ends Allstop at once. If a node has to kill a process of a Meson test, the changes of that test are discarded, and its output says so.
