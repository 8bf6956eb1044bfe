# core-5: a coordinator failover reset hit counts

Ids: core-5, debugger-1. Tier 1. Status: partly fixed (see the limits)

**Found by** independent models that tested stops and the debugger.

**Symptom.** `hitCondition: 100` stopped at pass 161.

**Cause.** The count was in the coordinator's memory, and was saved only together with other changes.

**Fix.** Each shard numbers its passes in its event log, and its whole state has the answered count. A successor adds those up, and answers no request until it has all
shards (`debugserver/passes.go`).

**Limits of the fix.** If a coordinator dies after its answer for pass N+1 has reached one shard and before that for pass N has reached another, the successor numbers the
second pass N+1 again. The total stays right, but `== N` then does not stop. Saving before each answer would close that, at one write to Raft for each pass.

**Test.** `TestHitCountSurvivesAFailure/coordinator`. `TestHitCountSpansNodesAndIgnoresRepeatedRequests` now gives its requests a shard and an ordinal; its assertions are
unchanged.

**Cost.** Two records for each pass. After a failover, a thread at such a breakpoint waits until every shard has sent its state.
