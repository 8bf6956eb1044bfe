# core-6: a recovery or a drain counted passes twice

Ids: core-6, debugger-7. Tier 1. Status: fixed

**Found by** independent models that tested stops and the debugger.

**Symptom.** With `hitCondition: 30`, a recovered thread stopped in one of the first 20 passes.

**Cause.** A pass left no record, so a replay went through the breakpoints after the thread's last call again.

**Fix.** A pass is logged with its ordinal in the shard, and then with its answer. A replay skips the sites before the last logged pass. The coordinator gives a repeated
ordinal its earlier answer, and does not count it.

**Test.** `TestHitCountSurvivesAFailure/node`.

**Cost.** See [core-5](core-5.md).
