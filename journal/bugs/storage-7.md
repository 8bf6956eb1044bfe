# storage-7: a retry prints lines twice

Ids: storage-7. Tier 1. Status: fixed

**Found by** an independent model that tested artifacts and recovery

**Symptom** A thread that saves checkpoints by elapsed time repeats lines in its retry.

**Cause** A checkpoint discarded the hashes of the earlier attempts' lines, which the new attempt had not reached yet.

**Fix** The hashes stay until the thread prints those lines. Counting lines to detect that an attempt has caught up was rejected, since attempts can print different numbers of lines.

**Test** `TestRetryWithEarlierCheckpointsPrintsEachLineOnce` and `TestRetryWithAnEarlierContinueAsPrintsEachLineOnce` in `test/recovery`.

**Cost** 8 bytes for each line that no later attempt repeats, until the thread ends. Such a line stands for one later line with the same text, also after a checkpoint.

**What is left** That later line is missing from the log. No text is absent, and each appears as often as in the attempt that printed it most often. `TestRetryPrintsALineWhoseTextAnEarlierAttemptHasPrintedElsewhere` and `TestRetryPrintsALineThatAnEarlierAttemptHasPrintedInAnotherIteration` show it, as expected failures.

**Failed attempt** The hash included the call stack. A retry that reached one `print` through another caller then logged its lines twice ([threads-7](threads-7.md)), so that was reverted.

**Second failed attempt** A line that no earlier attempt had printed discarded the remaining hashes. That corrected the first expected failure, but not the second. A retry that reports its checkpoint then logged the following line twice, as `TestRetryPrintsNoLineAgainAfterANewLine` shows, so the change was not kept.

**Rejected on paper** Hashing only the innermost frame repeats the lines of a program that has two `print` statements for one batch, and still omits those of a program that prints through one helper. Using the stack only after a checkpoint repeats the lines of a retry that saves a checkpoint before it prints its batch, as in `TestRetryPrintsNoLineAgainFromAnotherCaller`.

Whether two equal texts report one event depends on what the program means. That test and the first expected failure have the same structure: the first attempt prints a text and fails, and the second saves a checkpoint and prints the text from another call stack. One line is right in the former, and two in the latter. Texts, stacks and checkpoints therefore do not tell which is meant. Tracking the data from which each text was computed was not tried. It cannot help where the text is a literal, as in the second expected failure: that program can equally mean a warning for each iteration, or one notice that a retry prints an iteration later.

**Closed.** Fixed by [matching calls by site and occurrence](../call-matching.md). The expected failures are ordinary tests.
