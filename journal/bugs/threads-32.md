# threads-32: an earlier read of another output of the command disables the undo

Ids: threads-32. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A command writes `version` and `log`. The thread reads `version`, runs `mkdir`, reads the time, prints, and reads `log` with `check = False`. After one crash, the build fails with `File exists`. Release d0559017, which has no undo, fails too.

**Cause.** Since the fix of [threads-27](threads-27.md), `IsLossCall` counts any read of an output of the repeated command.

**Rejected on paper.** Counting only reads of the lost output. The rewind replaces all outputs of the command, so the undo would discard a failure that results from another one, as in [threads-35](threads-35.md).

**Test.** `TestEarlierReadOfAnotherOutputDoesNotCommitARewind` (test/recovery) is expected to fail.

**Closed.** Fixed: [outputs have a backup](../output-backups.md), and no thread goes back for one. That file names the test.
