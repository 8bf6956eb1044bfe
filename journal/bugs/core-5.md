# core-5: a coordinator failover reset hit counts

Ids: core-5, debugger-1. Tier 1. Status: fixed

**Found by** independent models that tested stops and the debugger.

**Symptom.** `hitCondition: 100` stopped at pass 161.

**Cause.** The count was in the coordinator's memory, and was saved only together with other changes.

**Fix.** Each shard numbers its passes in its event log, and its whole state has the answered count. A successor adds those up, and answers no request until it has all
shards (`debugserver/passes.go`).

**Wrong guess.** I first took the sum of the counts to be enough. If the answer for pass N+1 has arrived and that for pass N has not, `== N` then never stops.
Shards therefore also count their satisfied passes, and a successor gives the missing hit to the next request (`TestSuccessorGivesTheHitThatWasLostWithAnAnswer`).

**Test.** `TestHitCountSurvivesAFailure/coordinator`. `TestHitCountSpansNodesAndIgnoresRepeatedRequests` now gives its requests a shard and an ordinal; its assertions are
unchanged.

**Cost.** Two records for each pass. After a failover, a thread at such a breakpoint waits until every shard has sent its state.
