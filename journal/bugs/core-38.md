# core-38: a sleeping build that holds only two ints per thread is failed for another build's memory

Ids: core-38. Tier 1. Status: open

**Found by** an independent model that tested the core.

**Symptom.** The temporary collection of a `for` loop is charged to no build, so a node at its heap limit can fail an idle build that once made much garbage.

**Cause.** From reading: `Meter.ListRoots` (internal/language/interpreter/guard/memory.go) does not find the temporary collection of a `for` loop. `selectFailureTargets` (internal/node/heaplimit/failure_targets.go) then adds each thread's `AllocatedSize`, which is its largest sum of allocations between two host calls, garbage included, however long ago.

**Fix.** None. Nobody has attempted one yet.

**Test.** It has no test.
