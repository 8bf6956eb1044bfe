# threads-37: after one crash, printed poll results and times change

Ids: threads-37. Tier 1. Status: partly fixed (open if an earlier call has the stack of the call that found the loss)

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A thread reads one output of a command, polls with computed timeouts, prints each result and the time, and reads the other output. After a crash, the build succeeds with a message and a time where the thread had printed `None` and another time. Omitting an earlier polling loop also changes the results. Release d0559017 has both wrong answers.

**Cause.** `IsLossCall` matches the earlier read, which sets `HasReachedLoss`. `isOmittedPoll`, from the fix of [threads-31](threads-31.md), then holds for any poll with another stack or timeout. With no required step left, `redoCall` commits the rewind, which discards the timeouts and times.

**Fix.** `isOmittedPoll` applies only after a call with exactly the stack of the call that found the loss (`RewindUndo.has_reached_loss_frames`).

**Still open.** If a loop makes both reads, their stacks are equal. As in [threads-25](threads-25.md), nothing distinguishes the iterations, and no further fix was attempted.

**Test.** `TestChangedPollAfterAnEarlierReadRepeatsItsResult` (test/recovery). `TestChangedPollInAReadLoopRepeatsItsResult` is expected to fail.

**Cost.** One flag each in `CallRecord` and `RewindUndo`. If a thread reads the replaced output only from another stack and omits a poll, its next receive with a timeout can return `None` at once, as in [threads-33](threads-33.md).
