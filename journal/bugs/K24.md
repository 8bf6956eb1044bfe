# K24: some Starlark operations have no safe point

Ids: K24. Tier 2. Status: open

**Found by** the project's own journal ([runaway-threads.md](../runaway-threads.md)).

**Symptom.** Some Starlark operations have no safe point, and cannot be cancelled.

**Fix.** None. Nobody has attempted one yet.

**Test.** `TestThreadReachesSafePointsDuringARehashOfKeywordArguments` (internal/language/interpreter) shows one such operation, as an expected failure.
