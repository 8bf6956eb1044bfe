# threads-29: a second restart diverges on a `math` result

Ids: threads-29. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of recovery and of the interpreter.

**Symptom.** A thread makes 300 `math.log` calls, sleeps, and spawns a child with another `math` result. After two restarts on another processor type, it diverges.

**Cause.** `PlanRewind` ignored `Redo.number_offset`, so the results that the second attempt had used were redo steps twice. The search of [core-60](core-60.md) ended among those duplicates.

**Fix.** `PlanRewind` omits the results before that offset.

**Test.** `TestNumbersAreRepeatedAfterFurtherRestarts` (internal/threads/shard).

**Cost.** None known.
