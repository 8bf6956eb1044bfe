# An independent test of late fixes

A model that wrote none of this code compared it with `make` and `ctest`, and searched the pool's disks for the content of excluded files. Each search had a control without the rule. Most cases ran once, as root, on a loaded host.

## Found

| Find | End |
|---|---|
| Under Make, the copy of an excluded file reached a node if a shell had expanded the path of a redirection: 4 of 25 cases | Fixed in a62fb467; all 25 then passed |
| Under Ninja and in tests, the same followed from `~`, a variable, a quoted script, `cd` or `-C` | Fixed: [files-60](bugs/files-60.md) |
| `SIGQUIT` left a partial target that `make` deletes | Fixed, and retested for the client and its group |
| A step that went on in a continuation on another node passed as many statements as the earlier continuation had run | Fixed; `TestStepEndsAtTheFirstStatementOfAContinuationThatHasMoved` |
| The spare unwinder never started on an isolated node, because the check of the isolation closed its starter | Fixed in 5d2dd785. Each node then kept one spare after six concurrent requests, replaced a killed one, and left none after its own kill or shutdown |
| With the first tracing, 500 recipes of `echo \| cat` took 3.4 and 5.5 s at `-j8`, against 0.9 and 1.3 s before it, at a load of 150 | Not measured on a quiet host |
| A compilation on the pool ignores a recipe's `ulimit -f`, and succeeds with a closed stderr where GCC fails | Reported |
| With a terminal, the test `! test -t 0` passes on a node and fails under `ctest` | Reported; a node's stdin is no terminal |

## Equal to the oracle

- **Make:** LeakSanitizer in four forms, GDB and `strace` with a new and a running process, a setuid program, `perf`, `unshare`, daemons, 32-bit programs, `SIGTRAP`, exit codes and 3,300 recipes at `-j200`.
  So were Ctrl-C, Ctrl-Z with `fg`, `bg` and `kill`, a read of the terminal from the background, and `SIGHUP`, `SIGTERM` and `SIGKILL` for the client and its group. A native breakpoint in one recipe froze another.
- **Differences that were known:** `ptrace` through Python's `ctypes` (crashes-1), and the warning of `make -j` about a sub-make without `$(MAKE)`.
- **CTest, with and without a terminal:** `stty`, `tcgetpgrp`, `setpgid` back to the first group, `bash -i`, `/dev/ptmx`, and a timeout beside another test of the shared group. The check of `tcgetpgrp` failed once beside `bash -i`, which takes the terminal, and passed three times alone.

Seed 8 of the simulation, with 40 schedules, had a partial stop without a fault at e3c7c6c9 and bc91a10b. It passes before 33645f89 and at 7ca7f1c8. The cause was not found, so the schedule may only have shifted.

`sudo` itself, a client that is not root, and the spare unwinder in an upgrade were not tried. The rerun after a yield and the restored inode were only read.

## Verdicts

- **[files-31](bugs/files-31.md) follows the rule.** The project links to the directory of the rule, so the rule excludes the target of the link that it matches. That costs only placement.
- **clients-56 and recheck-5** were fixed, so they need no verdict.
- **The remainder of [stops-6](bugs/stops-6.md) breaks no rule.** A thread may not go back past what another thread, the log or a debugger's variables have seen, and a stack is none of those.
  The manual of the last release said so. That sentence had been lost, and another claimed that only a restart takes a thread back. Both are corrected.

## A second reader, for the last optimizations

Another model read the changes to the file relay, directory times, artifact reads and syncs, event log retransmission, tunnels, zones, the acknowledgement of breakpoints and the search for rules.

- **Found and fixed:** the copy of an excluded file still reached a node in 7 of 8 forms of a change of directory under Ninja, and 3 of 4 under Make ([files-60](bugs/files-60.md)). The controls, with the whole path, were withheld.
- **Directory times were right** on a pool of three nodes for 11 ways to see one: an empty path, `/proc/self/cwd`, `..`, a link, `O_PATH`, and after `open` for writing, `futimens` or `fchmod` below it. The times changed within a build and between builds.
- **Only read, with no find:** the relay's backlog is a prefetch, so a node that misses it after a restart asks for each fact. The retry timer of a sync still examines every task.
  A gap rewinds a window once, and the timeout covers the rest. Each directive carries the breakpoints until a report or a status confirms them. Zones refuse no restart of a registered member. No fault was injected for these.
- **Found and reverted:** 4ac6f286 traced a recipe's shell only if its script had a sign of a read. A login shell, an inherited `BASH_ENV` and an exported function read without one, and each then leaked a copy that the commit before it withheld.
  The test is `TestRuleAtAStartupFileOfAShellKeepsTheBuildLocal`. A read by `sh script.sh` leads to no rule with or without that commit; files-60 lists that limit.
