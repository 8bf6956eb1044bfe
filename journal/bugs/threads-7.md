# threads-7: a retry prints lines twice if it reaches their print through another caller, or after a rolling upgrade

Ids: threads-7, threads-14. Tier 3. Status: open after a checkpoint

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A thread prints its results in batches, from a loop and after it. Its retry is faster and uses the other call, and the log has the lines twice. A retry after a rolling upgrade from 482894e7 repeated its lines too (threads-14).

**Cause.** The second fix of [storage-7](storage-7.md) added the call stack to the hash of a line, which event logs store.

**Fix.** That fix is reverted: lines and warnings match by their text alone.

**Test.** `TestRetryPrintsNoLineAgainFromAnotherCaller` (test/recovery) and `TestStoredLineHashIsFNVOfTheText`.

**Cost.** The remainder of storage-7 is as large as before that fix.

**Since then.** Matching by call stack brought the bug back, and [it was fixed again](retry-prints-lines-twice.md) within one checkpoint. A retry that saves a checkpoint before it prints its first line, and reaches that through another caller, still repeats the batch.
`TestRetryPrintsNoLineAgainFromAnotherCallerAfterACheckpoint` shows that as an expected failure. A rule that passed it was built, and [lost the lines](retry-omits-line-of-other-call-stack.md) of a program that looks the same.
