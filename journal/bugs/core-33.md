# core-33: the unused capacity of lists, dicts and tuples is charged to no build, so another build fails and the agent grows past its limit

Ids: core-33. Tier 1. Status: open

**Found by** an independent model that tested the core.

**Symptom.** The unused capacity of lists, dicts and tuples is charged to no build, so a node can pass its heap limit and fail another build.

**Cause.** From reading: `value.GetShallowSize` (internal/language/interpreter/value/size.go) counts `Len()`, but starlark-go keeps the backing array or table. guard/retention.go copies tuple parts only up to 4 KiB, and tracks only strings. `selectFailureTargets` (node/heaplimit/failure_targets.go) then guesses from `AllocatedSize`, which is small if the thread calls a builtin such as `print` in each iteration, and stops below `minFailedThreadSize`.

**Fix.** None. Nobody has attempted one yet.

**Test.** It has no test.
