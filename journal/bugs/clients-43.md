# clients-43: good tests failed only on a node

Ids: clients-43. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** A child that aborted on purpose left a core file despite `ulimit -c 0`, so `rmdir` failed. `getppid()` was 1. `kill(pid, 0)` of another process of the user fails, and `d_ino` differs from `st_ino`. Seen once and not examined: `st_atime` equals `st_mtime`, `../x` from a removed directory is absent, `unshare -Ur` fails on a pool of root, and concurrent tests do not see each other's files.

**Cause** A node raises `RLIMIT_CORE`, and starts the test as the child of pid 1 in a PID namespace, on an overlay.

**Fix** A test whose command or own files name `getppid` runs on the client. Letting the agent write the core files outside the directories of the test was undone, because it caused [recheck-6](recheck-6.md) and [recheck-8](recheck-8.md). The rest was not attempted.

**Test** `TestParentProcessIDOnANodeChangesNoOutcome`, and the expected failures `TestCrashedChildLeavesNoCoreFileInItsDirectory` and `TestProcessOfTheClientIsVisibleToATest`, in `test/suites`.

**Cost** A test with `getppid` runs a second time, on the client.

**End** Fixed for other processes, and for a test that fails on a node; core files, `d_ino` and the parent's pid still differ: see [tests on nodes](../tests-on-nodes.md).

**Closed.** For core files, `d_ino` and the parent's pid see [the review](../tests-on-nodes.md#review).

**Reopened,** with the remainders of clients-30 and clients-38: see [the review](../review-of-watched-commands.md).

**Ended.** The node answers with the client's values: see [a test sees the values of its client](../values-of-the-client.md).
