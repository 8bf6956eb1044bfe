# threads-34: a rewound thread ends without messages that it had received and printed

Ids: threads-34. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A thread collects and prints messages until an external file exists, reads a log with `check = False`, and returns the messages. After a crash, the build succeeds with `[]`.

**Cause.** The fix of [threads-26](threads-26.md) let a thread omit any input at its end, and after the call that found the loss.

**Fix.** Both exemptions are removed. A run that omits a received message or a `wait_any_thread` result diverges, so the rewind is undone.

**Test.** `TestRewindThatOmitsAReceivedMessageIsUndone` (test/recovery). It replaces `TestRewoundThreadMayOmitAReceiveBeforeTheLoss`, which required the wrong behavior.

**Cost.** Such a thread gets the loss reported, so it fails if it needs the output.
