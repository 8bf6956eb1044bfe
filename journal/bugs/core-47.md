# core-47: a drain started the timeout of `receive_message` again from zero

Ids: core-47. Tier 3. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** `receive_message(timeout_ms = 6000)` began at 0, its node was drained at 4 s, and it returned a message that was sent at 9 s. `sleep_ms` started again too.

**Cause.** Nothing was logged until the call completed, so the new node counted from its own clock reading.

**Fix.** The event log has the start of such a wait (`ThreadImage.wait_start_ns`, internal/node/timed_waits.go).

**Test.** `TestDrainKeepsElapsedTimeOfAWait` in `test/recovery`.

**Cost.** One more record, which is not flushed, for each relative sleep and each receive that waits with a timeout. On its new node a receive waits for 1 s even past its deadline (or for its timeout, if that is shorter), since a message that was sent in time may still have to be redelivered.
