# storage-7: a retry prints lines twice

Ids: storage-7. Tier 1. Status: partly fixed (a line with the text of one that only an earlier attempt has printed)

**Found by** an independent model that tested artifacts and recovery

**Symptom** A thread that saves checkpoints by elapsed time repeats lines in its retry.

**Cause** A checkpoint discarded the hashes of the earlier attempts' lines, which the new attempt had not reached yet.

**Fix** The hashes stay until the thread prints those lines. Counting lines to detect that an attempt has caught up was rejected, since attempts can print different numbers of lines.

**Test** `TestRetryWithEarlierCheckpointsPrintsEachLineOnce` in `test/recovery`.

**Cost** 8 bytes for each line that no later attempt repeats, until the thread ends. Such a line stands for one later line with the same text, also after a checkpoint.

**What is left** That later line is missing from the log. Its text, which is all that the thread keeps, does not tell it from a repetition that a retry reaches late. `TestRetryPrintsALineWhoseTextAnEarlierAttemptHasPrintedElsewhere` in `test/recovery` shows it, as an expected failure.
