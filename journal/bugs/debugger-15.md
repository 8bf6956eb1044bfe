# debugger-15: the memory of an expression failed a thread

Ids: debugger-15. Tier 1. Status: fixed

**Found by** an independent model that tested the debugger's clients.

**Symptom** After `len("".join(lines))` in a stopped thread near the heap limit, that thread or one of another build failed for its memory.

**Cause** The heap scan measured the live heap while an expression held memory, charged that to nobody, and failed the largest thread. An expression that failed inside a comprehension also kept its elements until the next one.

**Fix** `guard.MeasureLiveSize` collects garbage between expressions: each holds a read lock from its first poll until its result has been used, and then drops its values. Conditions and log messages do the same.

**Test** `TestMemoryOfExpressionFailsNoThread` in `test/memory`.

**Cost** A heap scan waits for expressions in progress, which `EvaluationSteps` bounds. An expression of under 500 steps takes no lock.

**Notes** The first version missed the conditions of reverse steps, which then kept the read lock. `TestLongConditionInThePastDoesNotBlockHeapMeasurements` in `internal/debug/replay` covers that.
