# threads-9: an undo replaces the retry of a thread, so a crash and a flaky command fail the build

Ids: threads-9. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A thread with `retries = 5` goes back for a lost output, and a flaky command fails once. The thread uses no retry and returns the lost handle, whose reader fails.

**Cause.** The fix of [core-50](core-50.md) undid the rewind for any error, before it looked at the retries.

**Fix.** Retries come first. A retry that has sends, spawns or cancels to repeat keeps the undo, which applies if it diverges or the last attempt fails.

**Test.** `TestFailureAfterARewindUsesARetry` and `TestRewindIsUndoneAfterItsLastRetry` (test/recovery).

**Cost.** A command that fails whenever it is repeated uses up the retries. The fix left [threads-17](threads-17.md) and caused [threads-15](threads-15.md).
