# clients-40: the stack of a crashed test was lost before its suite ended

Ids: clients-40. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** After a crash and further failures, `inspect BUILD native TEST` had no stack.

**Cause** Only the failure cut at the end of the suite copied the stacks, and a node had evicted the command by then, because it keeps 16.

**Fix** A node computes the stacks and sources of a command before it evicts it for a limit, and gives them to later inspections and to the cut. The core file is still removed, so `allstop gdb` stays subject to the limits.

**Test** `TestStackOfACrashedTestSurvivesLaterFailures` in `test/suites`.

**Cost** An eviction waits for the unwinder. A node keeps up to 64 MiB of such reports in memory, for up to 24 hours.
