# core-7: an attached debugger lost log lines in a failover

Ids: core-7, debugger-22. Tier 1. Status: fixed

**Found by** independent models that tested stops and the debugger.

**Symptom.** Lines that were printed while the session reconnected never appeared.

**Cause.** The session knew no position in a shard of which it had seen no line, and discarded that shard's recovered lines.

**Fix.** The first event of a stream has the position in every shard (`DebugEvent.line_counts`).

**Test.** `TestAttachedSessionGetsTheLinesOfAFailover`. The fake coordinator of `TestFailoverRepeatsNeitherStopNorLogLine` now sends that position; its assertions are
unchanged.

**Cost.** One number for each shard in an attach.
