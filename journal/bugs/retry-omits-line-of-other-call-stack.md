# retry-omits-line-of-other-call-stack: a retry omitted an equal line of another `print`

Ids: retry-omits-line-of-other-call-stack. Tier 1. Status: fixed

**Found by** a tester of 73a5835b.

**Symptom.** Attempt 1 printed a notice and failed. Attempt 2 printed the same text first, from another function after a checkpoint, and the log lacked it. The [fix for repeated lines](retry-prints-lines-twice.md) had caused that.

**Cause.** Until the attempt printed a new line, text alone identified a line.

**Fix.** The line must also come from the same call of `print`; only its callers may differ.

If both notices go through one helper and no new line precedes the second, the log still has one. That program looks like the batch of `TestRetryPrintsNoLineAgainFromAnotherCaller`, for which one line is right ([storage-7](storage-7.md) has the argument). The log then has every line of the last attempt.

**Test.** `TestRetryPrintsAnEqualFirstLineOfAnotherPrint`.

**Cost.** A retry that prints a batch through another `print` repeats it, as in e8326789.
