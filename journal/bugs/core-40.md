# core-40: a retried thread cannot be stopped while it replays to its checkpoint, so a stop stays partial for over 6 s without any fault

Ids: core-40. Tier 2. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** A retried thread stays `unconfirmed` in a stop until it has replayed to its checkpoint.

**Cause.** From reading: by design, `isReplayingPast` (internal/node/replay.go) and `YieldProcessor` (calls.go) keep the thread active until the checkpoint, and `getState` (report.go) shows it as unconfirmed for that long. guarantees.md has no such exception.

**Fix.** None. The fix of core-44 was tried: freeze a long replay, and list the thread as queued without a stack. The stop was then complete, but `refresh` could no longer show the restarted thread at its checkpoint, which `TestRestartedThreadIsNotShownBeforeItsCheckpoint` requires. It was undone for restarts. Meeting both needs a checkpoint that restores the interpreter without a replay.

**Test.** `TestStopIsCompleteDuringReplayToACheckpoint` in `test/stops`, an expected failure.

**Closed.** Fixed by [logged positions and the budget of replays](../replay-task.md), which names the test.
