# retry-omits-line-of-other-call-stack: a retry omitted an equal line of another `print`

Ids: retry-omits-line-of-other-call-stack, retry-omits-line-of-shared-helper. Tier 1. Status: fixed

**Found by** a tester of 73a5835b.

**Symptom.** Attempt 1 printed a notice and failed. Attempt 2 printed the same text first, from another function after a checkpoint, and the log lacked it. The [fix for repeated lines](retry-prints-lines-twice.md) had caused that.

**Cause.** Until the attempt printed a new line, text alone identified a line.

**Fix.** The line must also come from the same call of `print`; only its callers may differ.

The tester then sent both notices through one helper, and the line was lost again. A line of an earlier checkpoint now matches only if the attempt has already repeated one from that call stack.
The price is [threads-7](threads-7.md) after a checkpoint, which looks the same and needs the other answer; printing is the safe side.

Within one checkpoint, two equal notices through one helper still count as one if no new line precedes the second. That looks like [the batch](retry-prints-lines-twice.md) for which one line is right.

**Test.** `TestRetryPrintsAnEqualFirstLineOfAnotherPrint`, `TestRetryPrintsAnEqualLineThroughAHelperAfterACheckpoint`.

**Cost.** A retry that prints a batch through another `print` repeats it, as in e8326789.
