# K24: some Starlark operations have no safe point

Ids: K24. Tier 2. Status: partly fixed (the keyword arguments of `dict` and `update`, the decoding of a value, and iterables of unknown length)

**Found by** the project's own journal ([runaway-threads.md](../runaway-threads.md)).

**Symptom.** Some Starlark operations have no safe point, and cannot be cancelled.

**Fix.** `dict` and `update` now count their keyword arguments among the keys that they add, so a rehash that those cause is a long operation. The decoder of messages, results and arguments creates each dict and set with its final capacity, so it never rehashes. The `**` parameter of a function is filled inside the interpreter's call instruction, which has no hook; that needs a change of `go.starlark.net`. A limit on the number of keyword arguments was rejected on paper: the hook of `**` does not know the callee, so it would also refuse `dict(**table)`.

`set` and the methods of sets stayed on the thread's goroutine, rehashes included, if an argument had no length, as `text.codepoints()`, or more than 4,194,304 elements. They now count such an argument first, and are long operations for up to 16,777,216 elements, which covers every list.

**Test.** `TestThreadReachesSafePointsWhileABuiltinInsertsKeywords`, `TestThreadReachesSafePointsWhileABuiltinHashesAnIterableOfUnknownLength` and `TestDecodedTablesAreNotRehashed` cover the fixes.

A retry's repeated receipt of a large message is [fixed too](large-message-makes-stop-partial.md).

**Cost.** One more iteration over an argument of unknown length, and another if the operation is long.

**Left.** The times are the longest interval between two safe points, in one run of the interpreter alone on three cores of a busy host. The tests are in internal/language/interpreter.

| Operation | Interval | Test that is expected to fail |
|---|---|---|
| `f(**table)` with 2 million keys | 3.0 s; 0.9 s if `f` is the builtin `format` | `TestThreadReachesSafePointsDuringARehashOfKeywordArguments` |
| `difference` of a set of 3.5 million and a range of 17 million. As a long operation, it would block the queries of a stopped thread for as long as the range lasts. | 1.2 s; 36 ms with a range of 5 million | `TestThreadReachesSafePointsDuringARehashWithAHugeRange` |
| A list comprehension of 16 million elements, whose `append` the interpreter does without a hook | 0.26 s | `TestInterpreterDoesNotCopyALongComprehensionInOneInstruction` |
