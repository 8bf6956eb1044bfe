# clients-43: good tests failed only on a node

Ids: clients-43. Tier 2. Status: partly fixed (a test on a node does not see the user's other processes, and `d_ino` can differ from `st_ino`)

**Found by** an independent model that tested the clients.

**Symptom** A child that aborted on purpose left a core file despite `ulimit -c 0`, so `rmdir` failed. `getppid()` was 1. `kill(pid, 0)` of another process of the user fails, and `d_ino` differs from `st_ino`. Seen once and not examined: `st_atime` equals `st_mtime`, `../x` from a removed directory is absent, `unshare -Ur` fails on a pool of root, and concurrent tests do not see each other's files.

**Cause** A node raises `RLIMIT_CORE`, and starts the test as the child of pid 1 in a PID namespace, on an overlay.

**Fix** If the user's `RLIMIT_CORE` is 0, the agent writes the core files outside the test's directories, as it does on hosts whose `core_pattern` is a pipe. A test whose command or own files name `getppid` runs on the client. The rest was not attempted.

**Test** `TestCrashedChildLeavesNoCoreFileInItsDirectory`, `TestParentProcessIDOnANodeChangesNoOutcome`, and the expected failure `TestProcessOfTheClientIsVisibleToATest`, in `test/suites`.

**Cost** A test with `getppid` runs a second time, on the client. A process that the test itself traces has no stack when it crashes. `TestOptions` has a new field.
