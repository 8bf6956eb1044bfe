# threads-15: a retry discards the undo of a rewind

Ids: threads-15. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A thread goes back for a lost output, and a repeated `mkdir` fails. The build succeeds with `retries = 0` and fails with `retries = 1`.

**Cause.** After the fix of [threads-9](threads-9.md), a retry kept the undo only while it had sends, spawns or cancels to repeat.

**Fix.** `PlanRewind` plans a retry of a rewind that can be undone like that rewind: printed lines and inspections count as effects. The retry thus keeps the undo up to the same step.

**Failed attempt.** Keeping the undo until the retry's first new effect caused [threads-19](threads-19.md), and was reverted with its test `TestNewEffectOfARetryCommitsTheRewind`.

**Test.** `TestRetryKeepsTheUndoUntilANewEffect` (test/recovery).

**Cost.** The truncated history is kept longer. Such a retry gets the earlier times until its last printed line.
