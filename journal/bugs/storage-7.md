# storage-7: a retry prints lines twice

Ids: storage-7. Tier 1. Status: partly fixed (a line with the text and the call stack of one that only an earlier attempt has printed; no exact fix exists)

**Found by** an independent model that tested artifacts and recovery

**Symptom** A thread that saves checkpoints by elapsed time repeats lines in its retry.

**Cause** A checkpoint discarded the hashes of the earlier attempts' lines, which the new attempt had not reached yet.

**Fix** The hashes stay until the thread prints those lines. Counting lines to detect that an attempt has caught up was rejected, since attempts can print different numbers of lines.

That fix dropped a later line with the same text from anywhere in the program. The hash of a line or warning now includes its call stack (internal/threads/shard/printed.go). A `continue_as` clears the stacks, because a retry that calls it earlier reaches the same lines from another entry function.

**Test** `TestRetryWithEarlierCheckpointsPrintsEachLineOnce`, `TestRetryPrintsALineWhoseTextAnEarlierAttemptHasPrintedElsewhere` and `TestRetryWithAnEarlierContinueAsPrintsEachLineOnce` in `test/recovery`.

**Cost** 8 bytes for each line that no later attempt repeats, until the thread ends: 48 bits for the text and 16 for the stack. One stack walk for each line, not timed. If two attempts print one text through different calls, the log has both.

**What is left** If an attempt prints a text in one iteration of a loop, and its retry only in another one, the log has the text once. `TestRetryPrintsALineThatAnEarlierAttemptHasPrintedInAnotherIteration` shows that, as an expected failure.

No rule is right for all such programs. Take `for index in range(9): if run_check(index): print("x")`, where the check holds for index 1 in the first attempt and for index 2 in the second. If the loop polls one service, the second line is a repetition, which the guarantee forbids. If it checks nine files, it is a new line. The runtime sees the same calls and results in both cases. Adding the loop variables to the hash was rejected on paper for that reason. The log always has each text at least as often as the last attempt printed it.
