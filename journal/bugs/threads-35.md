# threads-35: the undo discards a real failure after a read of a fallback command's output

Ids: threads-35. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A thread runs tests, runs them again with `--verbose` if they fail, and reads the last report with `check = False`. After a crash, the tests fail and the program calls `fail`. The build succeeds.

**Cause.** The fix of [threads-25](threads-25.md) exempted a call with the stack of the call that found the loss if it read the output of another command.

**Fix.** The exemption is removed: every call with that stack counts.

**Test.** `TestFailureAfterTheReadOfAFallbackOutputIsNotUndone` (test/recovery).

**Cost.** threads-25, an explicit failure, is wholly open again.
