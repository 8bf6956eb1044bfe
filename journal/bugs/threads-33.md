# threads-33: a retry that omits a poll gets its timeout at another receive, or a new time

Ids: threads-33. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** The first attempt polls, receives with `timeout_ms = 600000`, sends the message and fails. A retry omits the poll. Its receive returns `None` at once, and the send diverges. A `get_time_ms` in that position returns a new time.

**Cause.** `searchRedoSteps` skips a timed-out receive only for other ordered operations and for receives without a timeout. That step also ends the search for times, nodes and command metadata.
A thread that has gone back for a lost output is affected too: before the call that found the loss, and after it at a receive with the stack and timeout of the omitted one.

**Not attempted.** The search could skip a step with another `Outcome.receive_call_hash`. A retry that polls on another line, or computes another timeout, would then diverge, although it succeeds today.

**Test.** `TestRetryMayOmitAPollBeforeAnotherInput` (test/recovery) is expected to fail.

**Closed.** Fixed by [matching calls by site and occurrence](../call-matching.md). The expected failures are ordinary tests.
