# V10: four differences of a node that were seen once

Ids: V10. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom** (1) `flock -n` in a test passed on a node while a process on the client held the lock. (2) `__has_include` of a compiler's own output was false on a node, and the cache kept that. (3) An `-MF` path with `link/..` was said to be resolved lexically. (4) Bazel's actions had an undeclared `HOME`.

**Cause** (1) A node's files are copies, whose locks are their own. (2) An output that a compiler replaces is shown as absent, to save its upload. (3) The classifier cleans such a path, and so hid another file than the output. (4) See [bazel-action-sees-other-path](bazel-action-sees-other-path.md).

**Fix** (1) A node reports the files on which a test, a `--remote` program or an action has called `flock` or a locking `fcntl`, also in its 32-bit form. If one has a lock when the client verifies the run, the command runs there. An action with a platform property has asked for a node, and keeps the locks of that. (2) A command that tries to read such an output before it has replaced it runs on the client. No output is hidden after a `--remote` program in the same command. (3) Such a path is not hidden. No wrong result was reproduced for it, with `-MF` under Ninja and Make, or `-o` under Make.

A tester of the fix showed that a `--remote` program missed the lock of a file that it had renamed or linked, since locks are reported by path. A lock through a path that a rename, link or removal has changed now counts for all files that the command has renamed, linked, or removed after opening them. Following inodes was rejected, since a copy to the upper layer and `mv` after `EXDEV` change them.

**Test** `TestLockOfTheClientIsVisibleThroughANewName`, `TestLockOfAProcessOnTheClientIsVisibleToATest`, `TestLockOfTheClientIsVisibleToAnEdgeOrAction`, `TestCompilerFindsItsPreviousOutput`. There is none for (3).

**Cost** Their locking calls are intercepted, and a command that locks an existing file is not cached.
