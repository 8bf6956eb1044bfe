# retry-diverges-after-wait-any-and-large-messages: a retry diverged falsely after `wait_any_thread` and 4 MiB of messages

Ids: retry-diverges-after-wait-any-and-large-messages. Tier 2. Status: fixed

**Found by** a tester of 59494dbc.

**Symptom.** A deterministic thread failed at the first `receive_message` of its second attempt.

**Cause.** Spilled redo steps stay after the last effect, for their messages. A `wait_any_thread` among them was never repeated, but still counted as the next step.

**Fix.** After the last effect, only messages count.

**Test.** `TestRetryReceivesLargeMessagesAfterWaitAnyThread`.

**Cost.** None.
