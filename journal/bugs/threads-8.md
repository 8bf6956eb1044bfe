# threads-8: after an undone rewind, a line is logged twice

Ids: threads-8. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A thread goes back for a lost output, passes the point at which it found the loss, prints a line and diverges. After the undo it prints that line again.

**Cause.** The undo of [core-50](core-50.md) restored the hashes from before the rewind, without those of the undone run.

**Fix.** Each line or warning that such a run emits is added to `RewindUndo.printed`. Its commands still run again, as after any rewind.

**Test.** `TestLineOfAnUndoneRunIsNotPrintedAgain` (test/recovery).

**Cost.** 8 bytes for each such line. One that is not repeated stands for a later line with its text, as in [storage-7](storage-7.md).
