# recheck-6: death tests that disable core files timed out on a node

Ids: recheck-6. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of 30ca4344.

**Symptom** Under `ulimit -c 0`, a test with 100 MiB of memory that sets `RLIMIT_CORE` to 0 and forks 300 children that abort exceeded its timeout of 20 s.

**Cause** With that limit of the user, the agent wrote the core files instead of the kernel, whatever the limit of the process.

**Fix** That change is undone, so the kernel writes the core files again where `core_pattern` allows it.

**Test** `TestKernelWritesTheCoreFilesOfATest` in `test/suites`. It checks which of the two writes them, and is skipped unless `core_pattern` is `core`.

**Cost** A part of [clients-43](clients-43.md) is open again: a test finds the core files of its children despite `ulimit -c 0`. A node on which only the agent can write core files, as with a pipe in `core_pattern`, behaves as before.
