# glob-sources-makes-stop-partial: a thread in `glob_sources` cannot be stopped

Ids: glob-sources-makes-stop-partial. Tier 1. Status: fixed

**Found by** a tester of 59494dbc.

**Symptom.** With 200,000 files and eight patterns, 20 of 20 pauses were partial.

**Cause.** The search had no safe point. Neither had the download and decoding of the manifest, in the first `get_source` on a node.

**Fix.** Both run beside the thread, like a long operation, while it polls. A statement counts as blocked there: my first version left it a short statement, which no stop interrupts, and changed nothing. They advance no step count, so earlier recordings replay unchanged. As in any long operation, the stopped thread's variables wait for its end.

**Test.** `TestThreadReachesSafePointsWhileItReadsTheWorkspace` in internal/language/interpreter.
