# threads-17: a divergence undoes a rewind although retries are left

Ids: threads-17. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A thread with `retries = 5` goes back for a lost output, and a flaky command makes it send another exit code. It uses no retry and returns the lost handle, whose reader fails.

**Cause.** The fix of [threads-9](threads-9.md) put retries first only for failures. `redoCall` and `prepareResult` still undid the rewind at once.

**Fix.** `undoRewind`, which all three call, does nothing while a retry is left.

**Test.** `TestDivergenceAfterARewindUsesARetry` (test/recovery), for a call and for a return.

**Cost.** A thread that diverges in every run repeats its commands for each retry. The fix caused [threads-20](threads-20.md) and [threads-21](threads-21.md).
