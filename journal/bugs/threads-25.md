# threads-25: an earlier iteration of a loop commits a rewind, and one crash fails a good build

Ids: threads-25. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of recovery and of the interpreter.

**Symptom.** A loop reads each of two logs with `check = False` and runs `mkdir`. After a crash, the second read finds the loss. The thread goes back, and fails with `File exists` in the first iteration.

**Cause.** The fix of [threads-19](threads-19.md) identified the call that found the loss by its stack alone.

**Failed attempt.** Once the thread had the replaced output, a read of another command's output did not count as that call. The undo then discarded a real failure ([threads-35](threads-35.md)), so the change was reverted.

**Rejected on paper.** Counting the calls with that stack. A loop that polls has fewer iterations in the second run, so the undo would discard a real failure, as in [threads-27](threads-27.md).

**Test.** `TestEarlierIterationDoesNotCommitARewind` and `TestEarlierIterationOverEqualCommandsDoesNotCommitARewind` (test/recovery) are expected to fail.

**Left.** The first iteration counts, and the build reports its failure. Release d0559017 has no undo.

**Closed.** Fixed: [outputs have a backup](../output-backups.md), and no thread goes back for one. That file names the test.
