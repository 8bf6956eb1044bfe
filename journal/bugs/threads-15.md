# threads-15: a retry discards the undo of a rewind

Ids: threads-15. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A thread goes back for a lost output, and a repeated `mkdir` fails. The build succeeds with `retries = 0` and fails with `retries = 1`.

**Cause.** After the fix of [threads-9](threads-9.md), a retry kept the undo only while it had sends, spawns or cancels to repeat.

**Fix.** A retry keeps the undo until a new send, spawn, cancel, checkpoint or client call, or until it takes a message that the truncated history lacks (`updateUndo`).

**Test.** `TestRetryKeepsTheUndoUntilANewEffect` (test/recovery) and `TestNewEffectOfARetryCommitsTheRewind`.

**Cost.** The truncated history is kept longer, and the thread cannot move until it has received its returned messages again. A last retry that fails after the point of the loss, without a new effect, is undone too, so the thread reports or skips the loss instead of reporting that failure.
