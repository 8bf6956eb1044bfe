# threads-30: a retry with many `math` calls is 6 to 10 times slower

Ids: threads-30. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of recovery and of the interpreter.

**Symptom.** A build whose retry makes 100,000 `math.log` calls with other arguments takes 9 s instead of 1 s.

**Cause.** After the fix of [core-60](core-60.md), each call without a matching redo step decoded the same steps again.

**Fix.** `RedoReader` caches the searches that have found nothing, by their start offset.

**Test.** `TestCallsWithoutARedoStepDoNotDecodeTheStepsAgain` (internal/threads/shard).

**Cost.** Up to 257 hashes for each thread that has redo steps.
