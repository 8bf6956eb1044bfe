# threads-38: after one crash, a poll with another line or timeout fails a good build

Ids: threads-38. Tier 2. Status: partly fixed (open if an earlier call has the stack of the call that found the loss)

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A thread without retries reads one output of a command, polls until a service is ready, polls in a second loop until a message arrives, prints, and reads the other output. After a crash, the build fails with `artifact is lost`. Release d0559017 succeeds: this is a regression of the fix of [threads-31](threads-31.md).

**Cause.** As in [threads-37](threads-37.md), `isOmittedPoll` applied after the earlier read. A message was left to repeat, so `redoCall` undid the rewind.

**Fix.** That of threads-37.

**Still open.** If a loop makes both reads, their stacks are equal, and the build still fails. No further fix was attempted.

**Test.** `TestChangedPollAfterAnEarlierReadDoesNotUndoARewind` (test/recovery). `TestChangedPollInAReadLoopDoesNotUndoARewind` is expected to fail.

**Cost.** That of threads-37.
