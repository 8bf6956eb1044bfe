# remote-program-cache-ignores-times: a `--remote` program gets a stale result after a change of a file's time

Ids: remote-program-cache-ignores-times. Tier 1. Status: fixed, except for the times of directories and links

**Found by** a tester of 69b156c4.

**Symptom** After `touch`, the cache returned the old results of `gzip`, `test a -nt b` and Perl's `stat`.

**Cause** Times were compared only for commands that the classifier knew to use them.

**Fix** The agent already answers such a program's calls of the stat family. The entry now depends on the time of each regular file for which it has answered one, or that the program has linked, or has read and then renamed or removed.
Comparing the times of all used files was rejected, since a generator that the build itself links would miss in every clean build. Counting only calls with a path was rejected, since `gzip` uses `fstat`, and that call does not tell which fields its caller reads.

**Open** The time of a directory or link is not compared, nor one that a 32-bit program reads without `statx`. Every shell examines the build directory, whose time changes with each output, so no entry would ever match. `docs/cache.md` says so.

**Test** `TestEntryOfARemoteProgramDependsOnTheTimesThatItHasRead`. `TestEntryOfARemoteProgramDependsOnTheTimeOfADirectory` is an expected failure.

**Cost** Most programs call `fstat` on their inputs, so a `--remote` program now runs again in a fresh checkout, and after its generated inputs have been built again: a clean build of a chain of three such edges has one hit instead of three. Compilations and links are not affected. Each call costs the agent one more `readlink`.
