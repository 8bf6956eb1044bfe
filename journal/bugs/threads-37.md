# threads-37: after one crash, printed poll results and times change

Ids: threads-37. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A thread reads one output of a command, polls with computed timeouts, prints each result and the time, and reads the other output. After a crash, the build succeeds with a message and a time where the thread had printed `None` and another time. Omitting an earlier polling loop also changes the results. Release d0559017 has both wrong answers.

**Cause.** `IsLossCall` matches the earlier read, which sets `HasReachedLoss`. `isOmittedPoll`, from the fix of [threads-31](threads-31.md), then holds for any poll with another stack or timeout. With no required step left, `redoCall` commits the rewind, which discards the timeouts and times.

**Fix.** None. Applying `isOmittedPoll` only after a call with exactly the stack that found the loss fixed all but reads in one loop. It caused [last-1](last-1.md), a wrong result that d0559017 does not have, and was reverted.

**Test.** `TestChangedPollAfterAnEarlierReadRepeatsItsResult` and `TestChangedPollInAReadLoopRepeatsItsResult` (test/recovery) are expected to fail.

**Cost.** None.

**Closed.** Fixed: [outputs have a backup](../output-backups.md), and no thread goes back for one. That file names the test.
