# threads-26: a rewound thread that no longer polls diverges, and one crash fails a good build

Ids: threads-26. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of recovery and of the interpreter.

**Symptom.** A thread produces an archive, polls with `receive_message(timeout_ms = 200)` and `print`, and returns the archive. After a crash, it returns the lost handle, and its reader fails.

**Cause.** A receive before a printed line was a required redo step, since the fix of [threads-21](threads-21.md) also in retries. A later `receive_message`, even one without a timeout, could get the `None` of an omitted poll.

**Fix.** Three omissions are no divergence:

- A receive that timed out, which took no message. It answers only a receive with a timeout. This holds for restarts too.
- Any input, if the thread ends and has no send, spawn or cancel to repeat.
- Any input, if the thread has reached the call that found the loss and has no such effect to repeat. That commits the rewind, and the omitted messages return to the mailbox.

**Test.** `TestRewoundThreadMayOmitAPoll`, `TestRewoundThreadMayOmitAReceiveBeforeTheLoss` and `TestLaterReceiveDoesNotRepeatAnOmittedPoll` (test/recovery).

**Cost.** A rewound run that returns early, without a receive of the earlier run, now ends the thread, as it does if there was no receive.
