# K24: some Starlark operations have no safe point

Ids: K24. Tier 2. Status: partly fixed (only the keyword arguments of `dict` and `update`)

**Found by** the project's own journal ([runaway-threads.md](../runaway-threads.md)).

**Symptom.** Some Starlark operations have no safe point, and cannot be cancelled.

**Fix.** `dict` and `update` now count their keyword arguments among the keys that they add, so a rehash that those cause is a long operation. The `**` parameter of a function is filled inside the interpreter's call instruction, which has no hook; that needs a change of `go.starlark.net`. The other operations under "What remains" in that journal entry were not attempted.

**Test.** `TestThreadReachesSafePointsWhileABuiltinInsertsKeywords` covers the fix. `TestThreadReachesSafePointsDuringARehashOfKeywordArguments` (internal/language/interpreter) shows one such operation, as an expected failure.
