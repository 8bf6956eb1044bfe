# threads-26: a rewound thread that no longer polls diverges, and one crash fails a good build

Ids: threads-26. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of recovery and of the interpreter.

**Symptom.** A thread produces an archive, polls with `receive_message(timeout_ms = 200)` and `print`, and returns the archive. After a crash, it returns the lost handle, and its reader fails.

**Cause.** A receive before a printed line was a required redo step, since the fix of [threads-21](threads-21.md) also in retries. A later `receive_message`, even one without a timeout, could get the `None` of an omitted poll.

**Fix.** The omission of a receive that timed out, which took no message, is no divergence. Its step answers only a receive with a timeout. This holds for restarts too.
After the call that found the loss, it answers only a receive with the same stack and timeout ([threads-31](threads-31.md)). [threads-33](threads-33.md) describes what is left.

**Failed attempt.** The first fix also let a thread omit receives that had taken a message. That gave wrong results ([threads-34](threads-34.md)), and was reverted.

**Test.** `TestRewoundThreadMayOmitAPoll` and `TestLaterReceiveDoesNotRepeatAnOmittedPoll` (test/recovery).
