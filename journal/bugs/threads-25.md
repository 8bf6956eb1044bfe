# threads-25: an earlier iteration of a loop commits a rewind, and one crash fails a good build

Ids: threads-25. Tier 2. Status: partly fixed (reads of the outputs of different commands)

**Found by** an independent model that tested the fixes of recovery and of the interpreter.

**Symptom.** A loop reads each of two logs with `check = False` and runs `mkdir`. After a crash, the second read finds the loss. The thread goes back, and fails with `File exists` in the first iteration.

**Cause.** The fix of [threads-19](threads-19.md) identified the call that found the loss by its stack alone.

**Fix.** For a `read_artifact`, the undo also stores the hash of the command that produced its argument. Once the thread has that command's output again, a read of another command's output is not that call (`IsLossCall`).

**Rejected on paper.** Counting the calls with that stack. A loop that polls has fewer iterations in the second run, so the undo would discard a real failure, as in [threads-27](threads-27.md).

**Test.** `TestEarlierIterationDoesNotCommitARewind` (test/recovery).

**Cost.** Each earlier iteration reads the history since the checkpoint.

**Left.** The hash does not distinguish the outputs of equal commands, or of one command, and it changes with a replaced input. In those cases, and for calls other than `read_artifact`, the first iteration counts,
and the build reports the failure. `TestEarlierIterationOverEqualCommandsDoesNotCommitARewind` is expected to fail. Release d0559017 has no undo.
