# threads-38: after one crash, a poll with another line or timeout fails a good build

Ids: threads-38. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A thread without retries reads one output of a command, polls until a service is ready, polls in a second loop until a message arrives, prints, and reads the other output. After a crash, the build fails with `artifact is lost`. Release d0559017 succeeds: this is a regression of the fix of [threads-31](threads-31.md).

**Cause.** As in [threads-37](threads-37.md), `isOmittedPoll` applied after the earlier read. A message was left to repeat, so `redoCall` undid the rewind.

**Fix.** None. Applying `isOmittedPoll` only after a call with exactly the stack that found the loss fixed all but reads in one loop. It caused [last-1](last-1.md), a wrong result that d0559017 does not have, and was reverted.

**Test.** `TestChangedPollAfterAnEarlierReadDoesNotUndoARewind` and `TestChangedPollInAReadLoopDoesNotUndoARewind` (test/recovery) are expected to fail.

**Cost.** None.

**Closed.** Fixed: [outputs have a backup](../output-backups.md), and no thread goes back for one. That file names the test.
