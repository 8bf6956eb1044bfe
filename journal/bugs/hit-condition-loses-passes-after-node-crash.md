# hit-condition-loses-passes-after-node-crash: a crash lost the hits and messages of a hit condition

Ids: hit-condition-loses-passes-after-node-crash. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With 50,000 threads at a logpoint with `>= 1`, up to 3,496 messages were missing after one crash.

**Cause.** The coordinator kept the last 4,096 satisfied ordinals of a shard, and answered "not satisfied" for older ones. A recovered shard can repeat one for each thread. After a failover it had no answer for an ordinal below the highest answered one either.

**Fix.** It keeps one bit for each of the last 4 million passes of a shard, which is several times the limit on live threads. A hit that is due goes to the first pass that asks and has none, in any order.

**Test.** `TestRecoveredShardGetsAllItsHitsAgainInAnyOrder`, `TestSuccessorAnswersPassesBelowTheLastAnsweredOne`.

**Cost.** At most 131,072 words for each shard and breakpoint.
