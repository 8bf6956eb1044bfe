# K24: some Starlark operations have no safe point

Ids: K24. Tier 2. Status: partly fixed (the keyword arguments of `dict` and `update`, and the decoding of a value)

**Found by** the project's own journal ([runaway-threads.md](../runaway-threads.md)).

**Symptom.** Some Starlark operations have no safe point, and cannot be cancelled.

**Fix.** `dict` and `update` now count their keyword arguments among the keys that they add, so a rehash that those cause is a long operation. The decoder of messages, results and arguments creates each dict and set with its final capacity, so it never rehashes. The `**` parameter of a function is filled inside the interpreter's call instruction, which has no hook; that needs a change of `go.starlark.net`. A limit on the number of keyword arguments was rejected on paper: the hook of `**` does not know the callee, so it would also refuse `dict(**table)`. The other operations under "What remains" in that journal entry were not attempted.

**Test.** `TestThreadReachesSafePointsWhileABuiltinInsertsKeywords` and `TestDecodedTablesAreNotRehashed` cover the fixes. `TestThreadReachesSafePointsDuringARehashOfKeywordArguments` (internal/language/interpreter) shows one such operation, as an expected failure.
