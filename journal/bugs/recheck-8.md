# recheck-8: core files of tests lacked the fault address, and a seccomp kill had no stack

Ids: recheck-8. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of 30ca4344.

**Symptom** Under `ulimit -c 0`, `p $_siginfo` failed in `allstop gdb`, and a test that seccomp killed had no stack.

**Cause** With that limit, the agent wrote the core files instead of the kernel. It records no siginfo, and needs a signal-delivery stop.

**Fix** That change is undone, so the kernel writes the core files again where `core_pattern` allows it.

**Test** `TestKernelWritesTheCoreFilesOfATest` in `test/suites`. It checks which of the two writes them, and is skipped unless `core_pattern` is `core`.

**Cost** A part of [clients-43](clients-43.md) is open again: a test finds the core files of its children despite `ulimit -c 0`. A node on which only the agent can write core files, as with a pipe in `core_pattern`, behaves as before.
