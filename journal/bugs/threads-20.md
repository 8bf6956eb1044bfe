# threads-20: one crash uses up all retries

Ids: threads-20. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of recovery and of the interpreter.

**Symptom.** A thread with `retries = 5` goes back for a lost log and diverges in six runs. After the undo, one flaky command fails the build.

**Cause.** The fix of [threads-17](threads-17.md) uses all retries before an undo, which did not restore them.

**Fix.** The undo restores `retries_left`. The thread cannot go back to that command again without using a retry, so it still ends.

**Test.** `TestUndoRestoresTheRetries` (test/recovery).

**Cost.** Each lost output whose rewind diverges runs the thread's commands once for each retry. Those runs count as attempts, so the attempt number can exceed `retries` + 1.
