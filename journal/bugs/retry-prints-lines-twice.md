# retry-prints-lines-twice: a retry printed its lines again from another caller

Ids: retry-prints-lines-twice. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A thread flushed a batch of lines in a loop or after it. A faster retry used the other call, and the log had each line twice. This is [threads-7](threads-7.md) again.

**Cause.** Lines matched only by call stack and checkpoint.

**Fix.** While an attempt has printed nothing new, a line also matches the next earlier line with its text from the same `print`, whatever its callers are. The log then has all lines of the attempt in their order. [Call matching](../call-matching.md#lines) has the rule.

**Test.** `TestRetryPrintsNoLineAgainFromAnotherCaller`, and the restored `TestRetryWithAnEarlierContinueAsPrintsEachLineOnce`. The deleted test of threads-7 also saved checkpoints, and is back as an expected failure.

**Cost.** 16 bytes for each earlier line, until the attempt prints a new one.
