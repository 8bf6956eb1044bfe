# threads-22: a dump of release d0559017 shows wrong variables

Ids: threads-22. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of recovery and of the interpreter.

**Symptom.** A thread is stopped in a comprehension that calls `set(text.codepoints())`. The release that wrote the dump shows `index = 108`, and the new binary 49.

**Cause.** A point inside a statement is a step count, which includes the work charged for operations and one step for each long operation. Several fixes changed those for all programs:

| Operation | Change |
|---|---|
| `set` and set methods | Counting an argument of unknown length, and checking one of over 4,194,304 elements ([K24](K24.md)) |
| `dict` and `update` | Keyword arguments count as keys |
| `%`, `format`, `json.encode` | Measuring a text of 64 KiB or more |
| Those, `join`, `split`, `upper` and similar methods | A second charge for a result of 2 MiB or more |
| `join` | A long operation, which checks all elements first |

**Fix.** `guard.ChargeOptions` gives a stored program the charges of its version: the first row needs `has_index_hooks`, and the others `has_loop_hooks`. Dumps and failure cuts share that code.

A comparison with d0559017 of 456 programs, which cover operators, builtins and methods at four sizes, had 70 different step counts before the fix and 4 after it. Those 4 are a comprehension over
a value that is not iterable, which fails one instruction earlier in the same expression. The unreleased 482894e7 differs in the same 4.

**Test.** `TestOperationsOfAnEarlierReleaseKeepTheirStepCounts`, with counts measured at d0559017.

**Cost.** The guard has two sets of charges. Dumps of unreleased commits other than 482894e7 may have charges that no field identifies.
